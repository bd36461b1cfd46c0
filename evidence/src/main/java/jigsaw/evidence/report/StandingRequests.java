package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;

/**
 * Event requests about a lookback that has not ended. A large emission in its last second is likely
 * to break the budget, so a new answer goes ahead of its total.
 */
final class StandingRequests {
  private static final int MOST = 4096;
  private static final long KEPT_MS = 1000;

  private record Lookback(int rule, int place, long toMs) {}

  private static final class Standing {
    final Map<Integer, Runnable> answerBySquad = new TreeMap<>();

    /** By {@link Fact#key}, what has been answered for. */
    final Map<Long, Long> large = new HashMap<>();
  }

  private final Map<Lookback, Standing> standing = new HashMap<>();
  private final List<Standing> due = new ArrayList<>();

  void add(EventRequest request, int squad, long wallMs, Runnable answer) {
    if (request.toMs() > wallMs - KEPT_MS && standing.size() < MOST) {
      Lookback about = new Lookback(request.rule(), request.place(), request.toMs());
      standing.computeIfAbsent(about, _ -> new Standing()).answerBySquad.put(squad, answer);
    }
  }

  void expire(long wallMs) {
    if (!standing.isEmpty()) {
      standing.keySet().removeIf(key -> key.toMs < wallMs - KEPT_MS);
    }
  }

  void noteUrgent(Fact fact) {
    Standing one =
        fact.large() == 0
            ? null
            : standing.get(new Lookback(fact.rule(), fact.place(), fact.throughMs() + 1));
    if (one != null && fact.large() > one.large.getOrDefault(fact.key(), 0L)) {
      one.large.put(fact.key(), fact.large());
      if (!due.contains(one)) {
        due.add(one);
      }
    }
  }

  /** Call it between folds, before the urgent facts leave. */
  void answerDue() {
    due.forEach(one -> one.answerBySquad.values().forEach(Runnable::run));
    due.clear();
  }
}
