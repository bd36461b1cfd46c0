package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.trace.TraceLine;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Bookings;
import jigsaw.swarm.generate.fleet.FieldFault;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.Workload;

/** What one agent does, at the true times. Its events depend on no other agent's log. */
final class GeneratedLog implements EventLog {
  static final double EMIT_SHARE = 0.25;
  static final int MAX_AMOUNT = 23;
  private static final double POSITION_SHARE = 0.5;
  private static final double COLLECT_SHARE = 0.06;
  private static final double JITTER_PERIODS = 0.4;

  /** It collects only from well inside its sensor's range. */
  private static final double RANGE_SHARE = 0.9;

  private final PlannedAgent member;
  private final Route.Follower at;
  private final Budgets budgets;
  private final SplittableRandom random;
  private final Deque<Assignment.Piece> pieces = new ArrayDeque<>();

  /** The spans in which it can record no action, and so does none. */
  private final Bookings idle = new Bookings();

  private final double noiseM;
  private final boolean detailed;

  /** The other fields of each event. */
  private final String fields;

  private final double periodMs;
  private final double phase;
  private long ticks;
  private long tickMs;
  private long pieceMs;
  private long nextMs;
  private long seq;

  GeneratedLog(
      PlannedAgent member, Route route, Budgets budgets, long startsMs, Workload workload) {
    this.member = member;
    this.at = route.follow();
    this.budgets = budgets;
    random = new SplittableRandom(member.seed).split();
    member.assignments.values().forEach(assignment -> pieces.addAll(assignment.pieces()));
    for (FieldFault fault : member.fieldFaults) {
      boolean down =
          fault.kind() == FieldFault.Kind.REBOOT || fault.kind() == FieldFault.Kind.CRASH;
      if (down && member.recordsFirst(workload.preset())) {
        idle.book(fault.fromMs(), fault.toMs());
      }
    }
    noiseM = workload.preset().hasFieldFaults() ? 2 : 1;
    detailed = workload.preset() == Preset.RULES;
    fields = detailed ? RuleForms.heightOf(member).addedTo("") : "";
    periodMs = 1000 / workload.eventsPerS();
    phase = random.nextDouble();
    scheduleTick();
    schedulePiece();
    nextMs = startsMs < member.activeFromMs ? startsMs : Math.min(tickMs, pieceMs);
  }

  @Override
  public long nextMs() {
    return nextMs;
  }

  @Override
  public TraceLine.Recorded next() {
    long timeMs = nextMs;
    at.moveTo(timeMs);
    Event event;
    if (timeMs < member.activeFromMs) {
      event = event(EventType.OFF, member.activeFromMs, "", "");
    } else if (pieceMs == timeMs) {
      event =
          switch (pieces.removeFirst()) {
            case Assignment.Collect collect -> collect(collect.kind(), collect.site());
            case Assignment.Emit emit -> event(EventType.EMIT, budgets.amount(emit), "", "");
            case Assignment.Cross _ -> cross();
            case Assignment.Off off -> off(off.backMs());
          };
      schedulePiece();
    } else {
      event = routine();
      scheduleTick();
    }
    nextMs = Math.min(tickMs, pieceMs);
    return new TraceLine.Recorded(member.index, event);
  }

  private Event routine() {
    double draw = random.nextDouble();
    if (draw < POSITION_SHARE) {
      return event(EventType.POSITION, 0, "", "");
    }
    if (draw < POSITION_SHARE + EMIT_SHARE) {
      return event(EventType.EMIT, 1 + random.nextInt(MAX_AMOUNT), "", "");
    }
    if (draw < POSITION_SHARE + EMIT_SHARE + COLLECT_SHARE) {
      int kind = member.kinds.get(random.nextInt(member.kinds.size()));
      double rangeM = RANGE_SHARE * member.sensorRangeM();
      for (Site site : member.area.sites) {
        if (site.isWithin(rangeM, at.x, at.y) && !site.taken && site.sparedKind != kind) {
          return collect(kind, site);
        }
      }
    }
    return event(EventType.OTHER, 0, "status", "");
  }

  private Event cross() {
    Event fix = event(EventType.POSITION, 0, "", "");
    return detailed ? RuleForms.sprayAt(fix, member) : fix;
  }

  private Event off(long backMs) {
    while (tickMs < backMs) {
      scheduleTick();
    }
    return event(EventType.OFF, Event.NO_UNTIL, "", "");
  }

  private Event collect(int kind, Site site) {
    return event(EventType.COLLECT, 0, Site.KINDS.get(kind), site.name);
  }

  private Event event(EventType type, long value, String label, String site) {
    int latE7 = member.area.latE7(at.y + noiseM * (2 * random.nextDouble() - 1));
    int lonE7 = member.area.lonE7(at.x + noiseM * (2 * random.nextDouble() - 1));
    if ((type == EventType.COLLECT || type == EventType.EMIT) && !idle.isFree(nextMs, nextMs + 1)) {
      return Event.position(nextMs, latE7, lonE7).stamped(++seq, nextMs);
    }
    return new Event(++seq, nextMs, type, latE7, lonE7, value, label, site, fields);
  }

  private void scheduleTick() {
    tickMs =
        member.activeFromMs
            + (long) (periodMs * (ticks++ + phase + JITTER_PERIODS * random.nextDouble()));
  }

  private void schedulePiece() {
    pieceMs = pieces.isEmpty() ? Long.MAX_VALUE : pieces.getFirst().timeMs();
  }
}
