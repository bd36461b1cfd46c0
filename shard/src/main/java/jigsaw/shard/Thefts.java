package jigsaw.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.shard.answer.MissionQueries;

/** Dates a revocation. A thief can sign for any window that was still unsealed at the theft. */
public final class Thefts {
  private Thefts() {}

  /**
   * For each log of that name, the time from which a key that was stolen at {@code stolenMs} must
   * count for nothing. It fails if a log's shard cannot be reached, unless the theft lies before
   * that log's service.
   */
  public static CompletableFuture<KeyTheft> dated(
      Mission mission, MissionQueries queries, String name, long stolenMs) {
    int agent = new Roster(mission).agentNamed(name);
    Map<Integer, Long> fromMs = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            (agent < 0 ? List.<Integer>of() : KeyTheft.logsOf(mission, agent))
                .stream()
                    .filter(log -> mission.joinsMs(log) < stolenMs)
                    .map(
                        log ->
                            queries
                                .unsealedFromMsAt(log, stolenMs)
                                .thenAccept(unsealedMs -> fromMs.put(log, unsealedMs)))
                    .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new KeyTheft(Map.copyOf(fromMs)));
  }
}
