package jigsaw.evidence.report;

import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.RecentPeak;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.wire.Timings;

/**
 * How this stripe itself is doing. Its peers are told that, and {@link PeerHealth} measures them
 * against it, so that a squad moves only to a replica that is doing better.
 */
final class OwnHealth {
  private final StoredLogs logs;
  private final Reports reports;
  private final RecentPeak syncWaits = new RecentPeak(500);
  private final RecentPeak delays = new RecentPeak(4000);
  private final RecentPeak lags = new RecentPeak(2000);
  private final RecentPeak commitWaits = new RecentPeak(2000);
  private long tickedMs;
  private long delayMs;
  private long lagMs;
  private long syncWaitMs;
  private long commitWaitMs;
  private long peakCommitWaitMs;
  private RangeSet stalledShards = new RangeSet();

  OwnHealth(StoredLogs logs, Reports reports, long nowMs) {
    this.logs = logs;
    this.reports = reports;
    tickedMs = nowMs;
  }

  /** Returns whether it has found something that the peers should hear at once. */
  boolean tick(long nowMs, long presentLagMs) {
    long lateMs = Math.max(0, nowMs - tickedMs - Timings.STRIPE_TICK_MS);
    tickedMs = nowMs;
    long waitMs = logs.syncWaitMs();
    delayMs = delays.add(nowMs, Math.max(lateMs, waitMs));
    lagMs = lags.add(nowMs, presentLagMs);
    long oldestMs = 0;
    for (ReportStream stream : reports.streams()) {
      oldestMs = Math.max(oldestMs, stream.commitWaitMs());
    }
    peakCommitWaitMs = commitWaits.add(nowMs, oldestMs);
    // An acknowledgement may have come while the loop was away, and a sync may have ended.
    commitWaitMs = Math.max(0, oldestMs - lateMs);
    long peakMs = syncWaits.add(nowMs, logs.isFull() ? Integer.MAX_VALUE : waitMs - lateMs);
    RangeSet stalled = reports.stalledShards();
    boolean news =
        peakMs > Math.max(syncWaitMs, Timings.SLOW_SYNC_MS) || !stalled.equals(stalledShards);
    syncWaitMs = peakMs;
    stalledShards = stalled;
    return news;
  }

  /** The longest that its loop or its disk has lately held it up. */
  long delayMs() {
    return delayMs;
  }

  /**
   * What a peer is allowed on top of each limit. Where this stripe is held up too, the cause is
   * likely load, and takeovers would only add to it.
   */
  long allowanceMs() {
    return 2 * Math.max(0, delayMs - Timings.USUAL_DELAY_MS);
  }

  /** The greatest lag that its agents have lately been told. */
  long lagMs() {
    return lagMs;
  }

  boolean isFarBehind() {
    return lagMs > Timings.LEAST_LAG_MS;
  }

  /** The longest recent wait for a sync. A full disk counts as a wait without end. */
  long syncWaitMs() {
    return syncWaitMs;
  }

  /** How long its oldest report has waited for a commit. */
  long commitWaitMs() {
    return commitWaitMs;
  }

  /** The longest that any has lately waited. */
  long peakCommitWaitMs() {
    return peakCommitWaitMs;
  }

  /** The shards that seem not to take its reports. */
  RangeSet stalledShards() {
    return stalledShards;
  }

  /** Those of which it hears nothing at all. */
  RangeSet silentShards() {
    RangeSet silent = new RangeSet();
    for (int shard = 0; shard < reports.streams().size(); shard++) {
      if (reports.streams().get(shard).isCutOff()) {
        silent.add(shard, shard);
      }
    }
    return silent;
  }
}
