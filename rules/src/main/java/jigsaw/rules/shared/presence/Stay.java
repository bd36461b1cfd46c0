package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.ServingTimes;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Promise;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;

/**
 * An agent's presence in a cell during {@code [fromMs, toMs)}. An instant lasts 1 ms.
 *
 * @param seenToMs the end of what its events show. The rest rests on a marker or on an `off`
 * @param provedToMs the end of what no later event can take back. The rest is only the promise of
 *     an `off`, which can prevent a Clear and proves no Violation
 * @param open whether the agent was still inside at the last of the events. A near stay with a
 *     promise is open only if the log itself puts the agent inside
 * @param vouchedIn see {@link jigsaw.core.rule.Promise}
 * @param carried whether it is one of {@link CarriedStays}. Any other ends at a stand-down, since
 *     its squad may not have heard of that, and may have proved it across a silence
 */
public record Stay(
    long fromMs,
    long seenToMs,
    long provedToMs,
    long toMs,
    long firstSeq,
    long lastSeq,
    boolean open,
    int vouchedIn,
    boolean carried) {
  /** No stay is this long, so in place of a length it says that two follow. */
  private static final int TWO_LENGTHS = 0;

  /** Nor is the first of those two, so there it says that a version and three lengths follow. */
  private static final int THREE_LENGTHS = 0;

  /**
   * In place of a version, it marks a carried stay. Release 0.7.0 reads it as a version, and then
   * drops the stay for lying within a stand-down.
   */
  private static final int CARRIED = Integer.MAX_VALUE - 1;

  /** One of an agent in service. */
  Stay(
      long fromMs,
      long seenToMs,
      long provedToMs,
      long toMs,
      long firstSeq,
      long lastSeq,
      boolean open,
      int vouchedIn) {
    this(fromMs, seenToMs, provedToMs, toMs, firstSeq, lastSeq, open, vouchedIn, false);
  }

  /** One that events show from end to end. */
  public Stay(long fromMs, long toMs, long firstSeq, long lastSeq, boolean open) {
    this(fromMs, toMs, toMs, toMs, firstSeq, lastSeq, open, 0);
  }

  /** The stay that a marker proves after its agent's last event, and that an off promises. */
  public static Stay after(Event last, Promise promise, boolean open) {
    long seenToMs = last.timeMs() + 1;
    return new Stay(
        last.timeMs(),
        seenToMs,
        Math.max(seenToMs, promise.markedMs()),
        promise.untilMs(),
        last.seq(),
        last.seq(),
        open,
        promise.vouchedIn());
  }

  /** Adds the stay to a list in time order, joined with those that the same events continue. */
  public static void addTo(List<Stay> stays, Stay added) {
    int at = stays.size();
    for (int i = at - 1; i >= 0 && stays.get(i).toMs >= added.fromMs; i--) {
      if (stays.get(i).touches(added)) {
        added = added.joined(stays.remove(i));
        at--;
      }
    }
    while (at > 0 && stays.get(at - 1).endsAfter(added)) {
      at--;
    }
    stays.add(at, added);
  }

  /** What lies before that time of stays that are in order. */
  static List<Stay> before(long timeMs, List<Stay> stays) {
    List<Stay> earlier = new ArrayList<>();
    stays.stream()
        .filter(stay -> stay.fromMs < timeMs)
        .forEach(stay -> addTo(earlier, stay.cutTo(stay.fromMs, timeMs)));
    return earlier;
  }

  /** Its part in {@code [firstMs, endMs)}, which must begin within it. */
  Stay cutTo(long firstMs, long endMs) {
    return new Stay(
        firstMs,
        Math.clamp(seenToMs, firstMs + 1, endMs),
        Math.clamp(provedToMs, firstMs + 1, endMs),
        Math.min(toMs, endMs),
        firstSeq,
        lastSeq,
        open,
        vouchedIn,
        carried);
  }

  public boolean hasPromise() {
    return provedToMs < toMs;
  }

  /** See {@link PlaceState#findPromisesSettledBy}. The others are the same agent's. */
  public void findPromiseSettledBy(
      List<Stay> others, PlaceState.Span ended, PlaceState.Span proved) {
    for (Stay other : hasPromise() ? others : List.<Stay>of()) {
      Stay both = beside(other);
      if (both.lastSeq > lastSeq || both.toMs < toMs) {
        ended.accept(provedToMs, toMs - 1);
      } else if (both.provedToMs > provedToMs) {
        proved.accept(provedToMs, both.provedToMs - 1);
      }
    }
  }

  /** What a window lacks that its promise would break: whatever the agent signs after its off. */
  public Missing awaitedOf(int agent) {
    return FormatChange.PARKED_CAUSE.isInUse()
        ? new Missing(agent, lastSeq + 1, Missing.OPEN, provedToMs, Missing.Cause.PARKED)
        : new Missing(agent, lastSeq, lastSeq, provedToMs, Missing.Cause.TOO_CLOSE);
  }

  /** Without its promise. */
  public Stay proved() {
    return promisedOnlyUntil(provedToMs);
  }

  /** Its promise, with the last proved instant, since no stay can be without one. */
  Stay promised() {
    return cutTo(provedToMs - 1, toMs);
  }

  Stay closed() {
    return new Stay(
        fromMs, seenToMs, provedToMs, toMs, firstSeq, lastSeq, false, vouchedIn, carried);
  }

  Stay prolongedTo(long untilMs) {
    return new Stay(
        fromMs, seenToMs, untilMs, untilMs, firstSeq, lastSeq, open, vouchedIn, carried);
  }

  /** Without what was only promised for that time or later. */
  public Stay promisedOnlyUntil(long timeMs) {
    long endMs = Math.max(seenToMs, timeMs);
    return toMs <= endMs
        ? this
        : new Stay(
            fromMs,
            seenToMs,
            Math.min(provedToMs, endMs),
            endMs,
            firstSeq,
            lastSeq,
            open,
            vouchedIn,
            carried);
  }

  /** Without what was promised for a time outside the agent's service. */
  public Stay inService(Mission mission, int agent) {
    return promisedOnlyUntil(mission.service(agent).leavesMs());
  }

  /** The parts in which the agent was stood down, as carried stays. */
  List<Stay> whileStoodDown(StandDowns standDowns) {
    RangeSet times = RangeSet.of(fromMs, toMs - 1).minus(servingIn(standDowns));
    List<Stay> parts = new ArrayList<>(times.rangeCount());
    for (int i = 0; i < times.rangeCount(); i++) {
      long endMs = times.last(i) + 1;
      parts.add(
          new Stay(
              times.first(i),
              endMs,
              endMs,
              endMs,
              firstSeq,
              lastSeq,
              open && endMs == toMs,
              0,
              true));
    }
    return parts;
  }

  /** The part in the serving period in which it begins, unless the agent was stood down then. */
  public List<Stay> inFirstServingPeriod(StandDowns standDowns) {
    return standDowns.holds(fromMs)
        ? List.of()
        : List.of(within(fromMs, servingIn(standDowns).last(0) + 1));
  }

  /**
   * The parts in each serving period that its events reach. Clocks' errors may stretch a near stay
   * over several.
   */
  List<Stay> inEachServingPeriod(StandDowns standDowns) {
    RangeSet serving = servingIn(standDowns);
    return IntStream.range(0, serving.rangeCount())
        .filter(i -> serving.first(i) < seenToMs)
        .mapToObj(i -> within(serving.first(i), serving.last(i) + 1))
        .toList();
  }

  private RangeSet servingIn(StandDowns standDowns) {
    return ServingTimes.among(RangeSet.of(fromMs, toMs - 1), standDowns);
  }

  private Stay within(long firstMs, long endMs) {
    return new Stay(
        firstMs,
        Math.min(seenToMs, endMs),
        Math.min(provedToMs, endMs),
        endMs,
        firstSeq,
        lastSeq,
        open,
        vouchedIn,
        carried);
  }

  Stay stretchedBy(long ms) {
    long laterMs = Math.max(0, ms);
    return new Stay(
        fromMs + Math.min(0, ms),
        seenToMs + laterMs,
        provedToMs + laterMs,
        toMs + laterMs,
        firstSeq,
        lastSeq,
        open,
        vouchedIn,
        carried);
  }

  public Stay vouchedIn(int version) {
    return new Stay(fromMs, seenToMs, provedToMs, toMs, firstSeq, lastSeq, open, version, carried);
  }

  /** Without the word of a revoked key, or of an off whose end the shard has been told. */
  public Stay standing(int agent, LaterOrders laterOrders) {
    if (seenToMs == toMs) {
      return this;
    }
    long endMs = lastSeq < laterOrders.sealedSeq(agent) ? provedToMs : toMs;
    return promisedOnlyUntil(Math.min(endMs, laterOrders.revokedFromMs(agent, vouchedIn)));
  }

  /** What it becomes once the other is known too. */
  Stay beside(Stay other) {
    return touches(other) ? joined(other) : this;
  }

  /** A sealed event is older than its marker, and the last one is no later than the anchor. */
  Stay seenWithin(Coverage sealed) {
    if (carried || lastSeq > sealed.sealedSeq() || sealed.fault() != null) {
      return this;
    }
    Fix anchor = sealed.anchor();
    long boundMs = sealed.markedEndMs();
    if (open && lastSeq == sealed.sealedSeq() && anchor != null) {
      boundMs = Math.min(boundMs, anchor.timeMs() + 1);
    }
    return boundMs >= seenToMs
        ? this
        : new Stay(
            fromMs,
            Math.max(fromMs + 1, boundMs),
            provedToMs,
            toMs,
            firstSeq,
            lastSeq,
            open,
            vouchedIn,
            carried);
  }

  /**
   * Whether the other is a separate visit within the same instants, and so proves no more. One that
   * is open may go on beyond them, unless this visit came after it.
   */
  boolean eclipses(Stay other) {
    return !touches(other)
        && carried == other.carried
        && fromMs <= other.fromMs
        && other.toMs <= provedToMs
        && other.seenToMs <= seenToMs
        && (!other.open || other.lastSeq < firstSeq);
  }

  boolean isContinuedBy(Stay other) {
    return open && touches(other);
  }

  boolean covers(Stay other) {
    return touches(other) && equals(joined(other));
  }

  public void write(Columns columns, ByteWriter out) {
    columns.timeMs.write(fromMs, out);
    columns.seq.write(firstSeq, out);
    if (hasPromise() || vouchedIn > 0 || carried) {
      out.varint(TWO_LENGTHS)
          .varint(THREE_LENGTHS)
          .varint(carried ? CARRIED : vouchedIn)
          .varint(toMs - provedToMs)
          .varint(provedToMs - seenToMs);
    } else if (seenToMs < toMs) {
      out.varint(TWO_LENGTHS).varint(toMs - seenToMs);
    }
    out.varint(seenToMs - fromMs).varint((lastSeq - firstSeq) << 1 | (open ? 1 : 0));
  }

  public static Stay read(Columns columns, ByteReader in) {
    long fromMs = columns.timeMs.read(in);
    long firstSeq = columns.seq.read(in);
    long lengthMs = in.varint();
    long promisedMs = 0;
    long offMs = 0;
    int vouchedIn = 0;
    if (lengthMs == TWO_LENGTHS) {
      promisedMs = in.varint();
      if (promisedMs == THREE_LENGTHS) {
        vouchedIn = in.index();
        offMs = in.varint();
        promisedMs = in.varint();
      }
      lengthMs = in.varint();
    }
    long seenToMs = fromMs + lengthMs;
    long rest = in.varint();
    return new Stay(
        fromMs,
        seenToMs,
        seenToMs + promisedMs,
        seenToMs + promisedMs + offMs,
        firstSeq,
        firstSeq + (rest >>> 1),
        (rest & 1) != 0,
        vouchedIn == CARRIED ? 0 : vouchedIn,
        vouchedIn == CARRIED);
  }

  private boolean endsAfter(Stay other) {
    return toMs > other.toMs || (toMs == other.toMs && lastSeq > other.lastSeq);
  }

  private boolean touches(Stay other) {
    return carried == other.carried
        && fromMs <= other.toMs
        && other.fromMs <= toMs
        && firstSeq <= other.lastSeq + 1
        && other.firstSeq <= lastSeq + 1;
  }

  /**
   * The end of what is proved, once the other is known too. A later key's word replaces its own.
   */
  private long provedBeside(Stay other) {
    return vouchedIn < other.vouchedIn ? seenToMs : provedToMs;
  }

  /** The same for all of it. Any later event ends an off. */
  private long endBeside(Stay other) {
    return lastSeq < other.lastSeq || vouchedIn < other.vouchedIn ? provedBeside(other) : toMs;
  }

  private Stay joined(Stay other) {
    return new Stay(
        Math.min(fromMs, other.fromMs),
        Math.max(seenToMs, other.seenToMs),
        Math.max(provedBeside(other), other.provedBeside(this)),
        Math.max(endBeside(other), other.endBeside(this)),
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq),
        (open && lastSeq >= other.lastSeq) || (other.open && other.lastSeq >= lastSeq),
        Math.max(vouchedIn, other.vouchedIn),
        carried);
  }
}
