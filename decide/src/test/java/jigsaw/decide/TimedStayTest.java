package jigsaw.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;

/** Time alone can break some rules, with nobody entering, so squads must keep telling of stays. */
class TimedStayTest {
  @Test
  void aStayIsHeldBackOnlyWhileTimeCannotMakeItABreach() {
    assertThat(toldThroughMs(rule -> rule)).isLessThan(2000);
    assertThat(toldThroughMs(rule -> rule.with(Settings.DURING, from(60)))).isLessThan(2000);
    assertThat(toldThroughMs(rule -> rule.with(Settings.DURING, from(8)))).isEqualTo(8000);
    assertThat(toldThroughMs(rule -> rule.with(Settings.FOR, new SettingValue.Length(7000))))
        .isEqualTo(8000);
  }

  private static SettingValue from(int seconds) {
    return new SettingValue.During(
        new Hours(List.of(new Period(ScriptedShard.at(seconds), Mission.NO_END, null))));
  }

  /** How far the shard has heard of a stay of eight seconds, with no hint and no marker. */
  private static long toldThroughMs(UnaryOperator<RuleSpec> form) {
    Mission plain = Field.mission(Field.agent("a", 0));
    Rulebook rules =
        new Rulebook(plain.withRules(List.of(form.apply(plain.rules().get(ScriptedShard.CELLS)))));
    Told told = new Told();
    SquadFold fold = new SquadFold(rules, 0, new ScriptedShard(plain), told);
    for (int second = 0; second <= 8; second++) {
      long timeMs = ScriptedShard.at(second);
      fold.fold(
          new EventBatch(
              0,
              List.of(
                  Event.position(timeMs, Field.lat(0), Field.lon(0)).stamped(second + 1, timeMs))));
    }
    return told.throughMs - ScriptedShard.at(0);
  }

  private static final class Told implements FoldSink {
    long throughMs;

    @Override
    public void fact(Fact fact) {
      throughMs = Math.max(throughMs, fact.throughMs());
    }

    @Override
    public void continuation(Fact fact) {}

    @Override
    public void doubt(Doubt doubt) {}

    @Override
    public void breach(Breach breach) {}

    @Override
    public void coverage(Coverage coverage) {}
  }
}
