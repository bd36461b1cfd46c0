package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.trace.TraceLine;
import jigsaw.swarm.generate.fleet.FieldFault;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;

/**
 * What a real robot records of what it did: by its own stamps, and less what its field faults lose.
 */
final class FieldLog implements EventLog {
  private static final int HAND_INS_FOR_EACH_FAILURE = 30;

  /** What its sensors kept while its agent lost it. */
  private record SensorRecord(long fromMs, long untilMs, List<Event> actions) {}

  private final Preset preset;
  private final SplittableRandom handIns;
  private final List<SensorRecord> carried = new ArrayList<>();
  private final Deque<Event> due = new ArrayDeque<>();
  private final PlannedAgent member;
  private final GeneratedLog deeds;
  private final SkewedClock clock;
  private final Deque<FieldFault> fieldFaults;
  private long noFixUntilMs;
  private long floorMs;
  private long seq;
  private Event next;

  FieldLog(PlannedAgent member, GeneratedLog deeds, Tolerance tolerance, Preset preset) {
    this.preset = preset;
    handIns = new SplittableRandom(-member.seed);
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
    if (due.isEmpty()) {
      recordNext();
    }
    Event event = due.removeFirst();
    return event.stamped(++seq, event.timeMs());
  }

  private void recordNext() {
    while (!fieldFaults.isEmpty() && fieldFaults.getFirst().fromMs() <= deeds.nextMs()) {
      FieldFault fieldFault = fieldFaults.removeFirst();
      if (fieldFault.kind() == FieldFault.Kind.NO_FIX) {
        noFixUntilMs = Math.max(noFixUntilMs, fieldFault.toMs());
      } else if (fieldFault.kind() == FieldFault.Kind.CRASH) {
        crash(fieldFault.toMs());
        return;
      }
    }
    Event deed = deeds.next().event();
    Event event = deed.timeMs() < member.activeFromMs ? deed : asSensed(deed);
    if (event.type() == EventType.OFF) {
      handIn(event);
    }
    due.add(event);
  }

  /** As the library does, it doubts from the last complete moment to its new start. */
  private void crash(long untilMs) {
    long fromMs = floorMs;
    List<Event> actions = new ArrayList<>();
    while (deeds.nextMs() < untilMs) {
      Event deed = deeds.next().event();
      if (preset == Preset.SHIFT
          && (deed.type() == EventType.COLLECT || deed.type() == EventType.EMIT)) {
        actions.add(asSensed(deed));
      }
    }
    boolean first = member.recordsFirst(preset);
    due.add(Event.blind(fromMs, 0, 0, stamp(untilMs), first ? Concerns.POSITION : Concerns.ALL));
    if (preset == Preset.SHIFT && !first) {
      carried.add(new SensorRecord(fromMs, floorMs, actions));
    }
  }

  /** At a battery swap its sensors' record is read, or else lost for good. */
  private void handIn(Event at) {
    if (!carried.isEmpty() && handIns.nextInt(HAND_INS_FOR_EACH_FAILURE) != 0) {
      for (SensorRecord record : carried) {
        record.actions.forEach(
            action -> due.add(Objects.requireNonNull(LateRecord.holding(action, at))));
        String span = "{\"from\":" + record.fromMs + ",\"until\":" + record.untilMs + "}";
        due.add(
            new Event(
                0, at.timeMs(), EventType.OTHER, at.latE7(), at.lonE7(), 0, "recovered", "", span));
      }
    }
    carried.clear();
  }

  private Event asSensed(Event deed) {
    boolean fix = deed.timeMs() >= noFixUntilMs || deed.type() == EventType.OFF;
    return new Event(
        0,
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
