package jigsaw.core.retain;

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
 * and what began and prolongs each spell of doubt that is not over.
 */
final class CarriedEvents {
  /** A fix, the first event after it that leaves the position unknown, and the longest blind. */
  private record Spell(@Nullable Event fix, @Nullable Event unplaced, @Nullable Event blind) {
    long untilMs() {
      return blind == null ? 0 : Lookalike.asBlind(blind).value();
    }
  }

  /** Spells whose blind lasts beyond the fix that followed it. */
  private final List<Spell> overlong = new ArrayList<>();

  private Spell spell = new Spell(null, null, null);
  private @Nullable Event last;

  void accept(Event event) {
    last = event;
    if (LogBase.isPlaceholder(event)) {
      return;
    }
    Event read = Lookalike.asBlind(event);
    boolean blind = read.type() == EventType.BLIND;
    if (event.hasFix()) {
      if (spell.untilMs() > event.timeMs()) {
        overlong.add(spell);
      }
      spell = new Spell(event, null, null);
    }
    if (blind
        && spell.blind != null
        && !Lookalike.asBlind(spell.blind).label().equals(read.label())) {
      // They concern different things, so neither stands for the other.
      overlong.add(spell);
      spell = new Spell(spell.fix, spell.unplaced, null);
    }
    if (blind || !event.hasFix()) {
      boolean unplaces = spell.unplaced == null && (!event.hasFix() || read.hidesPosition());
      spell =
          new Spell(
              spell.fix,
              unplaces ? event : spell.unplaced,
              blind && read.value() > spell.untilMs() ? event : spell.blind);
    }
  }

  /** Those that matter from that time on, in order. Times must not decrease between calls. */
  List<Event> at(long timeMs) {
    overlong.removeIf(earlier -> earlier.untilMs() <= timeMs);
    return Stream.concat(
            Stream.concat(overlong.stream(), Stream.of(spell))
                .flatMap(one -> Stream.of(one.fix, one.unplaced, one.blind)),
            Stream.ofNullable(last))
        .flatMap(Stream::ofNullable)
        .distinct()
        .sorted(Comparator.comparingLong(Event::seq))
        .toList();
  }
}
