package jigsaw.core.rule;

import java.util.stream.IntStream;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.FoldSink;
import org.jspecify.annotations.Nullable;

/** How soon a place may be broken, so that its pieces can be hurried. It changes no verdict. */
public interface Outlook {
  /** For a place whose pieces are urgent whenever they matter, so that a hint would add nothing. */
  Outlook NONE = _ -> false;

  /** Whether the next few pieces could break the rule. */
  boolean nearLimit(long nowMs);

  /**
   * What must be hurried for a breach to be seen at once. Besides the three constants it may be any
   * number between them, which only the rule's own {@link BatchLeeway#meet} reads. The greater
   * number asks for more, and an agent in several places gets the greatest.
   *
   * @param atMs the instant nearest to the present in a window that may yet be broken
   */
  default long demand(long nowMs, long atMs) {
    return nearLimit(nowMs) ? Demands.EVERY_PIECE : Demands.NO_DEMAND;
  }

  /**
   * The request that would prove a breach in the second that ends then, if a few more pieces like
   * the latest large ones would make one. Otherwise null.
   */
  default @Nullable EventRequest anticipate(long toMs) {
    return null;
  }

  /** How many agents are in the place, if one more would break the rule, or else 0. */
  default int occupantsIfFull() {
    return 0;
  }

  /** For how long agents and squads may keep a piece back while the place is not hot. */
  default long longestHeldMs() {
    return FoldSink.LONGEST_DEFERRAL_MS;
  }

  /**
   * The squads whose traffic would all become urgent if the place were hot, where that is known.
   */
  default IntStream activeSquads(long nowMs) {
    return IntStream.empty();
  }
}
