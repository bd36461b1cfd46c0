package jigsaw.core.spec;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The settings that a rule states, by their keys in the mission file. Its type says which there can
 * be, and what they mean. Two keys mean the same to every type that takes them.
 *
 * @param values in the order of their keys
 */
public record Settings(Map<String, SettingValue> values) {
  /** How far the rule looks back. */
  public static final String WITHIN = "within";

  /** The data kinds that the rule is about. */
  public static final String KINDS = "kinds";

  /** The tags of the agents that count. Any rule may have this, heights and hours. */
  public static final String AGENTS = "agents";

  /** In place of {@link #AGENTS}, the two tags that the agents of a pair must have between them. */
  public static final String BETWEEN = "between";

  /** The tags of the agents whose presence makes a cell need its least number. */
  public static final String WHEN = "when";

  /** The key that states a least number in place of an upper limit. */
  public static final String AT_LEAST = "at_least";

  public static final String HEIGHTS = "heights";
  public static final String DURING = "during";

  /** For how long a bound must be broken. That is the rule's lookback too. */
  public static final String FOR = "for";

  /** The type of event that makes the rule's pieces. */
  public static final String OF = "of";

  /** In place of {@link #OF}, several such types, each for the agents and fields that it names. */
  public static final String STEPS = "steps";

  /** How severe the alerts of its breaches are. Any rule may have this. */
  public static final String SEVERITY = "severity";

  /** The share of a budget from which a zone is near its limit. */
  public static final String WARN = "warn";

  public static final Settings NONE = new Settings(Map.of());

  public Settings {
    values = Collections.unmodifiableMap(new TreeMap<>(values));
  }

  /** Only the two common settings. A lookback of 0 is none, and so is an empty list. */
  public static Settings common(long withinMs, List<String> kinds) {
    Settings within = withinMs == 0 ? NONE : NONE.with(WITHIN, new SettingValue.Length(withinMs));
    return kinds.isEmpty() ? within : within.with(KINDS, new SettingValue.Kinds(kinds));
  }

  public Settings with(String key, SettingValue value) {
    Map<String, SettingValue> more = new TreeMap<>(values);
    more.put(key, value);
    return new Settings(more);
  }

  /** The same without the settings that only say what people are told, and change no verdict. */
  public Settings judged() {
    Map<String, SettingValue> rest = new TreeMap<>(values);
    rest.remove(SEVERITY);
    rest.remove(WARN);
    return new Settings(rest);
  }

  /** The length of time that the key gives, or 0. */
  long lengthMs(String key) {
    return values.get(key) instanceof SettingValue.Length(long ms) ? ms : 0;
  }

  /** The kinds or tags that the key lists, if any. */
  public List<String> names(String key) {
    return values.get(key) instanceof SettingValue.Kinds(List<String> names) ? names : List.of();
  }

  /** All but the two common ones, which have had places of their own in every stored mission. */
  public Map<String, SettingValue> own() {
    Map<String, SettingValue> own = new TreeMap<>(values);
    own.remove(WITHIN);
    own.remove(KINDS);
    return own;
  }

  void writeOwn(ByteWriter out) {
    out.list(own().entrySet(), (entry, to) -> entry.getValue().write(to.text(entry.getKey())));
  }

  /** These, and what {@link #writeOwn} wrote. */
  Settings withOwn(ByteReader in) {
    Map<String, SettingValue> all = new TreeMap<>(values);
    for (int left = in.count(); left > 0; left--) {
      all.put(in.text(), SettingValue.read(in));
    }
    return new Settings(all);
  }
}
