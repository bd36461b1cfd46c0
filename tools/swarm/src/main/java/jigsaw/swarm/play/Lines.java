package jigsaw.swarm.play;

import jigsaw.core.rule.Urgency;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/** A trace as a player reads it. No call blocks. */
interface Lines {
  /** The next line, or null if it is not ready or the trace has {@link #ended}. */
  @Nullable TraceLine peek();

  /** How urgent the agent may find that line's event. */
  default Urgency foreseen() {
    return Urgency.NOW;
  }

  void advance();

  boolean ended();

  /** Generates each line as it is needed, which costs less than fetching it from another core. */
  static Lines generatedBy(TraceSource generator) {
    return new Lines() {
      private @Nullable TraceLine next = generator.next();

      @Override
      public @Nullable TraceLine peek() {
        return next;
      }

      @Override
      public void advance() {
        next = generator.next();
      }

      @Override
      public boolean ended() {
        return next == null;
      }
    };
  }
}
