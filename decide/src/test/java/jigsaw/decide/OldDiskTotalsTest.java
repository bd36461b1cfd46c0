package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;

/**
 * A replica with an old disk still has an emission that has expired on the others, and adds a
 * back-dated one to it. It takes their base before anybody has named the events behind that total.
 */
class OldDiskTotalsTest {
  private static final Event EMISSION = Event.emit(at(11), lat(0), lon(0), 60);

  private final Mission field =
      Field.mission(agent("a", 0), agent("b", 0)).endingAt(Mission.NO_END);
  private final ScriptedShard shard =
      new ScriptedShard(field.withRules(List.of(field.rules().get(ScriptedShard.ZONES))));

  @Test
  void theTotalContradictsAClear() {
    reportFromAnOldDisk(EMISSION);

    assertThat(shard.verdict(0, 10).contradicted()).isTrue();
  }

  @Test
  void alsoIfItComesAsALateRecord() {
    reportFromAnOldDisk(lateEmission());

    assertThat(shard.verdict(0, 10).contradicted()).isTrue();
  }

  @Test
  void andBreaksAWindowThatWasInDoubt() {
    shard.record(0, Event.blind(at(11), lat(0), lon(0), at(12), Concerns.EMIT));
    reportFromAnOldDisk(
        lateEmission(), new RecoveredSpan(at(11), at(12), Concerns.ALL).at(position(1201)));

    assertThat(shard.verdict(0, 10).answer()).isEqualTo(Answer.VIOLATION);
  }

  private void reportFromAnOldDisk(Event... backDated) {
    shard.record(1, EMISSION);
    shard.run(10, 600, 0, 1);
    shard.record(1, position(601));
    shard.run(610, 1200, 0, 1);
    NeededEvidence before = shard.decider().view().needs();
    for (Event event : backDated) {
      shard.record(0, event);
    }
    shard.decideUnanswered(1205);
    assertThat(shard.decider().eventRequests()).isNotEmpty();

    shard.expire(before);
    assertThat(shard.expired(1).contains(1)).isTrue();
    shard.refill();
    shard.takeOver();
    shard.run(1210, 1250, 0, 1);

    assertThat(shard.decider().eventRequests()).isEmpty();
    assertThat(shard.verdict(0, 1240).isAllClear()).isTrue();
  }

  private static Event lateEmission() {
    return Objects.requireNonNull(LateRecord.holding(EMISSION, position(1201)));
  }

  private static Event position(long seconds) {
    return Event.position(at(seconds), lat(0), lon(0));
  }
}
