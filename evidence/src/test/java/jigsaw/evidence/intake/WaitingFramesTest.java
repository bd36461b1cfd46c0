package jigsaw.evidence.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.junit.jupiter.api.Test;

class WaitingFramesTest {
  private static final long RECENT_FROM_MS = 1_000_000;

  @Test
  void urgentAndRecentReplayPassesTheOldWithoutStarvingIt() {
    WaitingFrames<String> waiting = new WaitingFrames<>(Lane.REPLAY);
    for (int seq = 1; seq <= 100; seq++) {
      waiting.add("old", frame(Lane.REPLAY, false, seq, RECENT_FROM_MS - 1), RECENT_FROM_MS);
      waiting.add("recent", frame(Lane.REPLAY, false, seq, RECENT_FROM_MS), RECENT_FROM_MS);
      waiting.add("urgent", frame(Lane.REPLAY, true, seq, 0), RECENT_FROM_MS);
    }
    List<String> first = serveAll(waiting).subList(0, 81);
    assertThat(Stream.of("urgent 1", "recent 1", "old 1").map(s -> Collections.frequency(first, s)))
        .containsExactly(64, 16, 1);
  }

  @Test
  void anUrgentLiveFrameTakesItsLinksEarlierFramesWithIt() {
    WaitingFrames<String> waiting = new WaitingFrames<>(Lane.LIVE);
    for (int seq = 1; seq <= 3; seq++) {
      waiting.add("a", frame(Lane.LIVE, false, seq, 0), RECENT_FROM_MS);
      waiting.add("b", frame(Lane.LIVE, seq == 3, seq, 0), RECENT_FROM_MS);
    }
    assertThat(serveAll(waiting)).containsExactly("b 3", "a 3");
    assertThat(waiting.bytes()).isZero();
  }

  @Test
  void aLinkWithManyLiveFramesTakesTurnsWithTheOthers() {
    WaitingFrames<String> waiting = new WaitingFrames<>(Lane.LIVE);
    for (int seq = 1; seq <= 3; seq++) {
      waiting.add("a", new byte[1500], RECENT_FROM_MS);
    }
    waiting.add("b", new byte[1500], RECENT_FROM_MS);
    assertThat(serveAll(waiting)).containsExactly("a 2", "b 1", "a 1");
    assertThat(waiting.bytes()).isZero();
  }

  /** A node has 2,000 of the standard fleet, and 5 s of their 20 events a second are 200,000. */
  @Test
  void afterAllNodesRestartUnderFiveSecondsOfLoadAreAheadOfAPieceThatHasArrived() {
    assertThat(eventsAheadAfterAnOutage(false)).isLessThan(200_000);
  }

  @Test
  void aPieceThatItsAgentKnowsToBeUrgentPassesThatBacklog() {
    assertThat(eventsAheadAfterAnOutage(true)).isLessThanOrEqualTo(400);
  }

  /** Each agent sends the 20 s for which it had no link, and then one more sends its emission. */
  private static long eventsAheadAfterAnOutage(boolean urgent) {
    WaitingFrames<Integer> waiting = new WaitingFrames<>(Lane.REPLAY);
    List<Event> missed =
        LongStream.rangeClosed(1, 400)
            .mapToObj(seq -> Event.position(0, 1, 1).stamped(seq, RECENT_FROM_MS + 50 * seq))
            .toList();
    byte[] backlog = new FromAgent.Events(Lane.REPLAY, false, new EventBatch(0, missed)).encode();
    int last = 1999;
    IntStream.range(0, last).forEach(link -> waiting.add(link, backlog, RECENT_FROM_MS));
    EventBatch piece =
        new EventBatch(0, List.of(Event.emit(0, 1, 1, 1).stamped(1, RECENT_FROM_MS)));
    waiting.add(last, new FromAgent.Events(Lane.REPLAY, urgent, piece).encode(), RECENT_FROM_MS);

    List<Integer> served = new ArrayList<>();
    while (served.isEmpty() || served.getLast() != last) {
      waiting.serve(
          (link, _) -> {
            served.add(link);
            return missed.size();
          });
    }
    return (served.size() - 1L) * missed.size();
  }

  /** Each turn's link and number of frames. */
  private static List<String> serveAll(WaitingFrames<String> waiting) {
    List<String> served = new ArrayList<>();
    while (!waiting.isEmpty()) {
      waiting.serve(
          (link, frames) -> {
            served.add(link + " " + frames.size());
            return frames.size();
          });
    }
    return served;
  }

  private static byte[] frame(Lane lane, boolean urgent, long seq, long timeMs) {
    Event event = Event.position(0, 1, 1).stamped(seq, timeMs);
    return new FromAgent.Events(lane, urgent, new EventBatch(0, List.of(event))).encode();
  }
}
