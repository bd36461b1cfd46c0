package jigsaw.core.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads back stored events. Only events that have been folded are asked for or used. */
public interface EventSource {
  /**
   * Some events from {@code fromSeq} on, none after {@code throughSeq}.
   *
   * @return null if {@code fromSeq} cannot be read now
   */
  @Nullable EventBatch read(int agent, long fromSeq, long throughSeq);

  /** At least the agent's stored events with times in {@code [fromMs, toMs)}, each once. */
  void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches);

  /**
   * Whether {@link #read} would answer at once. A caller that can should otherwise stop and try
   * again later, by when the events have been fetched.
   */
  default boolean isAtHand(int agent, long fromSeq, long throughSeq) {
    return true;
  }

  /** The same for {@link #scan}. */
  default boolean isAtHandDuring(int agent, long fromMs, long toMs) {
    return true;
  }

  /** As {@link #read}, but null too if that would have to wait. */
  default @Nullable EventBatch readAtHand(int agent, long fromSeq, long throughSeq) {
    return isAtHand(agent, fromSeq, throughSeq) ? read(agent, fromSeq, throughSeq) : null;
  }

  /** Whether each of these events is stored or has expired, and none awaits its repair. */
  default boolean holds(int agent, RangeSet numbers) {
    return true;
  }

  /** Where the agent's log begins, or null if none of it has expired. */
  default @Nullable LogBase base(int agent) {
    return null;
  }

  default RangeSet expiredEvents(int agent) {
    return LogBase.expiredUnder(base(agent));
  }
}
