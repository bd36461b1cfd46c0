package jigsaw.core.fold;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Reducer;
import jigsaw.core.spec.Mission;

/** The stored events of one squad, as far as they are folded. */
record SquadEvents(
    Mission mission, List<Integer> members, EventSource source, IntFunction<RangeSet> folded)
    implements Reducer.FoldedEvents {
  @Override
  public RangeSet of(int agent) {
    return folded.apply(agent);
  }

  @Override
  public void scan(long fromMs, long toMs, Consumer<EventBatch> batches) {
    for (int agent : members) {
      source.scan(
          agent,
          Math.max(fromMs, mission.countsFromMs(agent)),
          toMs,
          stored -> {
            RangeSet own = of(agent).within(stored.firstSeq(), stored.lastSeq());
            for (int i = 0; i < own.rangeCount(); i++) {
              batches.accept(stored.slice(own.first(i), own.last(i)));
            }
          });
    }
  }

  @Override
  public boolean isWhole() {
    return members.stream().allMatch(agent -> source.holds(agent, of(agent)));
  }

  /** No event that has expired is dated later. */
  long expiredThroughMs() {
    long throughMs = -1;
    for (int agent : members) {
      LogBase base = source.base(agent);
      if (base != null && !base.expiredEvents().isEmpty()) {
        throughMs = Math.max(throughMs, base.throughMs());
      }
    }
    return throughMs;
  }
}
