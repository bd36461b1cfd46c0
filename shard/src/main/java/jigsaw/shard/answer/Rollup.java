package jigsaw.shard.answer;

import java.util.List;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * The verdict of many places over a run of windows: Violation if any is, Clear if every one is, and
 * otherwise Unknown. A contradicted Clear or an unavailable verdict keeps it from being Clear.
 *
 * @param name of the rule, mission, squad, region or agent
 * @param missing what the run's last window lacks
 * @param contradicted it includes a contradicted Clear, or may itself have been Clear before
 * @param unavailable it includes verdicts of a shard that is away or has stopped deciding
 * @param awaits for an Unknown whose last window no agent blocks
 */
public record Rollup(
    Level level,
    String name,
    long fromMs,
    long toMs,
    Answer answer,
    Evidence evidence,
    List<EventRange> events,
    List<Missing> missing,
    boolean atRisk,
    boolean contradicted,
    boolean unavailable,
    @Nullable Awaited awaits) {
  /** What is rolled up. */
  public enum Level {
    RULE,
    MISSION,
    SQUAD,
    REGION,
    AGENT
  }
}
