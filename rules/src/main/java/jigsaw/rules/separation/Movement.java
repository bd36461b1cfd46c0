package jigsaw.rules.separation;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Renumbering;
import jigsaw.core.rule.Rule;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one agent in one second, in or near one place. Each part only grows.
 *
 * @param lagMs by how much its stamps may be off, because they go by another region's time
 * @param extent the box around its ordinary fixes, if it has any
 * @param details the fixes in that box, as far as the shard has asked for them
 * @param answered the {@linkplain FixExtent#steps steps} of which {@code details} has all that
 *     matters
 * @param expired the steps that were asked for, and are no longer stored
 * @param stated the few legs that no request could find again: those of late records, and those
 *     that reach the end of a window or a gap in the fixes
 */
record Movement(
    int rule,
    int place,
    int agent,
    long second,
    long lagMs,
    @Nullable FixExtent extent,
    List<Leg> details,
    RangeSet answered,
    RangeSet expired,
    List<Leg> stated)
    implements Fact {
  /**
   * For this long an agent that has lost its fix is placed by its last. Then it may be anywhere.
   */
  static final long LAST_KNOWN_MS = 120_000;

  /** The sets are never changed, so all share the empty one. */
  static final RangeSet NO_STEPS = new RangeSet();

  /** The flags for the parts that follow. With none at all, a {@link Parking} follows instead. */
  private static final int IS_MOVEMENT = 1;

  private static final int HAS_LAG = 2;
  private static final int HAS_EXTENT = 4;
  private static final int HAS_DETAILS = 8;
  private static final int HAS_STATED = 16;
  private static final int AGENT_BITS = 24;

  static Movement stating(Rule rule, int place, int agent, Leg leg) {
    return new Movement(
        rule.index(),
        place,
        agent,
        leg.fromMs() / 1000,
        0,
        null,
        List.of(),
        NO_STEPS,
        NO_STEPS,
        List.of(leg));
  }

  /** It says only that the stamps of this second may be off by so much. */
  Movement laggingBy(long ms) {
    return new Movement(
        rule, place, agent, second, ms, null, List.of(), NO_STEPS, NO_STEPS, List.of());
  }

  /** The steps that the box stands for, and that the squad may yet give the details of. */
  RangeSet unanswered() {
    return extent == null ? NO_STEPS : extent.steps().minus(answered).minus(expired);
  }

  boolean hasDetailsBeyondItsBox() {
    return !details.isEmpty() && (extent == null || !answered.minus(extent.steps()).isEmpty());
  }

  boolean hasAllDetails() {
    return extent == null || extent.steps().minus(answered).isEmpty();
  }

  @Override
  public long fromMs() {
    return Math.max(0, 1000 * second - lagMs);
  }

  /** A last known position stays at hand for as long as it is used. */
  @Override
  public long throughMs() {
    long throughMs = untilMs() - 1;
    for (Leg leg : stated) {
      throughMs = leg.lastKnown() ? Math.max(throughMs, leg.stampMs() + LAST_KNOWN_MS) : throughMs;
    }
    return throughMs;
  }

  /** The end of the time in which it bounds where the agent was. */
  long untilMs() {
    long untilMs = Math.max(1000 * second + 1000, extent == null ? 0 : extent.untilMs());
    for (Leg leg : details) {
      untilMs = Math.max(untilMs, leg.untilMs());
    }
    for (Leg leg : stated) {
      untilMs = Math.max(untilMs, leg.untilMs());
    }
    return untilMs + lagMs;
  }

  /** Only its fixes prove anything, and they are no later than the time at which it is sent. */
  @Override
  public long bindsThroughMs(long nowMs) {
    return Math.min(nowMs, throughMs());
  }

  @Override
  public long key() {
    return keyOf(agent, second);
  }

  static long keyOf(int agent, long second) {
    return (second << AGENT_BITS | agent) << 1;
  }

  @Override
  public Movement merge(Fact fact) {
    Movement other = (Movement) fact;
    return new Movement(
        rule,
        place,
        agent,
        second,
        Math.max(lagMs, other.lagMs),
        extent == null ? other.extent : other.extent == null ? extent : extent.union(other.extent),
        Leg.union(details, other.details),
        union(answered, other.answered),
        union(expired, other.expired),
        Leg.union(stated, other.stated));
  }

  private static RangeSet union(RangeSet some, RangeSet others) {
    if (some.isEmpty() || others.isEmpty()) {
      return some.isEmpty() ? others : some;
    }
    RangeSet both = some.copy();
    both.addAll(others);
    return both;
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new Movement(
        to.rule(),
        to.place(),
        to.agent(agent),
        second,
        lagMs,
        extent,
        details,
        answered,
        expired,
        stated);
  }

  /** Another region may not have heard yet that the agent has lost its tag. */
  @Override
  public List<Fact> countedByRoster(Narrowing narrowing) {
    if (!narrowing.timesByRoster(agent, place, fromMs(), throughMs()).isEmpty()) {
      return List.of(this);
    }
    // A request is answered all the same, or it would be repeated for ever.
    return answered.isEmpty() && expired.isEmpty()
        ? List.of()
        : List.of(
            new Movement(
                rule, place, agent, second, 0, null, List.of(), answered, expired, List.of()));
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    boolean hasDetails = !answered.isEmpty() || !expired.isEmpty();
    out.u8(
        IS_MOVEMENT
            | (lagMs > 0 ? HAS_LAG : 0)
            | (extent != null ? HAS_EXTENT : 0)
            | (hasDetails ? HAS_DETAILS : 0)
            | (stated.isEmpty() ? 0 : HAS_STATED));
    columns.source.write(agent, out);
    columns.second.write(second, out);
    if (lagMs > 0) {
      out.varint(lagMs);
    }
    if (extent != null) {
      extent.write(columns, out);
    }
    if (hasDetails) {
      Leg.writeAll(details, columns, out);
      answered.write(out);
      expired.write(out);
    }
    if (!stated.isEmpty()) {
      Leg.writeAll(stated, columns, out);
    }
  }

  static Movement read(int rule, int place, Columns columns, ByteReader in) {
    int parts = in.index(2 * HAS_STATED);
    boolean hasDetails = (parts & HAS_DETAILS) != 0;
    return new Movement(
        rule,
        place,
        columns.source.readIndex(in),
        columns.second.read(in),
        (parts & HAS_LAG) != 0 ? in.varint() : 0,
        (parts & HAS_EXTENT) != 0 ? FixExtent.read(columns, in) : null,
        hasDetails ? in.list(from -> Leg.read(columns, from)) : List.of(),
        hasDetails ? RangeSet.read(in) : NO_STEPS,
        hasDetails ? RangeSet.read(in) : NO_STEPS,
        (parts & HAS_STATED) != 0 ? in.list(from -> Leg.read(columns, from)) : List.of());
  }
}
