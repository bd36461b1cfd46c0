package jigsaw.agent.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Tolerance;

/** What goes into the log for an event that is dated before the log's end. */
public final class LateEvents {
  private LateEvents() {}

  /**
   * The events to append, all stamped like {@code end}.
   *
   * @param end the log's end, with a fix if the log places the robot there
   * @param displaces whether the event shows that the log has had the robot's place wrong since
   */
  public static List<Event> of(Event event, Event end, boolean displaces) {
    List<Event> events = new ArrayList<>();
    Event at = displaces ? Event.position(end.timeMs(), 0, 0) : end;
    if (event.type() != EventType.BLIND) {
      if (displaces) {
        events.add(doubt(event, end.timeMs(), Concerns.POSITION, at));
      }
      Event record = LateRecord.holding(event, at);
      events.add(record != null ? record : doubt(event, event.timeMs(), Concerns.of(event), at));
      return events;
    }
    Event record = LateRecord.holding(until(Math.min(event.value(), end.timeMs()), event), at);
    events.add(
        record != null
            ? record
            : doubt(event, Math.min(event.value(), end.timeMs()), Concerns.ALL, at));
    if (event.value() > end.timeMs()) {
      events.add(Event.blind(end.timeMs(), 0, 0, event.value(), Concerns.of(event)));
    }
    return events;
  }

  /**
   * Whether the event denies that the robot was where the log has assumed. An action's own fix may
   * differ by as much as two honest fixes can.
   */
  public static boolean displaces(Event event, Event assumed, Tolerance tolerance) {
    if (event.type() == EventType.BLIND) {
      return event.hidesPosition();
    }
    boolean action = StandIns.isAction(event);
    if (!event.hasFix() || !assumed.hasFix()) {
      return event.hasFix() || !action;
    }
    return Geo.distanceM(event.latE7(), event.lonE7(), assumed.latE7(), assumed.lonE7())
            > (action ? 2 * tolerance.fixM() : 0)
        || event.height().metresFrom(assumed.height()) > (action ? 2 * tolerance.heightM() : 0);
  }

  private static Event doubt(Event since, long untilMs, Concerns concerns, Event at) {
    Concerns stated =
        concerns.label().length() > Event.MAX_TEXT_CHARS / 8 ? Concerns.ALL : concerns;
    Event blind = Event.blind(since.timeMs(), since.latE7(), since.lonE7(), untilMs, stated);
    return Objects.requireNonNull(LateRecord.holding(blind, at));
  }

  private static Event until(long untilMs, Event blind) {
    return new Event(
        0,
        blind.timeMs(),
        EventType.BLIND,
        blind.latE7(),
        blind.lonE7(),
        untilMs,
        blind.label(),
        "",
        blind.extra());
  }
}
