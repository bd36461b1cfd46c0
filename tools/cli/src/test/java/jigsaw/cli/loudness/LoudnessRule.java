package jigsaw.cli.loudness;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/** The toy rule's parts for the agent, the squad and the shard. It knows of no tolerance. */
final class LoudnessRule extends Rule {
  LoudnessRule(Mission mission, int index) {
    super(mission, index);
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return agent.maxEmit() > 0;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return blind.emissions() && concerns(agent);
  }

  @Override
  public boolean needsFix(EventView event) {
    return event.type() == EventType.EMIT;
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs;
  }

  @Override
  public Watch newWatch(AgentSpec agent) {
    return (event, _) -> event.type() == EventType.EMIT ? Urgency.NOW : Urgency.LATER;
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return agent ->
        (run, _, _) -> {
          for (int i = 0; i < run.actionCount(); i++) {
            EventView event = run.action(i);
            for (int zone : places().holding(event)) {
              if (event.type() == EventType.EMIT && event.value() >= limit(zone)) {
                sink.fact(new LoudEmission(index(), zone, agent, event.seq(), event.timeMs()));
              }
            }
          }
        };
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new LoudZone(this, place);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return LoudEmission.read(index(), place, in);
  }
}
