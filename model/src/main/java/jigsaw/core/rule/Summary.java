package jigsaw.core.rule;

import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * The middle part of a rule: what the pieces that pass its filter amount to. It has a share for
 * each tier, and its facts travel between the last two. Immutable and thread-safe.
 */
public interface Summary {
  /** On the agent, which events are urgent. */
  Watch newWatch(int agent);

  /** On the agent, which of those can wait after all. */
  default BatchLeeway newLeeway(int agent) {
    return BatchLeeway.NONE;
  }

  /** Null if no single action can break the rule. */
  default @Nullable Precheck precheck() {
    return null;
  }

  /** At the squad, what events amount to. */
  Reducer newReducer(int squad, FoldSink sink);

  /** At the shard, what all squads' facts prove. */
  PlaceState newPlaceState(int place);

  Fact readFact(int place, Columns columns, ByteReader in);

  /** Reads the fact that a {@link jigsaw.core.report.Near} holds. */
  default Fact readNearFact(int place, Columns columns, ByteReader in) {
    return readFact(place, columns, in);
  }

  /** What the event adds to a place, if it turns out to be a piece for it. */
  default DoubtTerms.Unplaced weigh(EventView piece) {
    return DoubtTerms.Unplaced.PLAIN;
  }

  /**
   * What else may be true if a fact's pieces happened up to that much later than their stamps, or
   * earlier if it is negative. The fact may itself be near. Null says that this cannot be told,
   * which puts in doubt all windows that the pieces could change.
   */
  default @Nullable List<? extends Fact> movedByUpTo(Fact fact, long byMs) {
    return null;
  }

  /**
   * The same for a lag that is only not disproved. Clocks that agree pay for it too, so it adds
   * only the doubt of the move and of its rounding.
   */
  default List<? extends Fact> forHiddenLag(Fact fact, long byMs) {
    return Objects.requireNonNullElse(movedByUpTo(fact, byMs), List.<Fact>of());
  }

  /** Whether {@link #forHiddenLag} made it, and it cannot be moved again. */
  default boolean isMoved(Fact fact) {
    return false;
  }

  /** The last instant whose window a piece at the given time can change. */
  long lastAffectedMs(long pieceMs);

  /** For how long a {@link PlaceState} can still judge the windows that it is told to forget. */
  default long rememberedMs() {
    return 0;
  }

  /**
   * How far back a Violation can rest on events that no fact names. The squads must be able to read
   * that much again, to name them for a proof or to count them anew.
   */
  default long unnamedMs() {
    return 0;
  }

  /**
   * The earliest piece that the squads must report again after a change of the mission that applies
   * from that time, or {@link Mission#NO_END} for none. They owe those for which a later piece
   * stood in, since the change may take the later one back. The windows after the change wait for
   * them.
   */
  default long owedFromMs(long changeMs) {
    return Mission.NO_END;
  }
}
