package jigsaw.shard.commit;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.decide.facts.PendingRequest;

/**
 * The responses for zones that a few more large emissions would break. Their squads are asked about
 * each second before it ends, and answer again along with any large emission in it. So the total
 * that breaks the budget finds its proof here, and costs no round trip.
 */
final class AnticipatedProofs {
  /** The next second is asked about this early: more than a look's interval and a round trip. */
  private static final long LEAD_MS = 250;

  private static final long LOOK_EVERY_MS = 50;
  private static final long KEPT_MS = 1000;

  private record Lookback(int rule, int place, long toMs) {}

  private final LeaderState state;
  private final Map<Lookback, PendingRequest> asked = new HashMap<>();
  private long lookedMs;

  AnticipatedProofs(LeaderState state) {
    this.state = state;
  }

  /** Gives the requests that are due. */
  void update(long nowMs, Consumer<EventRequest> send) {
    if (Math.abs(nowMs - lookedMs) < LOOK_EVERY_MS) {
      return;
    }
    lookedMs = nowMs;
    asked.keySet().removeIf(lookback -> lookback.toMs < nowMs - KEPT_MS);
    for (EventRequest request : state.latestDecider().hints().anticipated(nowMs, nowMs + LEAD_MS)) {
      if (asked.putIfAbsent(lookbackOf(request), new PendingRequest(request)) == null) {
        send.accept(request);
      }
    }
  }

  void accept(EventResponse response) {
    PendingRequest pending =
        asked.get(new Lookback(response.rule(), response.place(), response.toMs()));
    if (pending != null) {
      pending.accept(response);
    }
  }

  Collection<EventResponse> responsesTo(EventRequest request) {
    PendingRequest pending = asked.get(lookbackOf(request));
    return pending == null ? List.of() : pending.eventResponses();
  }

  private static Lookback lookbackOf(EventRequest request) {
    return new Lookback(request.rule(), request.place(), request.toMs());
  }
}
