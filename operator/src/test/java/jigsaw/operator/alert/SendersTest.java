package jigsaw.operator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;

/** When node 0 is left to send, as the next node sees it. The cluster has two shards. */
class SendersTest {
  private static final long STEP_MS = 250;
  private static final Cursor START = Cursor.start(1, 2);

  private final Senders senders = new Senders();
  private long nowMs;
  private Cursor own = START;
  private List<Integer> unheard = List.of();

  @Test
  void aSenderThatLagsALittleKeepsItsRoute() {
    for (int record = 1; record < 100; record++) {
      own = START.with(0, record + 2);
      step(word(START.with(0, record)));
      assertThat(serves()).isTrue();
    }
  }

  @Test
  void aSenderThatFallsSilentLosesItsRouteWithinTheLease() {
    step(word(START));
    assertThat(msUntilTakeOver(Optional::empty)).isEqualTo(Senders.LEASE_MS);
  }

  @Test
  void aSenderThatAnswersButLacksARecordLosesItsRouteWithinTheLease() {
    own = START.with(1, 1);
    step(word(START));
    assertThat(msUntilTakeOver(() -> word(START))).isEqualTo(Senders.LEASE_MS);
  }

  @Test
  void aShardThatNeitherHearsChangesNoSenderAndPages() {
    unheard = List.of(1);
    while (nowMs <= Senders.SHARD_DOWN_AFTER_MS) {
      assertThat(senders.shards(nowMs, nowMs)).doesNotContainKey(1);
      step(word(START, 1));
      assertThat(serves()).isTrue();
    }
    assertThat(senders.shards(nowMs, nowMs)).isEqualTo(Map.of(0, 0L, 1, STEP_MS));

    step(word(START));
    assertThat(senders.shards(nowMs, nowMs)).as("another node hears it").doesNotContainKey(1);
    step(word(START, 0));
    assertThat(serves()).as("it hears another shard than this node").isFalse();
  }

  @Test
  void aSenderThatHearsAShardsReturnALittleLaterKeepsItsRoute() {
    unheard = List.of(1);
    step(word(START, 1));
    unheard = List.of();
    step(word(START, 1));
    assertThat(msUntilTakeOver(() -> word(START, 1))).isEqualTo(Senders.LEASE_MS);
  }

  @Test
  void aNodeThatIsAloneWaitsLongerToPage() {
    unheard = List.of(0, 1);
    while (nowMs <= NodeWatch.DOWN_AFTER_MS) {
      assertThat(senders.shards(nowMs, nowMs)).isEmpty();
      step(Optional.empty());
    }
    assertThat(senders.shards(nowMs, nowMs)).containsOnlyKeys(0, 1);
  }

  @Test
  void aLoneNodeMayBeCutOffUnlessTheOthersHaveStoppedAndUntilItHasCaughtUp() {
    unheard = List.of(0, 1);
    step(Optional.empty());
    senders.note(2, Optional.empty());

    senders.noteStopped(2, true);
    assertThat(senders.mayBeCutOff(nowMs)).isFalse();
    senders.noteStopped(2, false);
    assertThat(senders.mayBeCutOff(nowMs)).isTrue();
    step(word(START));
    assertThat(senders.mayBeCutOff(nowMs)).as("its checks are stale").isTrue();
    while (nowMs < 2 * Senders.BACK_IN_TOUCH_MS) {
      step(word(START));
    }
    assertThat(senders.mayBeCutOff(nowMs)).isFalse();
  }

  private long msUntilTakeOver(Supplier<Optional<Senders.Word>> answers) {
    long fromMs = nowMs;
    while (serves() && nowMs < 60_000) {
      step(answers.get());
    }
    return nowMs - fromMs;
  }

  private boolean serves() {
    return senders.serves(0, "pager", Senders.LEASE_MS, nowMs);
  }

  private Optional<Senders.Word> word(Cursor cursor, Integer... unheardShards) {
    return Optional.of(
        new Senders.Word(nowMs + STEP_MS, Set.of("pager"), Set.of(unheardShards), cursor));
  }

  private void step(Optional<Senders.Word> answer) {
    nowMs += STEP_MS;
    senders.noteOwn(own, unheard, nowMs);
    senders.note(0, answer);
  }
}
