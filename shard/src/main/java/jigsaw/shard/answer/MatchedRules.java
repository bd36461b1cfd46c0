package jigsaw.shard.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.decide.Decider;

/**
 * The rules for which an event has ever counted, or may have, at one of their places. Any other
 * rule is Clear only because nothing has matched it, which may be a slip in its terms.
 */
public record MatchedRules(RangeSet indexes) {
  /** Looks through a shard's places one at a time, until each rule has one with a fact. */
  public static final class Builder {
    private final Decider decider;
    private final List<RuleSpec> rules;
    private final RangeSet found = new RangeSet();
    private int rule;
    private int place;

    public Builder(Decider decider, Mission mission) {
      this.decider = decider;
      this.rules = mission.rules();
    }

    /** Returns false once there was nothing left. */
    public boolean lookAtNext() {
      if (rule == rules.size()) {
        return false;
      }
      if (place == rules.get(rule).places().size() || found.contains(rule)) {
        rule++;
        place = 0;
      } else if (decider.view().hasHadFacts(rule, place++)) {
        found.add(rule, rule);
      }
      return true;
    }

    public void write(ByteWriter out) {
      found.write(out);
    }
  }

  public static MatchedRules read(ByteReader in) {
    return new MatchedRules(RangeSet.read(in));
  }

  public MatchedRules plus(MatchedRules other) {
    RangeSet both = indexes.copy();
    both.addAll(other.indexes);
    return new MatchedRules(both);
  }

  /** What matched a rule before a change counts only if its latest terms pick the same events. */
  public boolean includes(Mission mission, String name) {
    List<RuleSpec> rules = mission.rules();
    List<Integer> versions =
        IntStream.range(0, rules.size())
            .filter(rule -> rules.get(rule).name().equals(name))
            .boxed()
            .toList();
    return versions.stream()
        .filter(indexes::contains)
        .anyMatch(rule -> picksAlike(rules.get(rule), rules.get(versions.getLast())));
  }

  private static boolean picksAlike(RuleSpec one, RuleSpec other) {
    return one.type().equals(other.type()) && withoutLookback(one).equals(withoutLookback(other));
  }

  private static Map<String, SettingValue> withoutLookback(RuleSpec rule) {
    Map<String, SettingValue> settings = new HashMap<>(rule.settings().judged().values());
    settings.remove(Settings.WITHIN);
    settings.remove(Settings.FOR);
    return settings;
  }
}
