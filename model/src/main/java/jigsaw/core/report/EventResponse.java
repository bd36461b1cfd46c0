package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.EventRange;

/**
 * One squad's answer to the event request about a rule, place and window: events that add up to the
 * amount.
 *
 * @param expired whether some of the squad's evidence of that time may have expired
 * @param toMs the end of the lookback that it is about, or {@link #AS_ASKED}
 */
public record EventResponse(
    int rule,
    int place,
    long window,
    int squad,
    long amount,
    List<EventRange> events,
    boolean expired,
    long toMs) {
  /**
   * It answers the event request that the decider has open. One that has travelled must say which.
   */
  public static final long AS_ASKED = 0;

  /** An answer names the events in about this many ranges. See {@link EventRange#bridged}. */
  public static final int MOST_RANGES = 1024;

  public EventResponse(
      int rule, int place, long window, int squad, long amount, List<EventRange> events) {
    this(rule, place, window, squad, amount, events, false, AS_ASKED);
  }

  public EventResponse ofWhatRemains() {
    return new EventResponse(rule, place, window, squad, amount, events, true, toMs);
  }

  public EventResponse answering(EventRequest eventRequest) {
    return new EventResponse(
        rule, place, window, squad, amount, events, expired, eventRequest.toMs());
  }

  public void write(ByteWriter out) {
    out.varint(rule)
        .varint(place)
        .varint(window)
        .varint(squad)
        .varint(amount)
        .list(events, EventRange::write)
        .bool(expired)
        .varint(toMs);
  }

  public static EventResponse read(ByteReader in) {
    return new EventResponse(
        in.index(),
        in.index(),
        in.varint(),
        in.index(),
        in.varint(),
        in.list(EventRange::read),
        in.bool(),
        in.varint());
  }
}
