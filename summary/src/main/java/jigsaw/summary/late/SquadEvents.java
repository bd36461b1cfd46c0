package jigsaw.summary.late;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Reducer;
import jigsaw.core.spec.Mission;

/** The stored events of one squad, as far as they are folded. A scan unwraps late records. */
public record SquadEvents(
    Mission mission,
    List<Integer> members,
    EventSource source,
    IntFunction<RangeSet> folded,
    IntFunction<LateEmissions> late)
    implements Reducer.FoldedEvents {
  @Override
  public RangeSet of(int agent) {
    return folded.apply(agent);
  }

  @Override
  public SquadEvents with(Map<Integer, RangeSet> more) {
    return new SquadEvents(mission, members, source, agent -> union(agent, more), late);
  }

  private RangeSet union(int agent, Map<Integer, RangeSet> more) {
    RangeSet union = of(agent).copy();
    union.addAll(more.getOrDefault(agent, new RangeSet()));
    return union;
  }

  void scan(long fromMs, long toMs, Consumer<EventBatch> batches) {
    members.forEach(agent -> scan(agent, fromMs, toMs, batches));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    RangeSet numbers = of(agent);
    source.scan(
        agent,
        Math.max(fromMs, mission.countsFromMs(agent)),
        late.apply(agent).stampedBeforeMs(fromMs, toMs),
        stored -> {
          RangeSet own = numbers.within(stored.firstSeq(), stored.lastSeq());
          for (int i = 0; i < own.rangeCount(); i++) {
            List<Event> events = stored.slice(own.first(i), own.last(i)).events();
            batches.accept(
                new EventBatch(agent, events.stream().map(LateRecord::unwrapped).toList()));
          }
        });
  }

  @Override
  public boolean isAtHand(int agent, long fromMs, long toMs) {
    return source.isAtHandDuring(
        agent,
        Math.max(fromMs, mission.countsFromMs(agent)),
        late.apply(agent).stampedBeforeMs(fromMs, toMs));
  }

  @Override
  public boolean holds(int agent, RangeSet numbers) {
    return source.holds(agent, numbers);
  }

  @Override
  public boolean isWhole() {
    return members.stream().allMatch(agent -> holds(agent, of(agent)));
  }

  @Override
  public RangeSet expiredOf(int agent) {
    return LogBase.expiredUnder(source.base(agent));
  }

  @Override
  public long expiredThroughMs() {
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
