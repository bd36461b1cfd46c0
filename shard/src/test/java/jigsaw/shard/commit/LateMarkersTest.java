package jigsaw.shard.commit;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

/** Windows are 10 s long, and times count from the mission's start. */
class LateMarkersTest {
  private static final int AGENTS = 2000;
  private static final long DARK = Long.MAX_VALUE / 2;
  private static final Mission MISSION =
      Field.mission(
              IntStream.range(0, AGENTS)
                  .mapToObj(agent -> Field.agent("a" + agent, 0))
                  .toArray(AgentSpec[]::new))
          .endingAt(Mission.NO_END);

  @Test
  void aFleetThatKeepsUpHasItsFewDarkAgentsAnnounced() {
    assertThat(heldAt(agent -> agent % 50 == 0 ? DARK : 100 + agent % 1000)).isEmpty();
  }

  @Test
  void halfAFleetThatGoesDarkIsAnnouncedAtOnce() {
    assertThat(heldAt(agent -> agent < AGENTS / 2 ? DARK : 100 + agent % 1000)).isEmpty();
  }

  @Test
  void unknownsWaitOnlyWhileMarkersAreStillComing() {
    assertThat(heldAt(agent -> 1000 + agent))
        .contains(12_000L, 22_000L, 52_000L)
        .allMatch(atMs -> atMs % 10_000 >= 1600 && atMs % 10_000 < 3000);
  }

  @Test
  void markersThatWereSecondsLateAreExpectedAsLateAgain() {
    assertThat(heldAt(agent -> 6000 + agent % 1000))
        .contains(22_000L, 25_000L)
        .doesNotContain(28_000L);
  }

  @Test
  void unknownsHaveATurnInAClusterThatStaysBehind() {
    List<Long> held = heldAt(agent -> 14_000 + 2L * agent);

    assertThat(held).contains(30_000L, 45_000L);
    for (long fromMs = 0; fromMs < 45_000; fromMs += 1000) {
      long first = fromMs;
      assertThat(held.stream().filter(atMs -> atMs >= first && atMs <= first + 15_000))
          .hasSizeLessThanOrEqualTo(150);
    }
  }

  @Test
  void aWideJamIsAnnouncedAtOnceThoughAFewAgentsGetThroughLate() {
    IntToLongFunction lagMs = agent -> agent < 700 ? DARK : agent < 900 ? 5000 : 100;

    assertThat(heldAt(lagMs, _ -> false)).isEmpty();
  }

  @Test
  void unknownsStopWaitingSoonAfterTheNodeHasCaughtUp() {
    assertThat(heldAt(agent -> 6000 + agent % 1000, atMs -> atMs <= 22_000))
        .contains(22_000L)
        .allMatch(atMs -> atMs < 24_000);
  }

  /** On a node that is always behind. */
  private static List<Long> heldAt(IntToLongFunction lagMs) {
    return heldAt(lagMs, _ -> true);
  }

  /** The tenths of the first minute in which Unknowns are held, if each agent seals so late. */
  private static List<Long> heldAt(IntToLongFunction lagMs, LongPredicate nodeIsBehindAt) {
    LateMarkers late = new LateMarkers();
    List<Long> held = new ArrayList<>();
    for (long atMs = 0; atMs < 60_000; atMs += 100) {
      long nowMs = START_MS + atMs;
      late.look(
          MISSION,
          agent ->
              MISSION.startOf(
                  MISSION.windowOf(Math.max(START_MS, nowMs - lagMs.applyAsLong(agent)))),
          nodeIsBehindAt.test(atMs),
          nowMs);
      if (late.holdsUnknowns(nowMs)) {
        held.add(atMs);
      }
    }
    return held;
  }
}
