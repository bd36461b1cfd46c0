package jigsaw.squad.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.budget.SquadTotal;

/**
 * Event requests about a lookback that has not ended. A large emission in its last second is likely
 * to break the budget, so a new answer goes ahead of its total.
 */
final class StandingRequests {
  private static final int MOST = 4096;
  private static final long KEPT_MS = 1000;

  private record Key(int rule, int place, int squad, long toMs) {}

  private static final class Standing {
    final Runnable answer;
    long large;

    Standing(Runnable answer) {
      this.answer = answer;
    }
  }

  private final Map<Key, Standing> standing = new HashMap<>();
  private final List<Standing> due = new ArrayList<>();

  void add(EventRequest request, int squad, long wallMs, Runnable answer) {
    if (request.toMs() > wallMs - KEPT_MS && standing.size() < MOST) {
      standing.put(
          new Key(request.rule(), request.place(), squad, request.toMs()), new Standing(answer));
    }
  }

  void expire(long wallMs) {
    if (!standing.isEmpty()) {
      standing.keySet().removeIf(key -> key.toMs < wallMs - KEPT_MS);
    }
  }

  void noteUrgent(Fact fact) {
    if (fact instanceof SquadTotal total && total.large() > 0) {
      Standing one =
          standing.get(new Key(total.rule(), total.place(), total.squad(), total.throughMs() + 1));
      if (one != null && total.large() > one.large) {
        one.large = total.large();
        if (!due.contains(one)) {
          due.add(one);
        }
      }
    }
  }

  /** Call it between folds, before the urgent facts leave. */
  void answerDue() {
    due.forEach(one -> one.answer.run());
    due.clear();
  }
}
