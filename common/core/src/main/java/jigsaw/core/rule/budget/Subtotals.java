package jigsaw.core.rule.budget;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Reducer;

/**
 * Answers event requests from stored events. A budget that stays broken asks about almost the same
 * lookback in every window, so its whole hours and minutes are read once and remembered.
 */
final class Subtotals {
  private static final List<Long> SPAN_SECONDS = List.of(3600L, 60L);

  /** Those of a zone are dropped once this many event requests in a row were about other zones. */
  private static final int MOST_IDLE_EVENT_REQUESTS = 256;

  /** One zone's subtotals, by their length and then their first second. */
  private static final class Zone {
    final Map<Long, Map<Long, Tallies.Tally>> spans = new HashMap<>();
    long lastAsked;
  }

  private final BudgetRule rule;
  private final Map<Integer, Zone> zones = new HashMap<>();
  private long eventRequests;

  Subtotals(BudgetRule rule) {
    this.rule = rule;
  }

  /** The zone has a new emission in that second. */
  void invalidate(int zone, long second) {
    Zone held = zones.isEmpty() ? null : zones.get(zone);
    if (held != null) {
      held.spans.forEach((length, spans) -> spans.remove(second - second % length));
    }
  }

  void clear() {
    zones.clear();
  }

  long prefetch() {
    return zones.size();
  }

  EventResponse respondTo(EventRequest eventRequest, int squad, Reducer.FoldedEvents folded) {
    Zone zone = zones.computeIfAbsent(eventRequest.place(), _ -> new Zone());
    zone.lastAsked = ++eventRequests;
    zones.values().removeIf(other -> other.lastAsked < eventRequests - MOST_IDLE_EVENT_REQUESTS);

    Tallies.Tally total = new Tallies.Tally(0);
    Map<Long, Map<Long, Tallies.Tally>> used = new HashMap<>();
    long to = eventRequest.toMs() / 1000;
    for (long from = Math.max(0, eventRequest.fromMs() / 1000); from < to; ) {
      long length = longestSpanAt(from, to);
      long end = length > 0 ? from + length : Math.min(to, from - from % 60 + 60);
      Map<Long, Tallies.Tally> known = zone.spans.get(length);
      Tallies.Tally part = known == null ? null : known.get(from);
      if (part == null) {
        part = read(eventRequest.place(), from, end, folded);
      }
      if (length > 0) {
        used.computeIfAbsent(length, _ -> new HashMap<>()).put(from, part);
      }
      total.addAll(part);
      from = end;
    }
    zone.spans.clear();
    if (folded.isWhole()) {
      zone.spans.putAll(used);
    }
    return total.eventResponse(eventRequest, squad, folded);
  }

  private static long longestSpanAt(long from, long to) {
    for (long length : SPAN_SECONDS) {
      if (from % length == 0 && from + length <= to) {
        return length;
      }
    }
    return 0;
  }

  private Tallies.Tally read(int zone, long from, long to, Reducer.FoldedEvents folded) {
    Tallies.Tally tally = new Tallies.Tally(0);
    folded.scan(
        from * 1000,
        to * 1000,
        batch -> {
          for (Event event : batch.events()) {
            if (event.timeMs() >= from * 1000
                && event.timeMs() < to * 1000
                && Arrays.binarySearch(rule.zonesOf(event), zone) >= 0) {
              tally.add(batch.agent(), event);
            }
          }
        });
    return tally;
  }
}
