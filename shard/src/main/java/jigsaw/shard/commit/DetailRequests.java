package jigsaw.shard.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.report.EventRequest;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.EventRange;

/**
 * Sends the requests for the details of events. The answers come as ordinary facts, and a place
 * goes on asking until it has them. So all that is needed here is not to ask too often.
 */
final class DetailRequests {
  private static final long RETRY_NANOS = 400_000_000;

  private record Asked(int rule, int place, EventRange events) {}

  private final Consumer<EventRequest> send;
  private final Map<Asked, Long> askedAtNanos = new HashMap<>();
  private long sweptAtNanos;

  DetailRequests(Consumer<EventRequest> send) {
    this.send = send;
  }

  /** Each squad is asked about its own agents, and only for what it was not just asked for. */
  void ask(EventRequest request, Roster roster, long nowNanos) {
    if (Math.abs(nowNanos - sweptAtNanos) >= RETRY_NANOS) {
      sweptAtNanos = nowNanos;
      askedAtNanos.values().removeIf(atNanos -> nowNanos - atNanos >= RETRY_NANOS);
    }
    Map<Integer, List<EventRange>> bySquad = new TreeMap<>();
    for (EventRange events : request.events()) {
      Asked asked = new Asked(request.rule(), request.place(), events);
      Long atNanos = askedAtNanos.get(asked);
      if (atNanos == null || nowNanos - atNanos >= RETRY_NANOS) {
        askedAtNanos.put(asked, nowNanos);
        bySquad.computeIfAbsent(roster.squadOf(events.agent()), _ -> new ArrayList<>()).add(events);
      }
    }
    bySquad.forEach((squad, events) -> send.accept(request.about(squad, events)));
  }
}
