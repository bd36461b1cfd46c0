package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.EventRange;

/**
 * Asks squads about their events for a place in {@code [fromMs, toMs)}. Usually it asks which
 * events make up their totals, and each squad answers with an {@link EventResponse}.
 *
 * @param events if there are any, it asks for the details of just these instead. The squads report
 *     those as ordinary facts, and their responses say nothing
 */
public record EventRequest(
    int rule,
    int place,
    long window,
    long fromMs,
    long toMs,
    List<Integer> squads,
    List<EventRange> events) {
  /** No request ends at this time, so in place of an end it says that events come first. */
  private static final int HAS_EVENTS = 0;

  /** A request about totals. */
  public EventRequest(
      int rule, int place, long window, long fromMs, long toMs, List<Integer> squads) {
    this(rule, place, window, fromMs, toMs, squads, List.of());
  }

  public boolean asksForDetails() {
    return !events.isEmpty();
  }

  /** The same question for other squads. */
  public EventRequest to(List<Integer> others) {
    return new EventRequest(rule, place, window, fromMs, toMs, others, events);
  }

  /** The same, without the events of any other squad. Another region may not know their agents. */
  public EventRequest to(List<Integer> others, Roster roster) {
    List<EventRange> theirs =
        events.stream().filter(range -> others.contains(roster.squadOf(range.agent()))).toList();
    return new EventRequest(rule, place, window, fromMs, toMs, others, theirs);
  }

  /** The same question about some of one squad's events. */
  public EventRequest about(int squad, List<EventRange> its) {
    return new EventRequest(rule, place, window, fromMs, toMs, List.of(squad), its);
  }

  public void write(ByteWriter out) {
    out.varint(rule).varint(place).varint(window).signed(fromMs);
    if (asksForDetails()) {
      // Only the rules of FormatChange.NEW_RULE_TYPES ask for details.
      out.u8(HAS_EVENTS).list(events, EventRange::write);
    }
    out.varint(toMs).list(squads, (squad, to) -> to.varint(squad));
  }

  public static EventRequest read(ByteReader in) {
    int rule = in.index();
    int place = in.index();
    long window = in.varint();
    long fromMs = in.signed();
    List<EventRange> events = in.skipIfNext(HAS_EVENTS) ? in.list(EventRange::read) : List.of();
    return new EventRequest(
        rule, place, window, fromMs, in.varint(), in.list(ByteReader::index), events);
  }
}
