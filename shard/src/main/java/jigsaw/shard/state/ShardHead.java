package jigsaw.shard.state;

import java.util.List;
import jigsaw.api.feed.FeedBlock;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.stamp.Stamp;
import jigsaw.schema.shard.StoredDecision;
import jigsaw.schema.shard.StoredOutput;
import jigsaw.shard.ledger.FeedTail;
import jigsaw.wire.report.StreamPosition;

/**
 * The little of a shard's committed state that the Raft loop needs: its time, how far it has taken
 * each stream, and the end of its feed. It follows an ordinary entry by reading its headers,
 * without deciding or decoding anything. For the rare other entries it takes a {@link Copy} from
 * the {@link ShardState}. The Raft loop owns it.
 */
public final class ShardHead implements CommittedFeed {
  /** These parts of a {@link ShardState} at one entry. They share nothing that it changes later. */
  public record Copy(
      Decision.Id latest,
      ShardConfig config,
      long timeMs,
      long fenceMs,
      RangeSet lostTimes,
      ShardAbsences absences,
      StreamHistory streams,
      long feedEnd,
      boolean behindFormer) {}

  private final FeedTail tail = new FeedTail();
  private Copy copy;
  private Decision.Id latest;
  private long timeMs;

  public ShardHead(Copy first) {
    copy = first;
    latest = first.latest;
    timeMs = first.timeMs;
  }

  /** Takes the state after an entry, and the blocks that this added to the feed. */
  public void follow(Copy next, List<FeedBlock> gained) {
    copy = next;
    latest = next.latest;
    timeMs = next.timeMs;
    tail.follow(gained, next.feedEnd);
  }

  /** Takes the state of a snapshot. */
  public void restore(Copy restored) {
    tail.restartAt(restored.feedEnd);
    follow(restored, List.of());
  }

  /** Takes a committed batch, and returns false if that is void. */
  public boolean follow(StoredDecision batch) {
    if (!Decision.Id.of(batch.getFollows()).equals(latest)) {
      return false;
    }
    latest = new Decision.Id(batch.getDraft(), latest.serial() + 1);
    Stamp.COMMITTED.decision(latest.draft(), latest.serial());
    timeMs = batch.getTimeMs();
    for (StoredOutput output : batch.getOutputsList()) {
      if (!output.hasPage()) {
        tail.add(Decision.recordsOf(output), timeMs);
      }
    }
    batch
        .getBatch()
        .getReportsList()
        .forEach(next -> copy.streams.take(Entry.StreamReport.headOf(next)));
    return true;
  }

  public Decision.Id latest() {
    return latest;
  }

  /** Until then the log may be that of an earlier release, whose entries this cannot read. */
  public boolean hasDecisions() {
    return !latest.equals(Decision.Id.NONE);
  }

  @Override
  public boolean isBehindFormer() {
    return copy.behindFormer;
  }

  @Override
  public FeedTail tail() {
    return tail;
  }

  @Override
  public long timeMs() {
    return timeMs;
  }

  @Override
  public int changeNumber() {
    return copy.config.rules().mission().changeNumber();
  }

  public ShardConfig config() {
    return copy.config;
  }

  public long revision() {
    return copy.config.revision();
  }

  /** See {@link ShardView#doubtFromMs}. */
  public long doubtFromMs() {
    return copy.config.inDoubt() ? copy.fenceMs : Mission.NO_END;
  }

  public RangeSet lostTimes() {
    return copy.lostTimes;
  }

  public ShardAbsences absences() {
    return copy.absences;
  }

  public StreamPosition positionOf(Source source) {
    return copy.streams.positionOf(source);
  }

  public boolean includes(Source source, StreamPosition position) {
    return copy.streams.includes(source, position);
  }
}
