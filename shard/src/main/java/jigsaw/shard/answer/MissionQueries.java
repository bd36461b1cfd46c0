package jigsaw.shard.answer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.wire.Cursor;

/**
 * The mission's verdicts, as any node offers them. Any thread may call it. Futures complete on the
 * service's own loop, so what is chained to them must not block. An abandoned feed or scan holds
 * nothing and needs no closing.
 */
public interface MissionQueries {
  /** The cursor before the first record. */
  Cursor start();

  /** The cursor after every record shown so far. Fails with {@link UnavailableException}. */
  CompletableFuture<Cursor> now();

  /**
   * The records after the cursor.
   *
   * @throws IllegalArgumentException if the cursor is from another cluster
   */
  Feed feed(Cursor after);

  /**
   * The present verdict of every chosen window that has begun, as maximal runs, ordered by shard,
   * rule, place and time. Of another region's place it has only the Violations proved here. Nothing
   * in it is older than what any node showed before this call.
   */
  VerdictScan verdicts(Selection selection);

  /**
   * Runs of windows, ordered by name and time. RULE and MISSION roll up the selection's verdicts;
   * SQUAD, REGION and AGENT roll up their agents' limits and use only the selection's times.
   */
  CompletableFuture<List<Rollup>> rollups(Rollup.Level level, Selection selection, Focus focus);

  default CompletableFuture<List<Rollup>> rollups(Rollup.Level level, Selection selection) {
    return rollups(level, selection, Focus.ALL);
  }

  CompletableFuture<MissionStatus> status(Focus focus);

  default CompletableFuture<MissionStatus> status() {
    return status(Focus.ALL);
  }

  /** The status with no counts by rule. The cost does not grow with the mission's age. */
  CompletableFuture<MissionStatus> present(Focus focus);

  /** The status's blockers alone. The cost does not grow with the mission's age. */
  CompletableFuture<AwaitedAgents> awaited(Focus focus);

  default CompletableFuture<AwaitedAgents> awaited() {
    return awaited(Focus.ALL);
  }

  /** Each shard's health, with the length of its feed. */
  CompletableFuture<List<MissionStatus.Shard>> shards();

  /** From the shards that answer. */
  CompletableFuture<Situation> situation();

  /** The same for a caller that needs only its warnings, so it may lack the agents. */
  default CompletableFuture<Situation> warnings() {
    return situation();
  }

  /** By rule and place, the facts a second that the shard has lately had. A list may end early. */
  default CompletableFuture<List<List<Double>>> loads(int shard) {
    return CompletableFuture.failedFuture(new UnavailableException(shard));
  }

  /** Empty while a shard does not answer, or may be of a release that cannot. */
  default CompletableFuture<Optional<MatchedRules>> matchedRules() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** The situation of one agent alone. */
  CompletableFuture<Situation> situationOf(int agent);

  /**
   * Every agent as one shard knows it, which is enough for those that its verdicts name. Fails with
   * {@link UnavailableException}.
   */
  CompletableFuture<Situation> situationAt(int shard);

  /**
   * The start of the first window that the agent had not sealed at that time, or the time itself if
   * it owed no marker then. Fails with {@link UnavailableException}.
   */
  CompletableFuture<Long> unsealedFromMsAt(int agent, long timeMs);
}
