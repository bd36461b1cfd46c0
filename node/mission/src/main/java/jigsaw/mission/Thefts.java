package jigsaw.mission;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.mission.query.MissionQueries;

/** Dates a revocation. A thief can sign for any window that was still unsealed at the theft. */
public final class Thefts {
  private Thefts() {}

  /**
   * The time from which a key that was stolen at {@code stolenMs} must count for nothing. It fails
   * if the agent's shard cannot be reached, unless the theft lies before the agent's service.
   */
  public static CompletableFuture<Long> distrustedFromMs(
      Mission mission, MissionQueries queries, String name, long stolenMs) {
    int agent = new Roster(mission).agentNamed(name);
    List<Integer> logs = agent < 0 ? List.of() : new KeyTheft(agent, stolenMs).logsIn(mission);
    return logs.stream()
        .filter(log -> mission.joinsMs(log) < stolenMs)
        .map(log -> queries.unsealedFromMsAt(log, stolenMs))
        .reduce(
            CompletableFuture.completedFuture(stolenMs),
            (some, more) -> some.thenCombine(more, Math::min));
  }
}
