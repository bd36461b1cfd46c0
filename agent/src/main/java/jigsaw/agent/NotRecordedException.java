package jigsaw.agent;

import java.util.Optional;
import jigsaw.agent.news.WouldBreak;
import org.jspecify.annotations.Nullable;

/**
 * An event was refused. The action that it describes falls in a span that is recorded as blind,
 * unless it was refused because it {@link #wouldBreak} a rule.
 */
public final class NotRecordedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable WouldBreak wouldBreak;

  NotRecordedException(String message) {
    this(message, null);
  }

  NotRecordedException(String message, @Nullable WouldBreak wouldBreak) {
    super(message);
    this.wouldBreak = wouldBreak;
  }

  /** The rule and the place, if the action was to be done only unless it breaks one. */
  public Optional<WouldBreak> wouldBreak() {
    return Optional.ofNullable(wouldBreak);
  }
}
