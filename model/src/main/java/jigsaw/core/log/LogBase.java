package jigsaw.core.log;

import java.util.Comparator;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Where an agent's log begins once its older part has expired. It is evidence, not fold state, so
 * it means the same on every replica and under every version of the mission.
 *
 * @param marker a marker that sealed the log; its digest carries the chain on
 * @param throughMs no event up to the marker is dated later
 * @param carriedEvents the events up to the marker that say where the agent was and whether it was
 *     blind, in order; the marker's last event is among them
 * @param keptEvents numbers up to the marker that do not expire, in whole windows
 * @param keptWindows earlier markers that do not expire, as they seal those events
 */
public record LogBase(
    Marker marker,
    long throughMs,
    List<Event> carriedEvents,
    RangeSet keptEvents,
    RangeSet keptWindows) {
  /** The {@link #version} of a log from which nothing has expired. */
  public static final long NO_VERSION = 0;

  private static final int CHECKSUM_BITS = 24;
  private static final Comparator<LogBase> ORDER =
      Comparator.<LogBase>comparingLong(base -> base.marker.window())
          .thenComparingLong(base -> base.keptEvents.size() + base.keptWindows.size())
          .thenComparingLong(LogBase::version);

  /** A base that says nothing but what the marker signs. */
  public static LogBase bare(Marker marker) {
    List<Event> last =
        marker.lastSeq() == 0 ? List.of() : List.of(EventCodec.ORIGIN.stamped(marker.lastSeq(), 0));
    return new LogBase(marker, 0, last, new RangeSet(), new RangeSet());
  }

  /** Whether it only stands for the last number of a {@link #bare} base. */
  public static boolean isPlaceholder(Event carriedEvent) {
    return carriedEvent.stamped(0, carriedEvent.timeMs()).equals(EventCodec.ORIGIN);
  }

  public int agent() {
    return marker.agent();
  }

  /** The same, where its agent has another number. A marker signs the name. */
  public LogBase of(int agent) {
    return new LogBase(marker.of(agent), throughMs, carriedEvents, keptEvents, keptWindows);
  }

  public long lastSeq() {
    return marker.lastSeq();
  }

  public RangeSet expiredEvents() {
    return RangeSet.of(1, lastSeq()).minus(keptEvents);
  }

  public static RangeSet expiredUnder(@Nullable LogBase base) {
    return base == null ? new RangeSet() : base.expiredEvents();
  }

  public RangeSet expiredWindows() {
    return RangeSet.of(0, marker.window() - 1).minus(keptWindows);
  }

  /** The same base, but that it also keeps these, as far as they lie before it. */
  public LogBase keeping(RangeSet events, RangeSet windows) {
    RangeSet allEvents = events.within(1, lastSeq());
    RangeSet allWindows = windows.within(0, marker.window());
    allEvents.addAll(keptEvents);
    allWindows.addAll(keptWindows);
    return new LogBase(marker, throughMs, carriedEvents, allEvents, allWindows);
  }

  /** Whether it replaces the other. Of two with one marker, that which keeps more does. */
  public boolean supersedes(LogBase other) {
    return ORDER.compare(this, other) > 0;
  }

  /** Whether a base with this version may {@link #supersedes replace} one with the other. */
  public static boolean maySupersede(long version, long other) {
    return version != other && version >> CHECKSUM_BITS >= other >> CHECKSUM_BITS;
  }

  /** Tells an agent's bases apart, and orders them by their markers. */
  public long version() {
    ByteWriter out = new ByteWriter();
    write(out);
    return (marker.window() + 1) << CHECKSUM_BITS
        | (Checksums.of(out) & ((1 << CHECKSUM_BITS) - 1));
  }

  public void write(ByteWriter out) {
    marker.write(out.varint(agent()));
    out.varint(throughMs)
        .list(carriedEvents, (event, to) -> new EventBatch(agent(), List.of(event)).write(to));
    keptEvents.write(out);
    keptWindows.write(out);
  }

  public static LogBase read(ByteReader in) {
    Marker marker = Marker.read(in.index(), in);
    long throughMs = in.varint();
    List<Event> carriedEvents = in.list(from -> EventBatch.read(marker.agent(), from).first());
    if (throughMs < 0
        || throughMs > Event.MAX_TIME_MS
        || marker.lastSeq() != (carriedEvents.isEmpty() ? 0 : carriedEvents.getLast().seq())) {
      throw new MalformedException("a log's base does not fit its marker");
    }
    return new LogBase(marker, throughMs, carriedEvents, RangeSet.read(in), RangeSet.read(in));
  }
}
