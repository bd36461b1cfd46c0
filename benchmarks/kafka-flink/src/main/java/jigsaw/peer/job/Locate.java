package jigsaw.peer.job;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.util.Collector;

/**
 * Turns a pack's events into pieces, and joins those that can be joined before the shuffle. It is
 * chained to the source: an agent's events all come through one partition, in order.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState first.
final class Locate implements FlatMapFunction<byte[], PlacePiece>, CheckpointedFunction {
  private static final long serialVersionUID = 1;

  private final Rules.Opener opener;
  private transient Rules rules;
  private transient long[] lastMs;
  private transient int[][] lastCells;
  private transient Map<Slot, PlacePiece> joined;

  /** For each agent: its index, its last event's time, and the cells that it was in then. */
  private transient ListState<long[]> saved;

  /** Pieces can be joined if they share a place and their kind, agent or second. */
  private record Slot(int key, long which) {}

  Locate(Rules.Opener opener) {
    this.opener = opener;
  }

  @Override
  public void flatMap(byte[] pack, Collector<PlacePiece> out) {
    Pack.read(
        pack,
        (agent, timeMs, type, latE7, lonE7, value) -> {
          Event at = Event.position(timeMs, latE7, lonE7);
          addStays(agent, at, out);
          if (type == EventType.EMIT) {
            addEmission(at, value);
          } else if (type == EventType.COLLECT) {
            int key = Rules.key(rules.collection, rules.siteOf(value));
            addSpan(
                key,
                timeMs,
                timeMs + rules.withinMs(rules.collection) + 1,
                rules.kindOf(value),
                out);
          }
        });
    joined.values().forEach(out::collect);
    joined.clear();
  }

  /** An event proves that its agent stayed where it last was, and where it is at this instant. */
  private void addStays(int agent, Event at, Collector<PlacePiece> out) {
    for (int cell : lastCells[agent]) {
      addSpan(Rules.key(rules.occupancy, cell), lastMs[agent], at.timeMs(), agent, out);
    }
    lastMs[agent] = at.timeMs();
    lastCells[agent] = rules.cells.holding(at);
    for (int cell : lastCells[agent]) {
      addSpan(Rules.key(rules.occupancy, cell), at.timeMs(), at.timeMs() + 1, agent, out);
    }
  }

  private void addSpan(int key, long fromMs, long toMs, int who, Collector<PlacePiece> out) {
    Slot slot = new Slot(key, who);
    PlacePiece piece = joined.get(slot);
    if (piece != null && piece.fromMs <= toMs && fromMs <= piece.toMs) {
      piece.fromMs = Math.min(piece.fromMs, fromMs);
      piece.toMs = Math.max(piece.toMs, toMs);
      return;
    }
    if (piece != null) {
      out.collect(piece);
    }
    joined.put(slot, new PlacePiece(key, fromMs, toMs, who));
  }

  private void addEmission(Event at, long amount) {
    long secondMs = at.timeMs() - at.timeMs() % 1000;
    for (int zone : rules.zones.holding(at)) {
      Slot slot = new Slot(Rules.key(rules.budget, zone), secondMs);
      joined.computeIfAbsent(
                  slot,
                  s -> new PlacePiece(s.key, s.which, s.which + rules.withinMs(rules.budget), 0))
              .what +=
          amount;
    }
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    rules = opener.open();
    joined = new LinkedHashMap<>();
    lastMs = new long[rules.mission.agents().size()];
    lastCells = new int[lastMs.length][0];
    saved =
        context
            .getOperatorStateStore()
            .getUnionListState(new ListStateDescriptor<>("last events", long[].class));
    for (long[] entry : saved.get()) {
      int agent = (int) entry[0];
      if (entry[1] > lastMs[agent]) {
        lastMs[agent] = entry[1];
        lastCells[agent] = Arrays.stream(entry).skip(2).mapToInt(Math::toIntExact).toArray();
      }
    }
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    saved.clear();
    for (int agent = 0; agent < lastMs.length; agent++) {
      if (lastMs[agent] > 0) {
        long[] entry = new long[2 + lastCells[agent].length];
        entry[0] = agent;
        entry[1] = lastMs[agent];
        for (int i = 2; i < entry.length; i++) {
          entry[i] = lastCells[agent][i - 2];
        }
        saved.add(entry);
      }
    }
  }
}
