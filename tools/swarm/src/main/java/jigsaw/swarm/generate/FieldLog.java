package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.trace.TraceLine;

/**
 * What a real robot records of what it did: by its own stamps, and less what its field faults lose.
 */
final class FieldLog implements EventLog {
  private final PlannedAgent member;
  private final GeneratedLog deeds;
  private final SkewedClock clock;
  private final Deque<FieldFault> fieldFaults;
  private long noFixUntilMs;
  private long lostUntilMs;
  private long floorMs;
  private long seq;
  private Event next;

  FieldLog(PlannedAgent member, GeneratedLog deeds, Tolerance tolerance) {
    this.member = member;
    this.deeds = deeds;
    SplittableRandom random = new SplittableRandom(~member.seed);
    clock = new SkewedClock(member.activeFromMs - 60_000, tolerance, member.link, random);
    fieldFaults = new ArrayDeque<>(member.fieldFaults);
    floorMs = member.activeFromMs;
    next = advance();
  }

  @Override
  public long nextMs() {
    return next.timeMs();
  }

  @Override
  public TraceLine.Recorded next() {
    Event event = next;
    next = advance();
    return new TraceLine.Recorded(member.index, event);
  }

  private Event advance() {
    while (deeds.nextMs() < lostUntilMs) {
      deeds.next();
    }
    while (!fieldFaults.isEmpty() && fieldFaults.getFirst().fromMs() <= deeds.nextMs()) {
      FieldFault fieldFault = fieldFaults.removeFirst();
      if (fieldFault.kind() == FieldFault.Kind.NO_FIX) {
        noFixUntilMs = Math.max(noFixUntilMs, fieldFault.toMs());
      } else if (fieldFault.kind() == FieldFault.Kind.CRASH) {
        lostUntilMs = fieldFault.toMs();
        long fromMs = floorMs;
        // As the library does: from the last complete moment, to its start.
        return Event.blind(fromMs, 0, 0, stamp(fieldFault.toMs())).stamped(++seq, fromMs);
      }
    }
    Event deed = deeds.next().event();
    if (deed.timeMs() < member.activeFromMs) {
      return deed.stamped(++seq, deed.timeMs());
    }
    boolean fix = deed.timeMs() >= noFixUntilMs || deed.type() == EventType.OFF;
    return new Event(
        ++seq,
        stamp(deed.timeMs()),
        deed.type(),
        fix ? deed.latE7() : 0,
        fix ? deed.lonE7() : 0,
        deed.value(),
        deed.label(),
        deed.site(),
        "");
  }

  private long stamp(long trueMs) {
    floorMs = Math.max(floorMs, clock.stampOf(trueMs));
    return floorMs;
  }
}
