package jigsaw.evidence.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.junit.jupiter.api.Test;

class FramePartsTest {
  @Test
  void onlyTheEventsAfterTheLastHeldOneStayUrgent() {
    RangeSet held = RangeSet.of(1, 3);
    held.add(6, 6);
    held.add(20, 30);

    FrameParts parts = FrameParts.of(events(true, 2, 9), held);

    assertThat(parts.repeated()).containsExactly(events(false, 2, 6).encode());
    assertThat(parts.fresh()).containsExactly(events(true, 7, 9).encode());
    assertThat(FrameParts.of(events(true, 2, 6), held).fresh()).isEmpty();
  }

  @Test
  void aNewMarkerIsPartedFromOneThatIsSentAgain() {
    FrameParts parts = FrameParts.of(markers(true, 5, 6, 7), RangeSet.of(0, 5));

    assertThat(parts.repeated()).containsExactly(markers(false, 5).encode());
    assertThat(parts.fresh()).containsExactly(markers(true, 6, 7).encode());
  }

  private static FromAgent events(boolean urgent, long first, long last) {
    List<Event> events =
        LongStream.rangeClosed(first, last)
            .mapToObj(seq -> Event.position(0, 1, 1).stamped(seq, 1000 + seq))
            .toList();
    return new FromAgent.Events(Lane.LIVE, urgent, new EventBatch(0, events));
  }

  private static FromAgent markers(boolean urgent, long... windows) {
    byte[] signature = new byte[Marker.SIGNATURE_BYTES];
    return new FromAgent.Markers(
        Lane.LIVE,
        urgent,
        LongStream.of(windows)
            .mapToObj(window -> new Marker(0, window, 1, new byte[32], true, signature))
            .toList());
  }
}
