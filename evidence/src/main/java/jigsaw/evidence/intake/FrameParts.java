package jigsaw.evidence.intake;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.agent.FromAgent;

/**
 * A frame of events or markers, cut into frames that repeat nothing and frames that may. Only the
 * first kind stays urgent.
 */
record FrameParts(List<byte[]> fresh, List<byte[]> repeated) {
  /**
   * Only what follows the last held number counts as fresh. So there are at most two parts, however
   * many holes the log has.
   */
  static FrameParts of(FromAgent frame, RangeSet held) {
    return switch (frame) {
      case FromAgent.Events events -> of(events, held);
      case FromAgent.Markers markers -> of(markers, held);
      default -> throw new IllegalArgumentException(frame + " holds no evidence");
    };
  }

  private static FrameParts of(FromAgent.Events frame, RangeSet held) {
    EventBatch all = frame.batch();
    long lastHeld = held.within(all.firstSeq(), all.lastSeq()).max();
    return new FrameParts(
        lastHeld == all.lastSeq()
            ? List.of()
            : List.of(
                new FromAgent.Events(
                        frame.lane(), frame.urgent(), all.slice(lastHeld + 1, all.lastSeq()))
                    .encode()),
        List.of(
            new FromAgent.Events(frame.lane(), false, all.slice(all.firstSeq(), lastHeld))
                .encode()));
  }

  private static FrameParts of(FromAgent.Markers frame, RangeSet held) {
    List<Marker> all = frame.markers();
    long lastWindow = all.stream().mapToLong(Marker::window).max().orElseThrow();
    long lastHeld = held.within(0, lastWindow).max();
    return new FrameParts(
        encoded(frame, frame.urgent(), all.stream().filter(each -> each.window() > lastHeld)),
        encoded(frame, false, all.stream().filter(each -> each.window() <= lastHeld)));
  }

  private static List<byte[]> encoded(FromAgent.Markers from, boolean urgent, Stream<Marker> some) {
    List<Marker> markers = some.toList();
    return markers.isEmpty()
        ? List.of()
        : List.of(new FromAgent.Markers(from.lane(), urgent, markers).encode());
  }

  int bytes() {
    return Stream.concat(fresh.stream(), repeated.stream()).mapToInt(part -> part.length).sum();
  }
}
