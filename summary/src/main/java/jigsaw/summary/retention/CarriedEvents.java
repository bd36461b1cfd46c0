package jigsaw.summary.retention;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Lookalike;
import org.jspecify.annotations.Nullable;

/**
 * Picks from a log the few events that a fold needs to go on after it: the last one, the last fix,
 * and what began and prolongs each gap of doubt that is not over.
 */
final class CarriedEvents {
  /** A fix, the first event after it that leaves the position unknown, and the longest blind. */
  private record Gap(@Nullable Event fix, @Nullable Event unplaced, @Nullable Event blind) {
    long untilMs() {
      return blind == null ? 0 : Lookalike.asBlind(blind).value();
    }
  }

  /** Gaps whose blind lasts beyond the fix that followed it. */
  private final List<Gap> overlong = new ArrayList<>();

  private Gap gap = new Gap(null, null, null);
  private @Nullable Event last;

  void accept(Event event) {
    last = event;
    if (LogBase.isPlaceholder(event)) {
      return;
    }
    Event read = Lookalike.asBlind(event);
    boolean blind = read.type() == EventType.BLIND;
    if (event.hasFix()) {
      if (gap.untilMs() > event.timeMs()) {
        overlong.add(gap);
      }
      gap = new Gap(event, null, null);
    }
    if (blind && gap.blind != null && !Lookalike.asBlind(gap.blind).label().equals(read.label())) {
      // They concern different things, so neither stands for the other.
      overlong.add(gap);
      gap = new Gap(gap.fix, gap.unplaced, null);
    }
    if (blind || !event.hasFix()) {
      boolean unplaces = gap.unplaced == null && (!event.hasFix() || read.hidesPosition());
      gap =
          new Gap(
              gap.fix,
              unplaces ? event : gap.unplaced,
              blind && read.value() > gap.untilMs() ? event : gap.blind);
    }
  }

  /** Those that matter from that time on, in order. Times must not decrease between calls. */
  List<Event> at(long timeMs) {
    overlong.removeIf(earlier -> earlier.untilMs() <= timeMs);
    return Stream.concat(
            Stream.concat(overlong.stream(), Stream.of(gap))
                .flatMap(one -> Stream.of(one.fix, one.unplaced, one.blind)),
            Stream.ofNullable(last))
        .flatMap(Stream::ofNullable)
        .distinct()
        .sorted(Comparator.comparingLong(Event::seq))
        .toList();
  }
}
