package jigsaw.agent;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.ReportedActions;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ReportedActions} that the agent's markers sign up to date with its sources.
 *
 * <p>An action for which the agent records {@code blind} is listed too. The log then states that
 * doubt once, where a later {@code recovered} can lift it. For the same reason nothing changes
 * while there is no source at all: the log is then blind for everything.
 */
final class ReportedTimes {
  private final SpooledLog log;
  private final Staging staging;

  // Every event asks, and nearly always with the same answer.
  private @Nullable Concerns lastReported;
  private @Nullable Concerns lastDoubted;

  ReportedTimes(SpooledLog log) {
    this.log = log;
    staging = log.staging();
  }

  /**
   * From that time on, the sources report some actions and the agent records doubt for others.
   *
   * @param reported null if there is no source
   */
  void note(long fromMs, @Nullable Concerns reported, @Nullable Concerns doubted) {
    if (reported == null
        || (reported.equals(lastReported) && Objects.equals(doubted, lastDoubted))) {
      return;
    }
    lastReported = reported;
    lastDoubted = doubted;
    ReportedActions before = staging.reported();
    Set<String> words = wordsOf(reported, doubted);
    long endsMs = Math.max(fromMs, log.floorMs());
    ReportedActions after =
        before == null
            ? ReportedActions.NONE.changedTo(words, 0, 0)
            : before.changedTo(words, endsMs, Math.max(endsMs, staging.reportedThroughMs()));
    staging.setReported(after, staging.reportedThroughMs());
  }

  /** The same just before a source says that it reports more, which counts only from then. */
  void noteUntil(
      long fromMs, long untilMs, @Nullable Concerns reported, @Nullable Concerns doubted) {
    note(Math.min(fromMs, untilMs), reported, doubted);
    ReportedActions listed = staging.reported();
    if (reported != null && listed != null && untilMs > staging.reportedThroughMs()) {
      staging.setReported(listed, untilMs);
    }
  }

  private static Set<String> wordsOf(Concerns reported, @Nullable Concerns doubted) {
    if (reported.isAll() || (doubted != null && doubted.isAll())) {
      return Set.of(ReportedActions.ANY);
    }
    Set<String> words = new TreeSet<>(reported.words());
    words.addAll(doubted == null ? Set.of() : doubted.words());
    words.remove(Concerns.POSITION.label());
    return words;
  }
}
