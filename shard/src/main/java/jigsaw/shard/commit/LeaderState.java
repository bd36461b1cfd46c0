package jigsaw.shard.commit;

import java.util.function.BooleanSupplier;
import jigsaw.core.log.RangeSet;
import jigsaw.decide.Decider;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.Source;
import jigsaw.wire.report.StreamPosition;

/**
 * What a leader knows of its shard. Hints, event requests and the choice of work rest on the {@link
 * Draft}, which is ahead of the commits. Acknowledgements rest on committed state alone.
 *
 * <p>A decision is void unless all earlier ones of its draft commit, and a {@link Leadership} ends
 * with its draft. So a report may leave out what the draft knows: if the report is ever committed
 * and acknowledged, that was committed before it.
 */
final class LeaderState {
  private final Draft draft;
  private final ShardHead committed;
  private final Pace pace;
  private final BooleanSupplier nodeIsBehind;

  LeaderState(Draft draft, ShardHead committed, Pace pace, BooleanSupplier nodeIsBehind) {
    this.draft = draft;
    this.committed = committed;
    this.pace = pace;
    this.nodeIsBehind = nodeIsBehind;
  }

  /** The decider after all that has been proposed. */
  Decider latestDecider() {
    return draft.shard().decider();
  }

  /** The configuration of that decider. */
  ShardConfig config() {
    return draft.shard().config();
  }

  /** The times of which that decider has lost history. */
  RangeSet lostTimes() {
    return draft.shard().lostTimes();
  }

  /** The committed time. */
  long timeMs() {
    return committed.timeMs();
  }

  /** How much of the source's stream is committed. */
  StreamPosition positionOf(Source source) {
    return committed.positionOf(source);
  }

  boolean includes(Source source, StreamPosition position) {
    return committed.includes(source, position);
  }

  /** This member's own measure, which decides nothing. */
  Pace pace() {
    return pace;
  }

  /** Whether evidence queues on this node, on its way in from agents or out to a shard. */
  boolean isNodeBehind() {
    return nodeIsBehind.getAsBoolean();
  }
}
