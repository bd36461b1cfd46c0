package jigsaw.core.rule;

import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;

/**
 * A key that a type of rule takes in the mission file. Declaring it is enough for its value to be
 * read, checked, stored and exported, and for a change of it to replace a running rule.
 */
public sealed interface Setting {
  Setting WITHIN = new Length(Settings.WITHIN, false);
  Setting KINDS = new Kinds(Settings.KINDS);

  Choice SEVERITY = new Choice(Settings.SEVERITY, List.of("critical", "warning"));

  String key();

  /** A length of time in whole seconds, which must be stated. */
  record Length(String key, boolean atLeastAWindow) implements Setting {}

  /** One or more different data kinds, which must be stated. They are checked with the roster. */
  record Kinds(String key) implements Setting {}

  /**
   * A whole number from {@code least} up. The fallback is never stored, so a type can gain such a
   * setting and leave the missions that were stored without it as they are.
   */
  record Whole(String key, long least, long fallback) implements Setting {
    public long in(RuleSpec rule) {
      return rule.settings().values().get(key) instanceof SettingValue.Whole(long number)
          ? number
          : fallback;
    }
  }

  /** A length of time in whole seconds, which may be left out. */
  record OptionalLength(String key) implements Setting {}

  /** One word. The fallback is never stored. */
  record Word(String key, String fallback) implements Setting {
    public String in(RuleSpec rule) {
      return rule.settings().values().get(key) instanceof SettingValue.Word(String text)
          ? text
          : fallback;
    }
  }

  /** One of a few words. The first is the fallback, and is never stored. */
  record Choice(String key, List<String> words) implements Setting {
    public String in(RuleSpec rule) {
      return new Word(key, words.getFirst()).in(rule);
    }
  }

  /** A whole percentage from 1 to 100, such as {@code 80%}. The fallback is never stored. */
  record Percentage(String key, int fallback) implements Setting {
    public int in(RuleSpec rule) {
      return parse(new Word(key, fallback + "%").in(rule));
    }

    /** Throws IllegalArgumentException with the cause. */
    public static int parse(String text) {
      if (!text.matches("(100|[1-9][0-9]?) ?%")) {
        throw new IllegalArgumentException("expected a whole share from 1% to 100%, such as 80%");
      }
      return Integer.parseInt(text.replace("%", "").strip());
    }
  }

  /** Values for any of an event's fields. */
  record Fields(String key) implements Setting {
    public Map<String, String> in(RuleSpec rule) {
      return rule.settings().values().get(key) instanceof SettingValue.Fields(var values)
          ? values
          : Map.of();
    }
  }

  /**
   * A distance with its unit, for which a feature's property of the same name can stand.
   *
   * @param required whether each place must have one, of its own or from its rule
   */
  record Distance(String key, boolean required) implements Setting {
    public OptionalDouble at(RuleSpec rule, PlaceSpec place) {
      return in(rule.asAt(place));
    }

    public OptionalDouble in(RuleSpec rule) {
      return rule.settings().values().get(key) instanceof SettingValue.Metres(double metres)
          ? OptionalDouble.of(metres)
          : OptionalDouble.empty();
    }
  }

  /** Different tags, which may be left out. They are checked with the roster. */
  record Tags(String key) implements Setting {}

  /** A list of steps, each with a type of event and perhaps a kind, tags and fields. */
  record Steps(String key) implements Setting {}
}
