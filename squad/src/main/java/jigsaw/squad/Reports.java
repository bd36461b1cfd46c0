package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.wire.Placement;

/** Routes what the folds find to the shards' streams, and decides what may not wait for a batch. */
final class Reports implements FoldSink {
  /** What may wait for all shards together, at about 150 bytes each. */
  static final int MAX_WAITING_ITEMS = 200_000;

  private final List<ReportStream> streams = new ArrayList<>();
  private final List<HotPlaces> hotByShard = new ArrayList<>();
  private final Coalesced sendUrgent;
  private Placement placement;
  private HotPlaces hot = HotPlaces.NONE;
  private boolean urgent;

  Reports(StripeContext stripe, Placement placement) {
    this.placement = placement;
    this.sendUrgent = new Coalesced(stripe.loop(), () -> streams.forEach(ReportStream::send));
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      streams.add(
          new ReportStream(
              stripe,
              shard,
              placement.shardMembers().get(shard),
              MAX_WAITING_ITEMS / placement.shardCount()));
      hotByShard.add(HotPlaces.NONE);
    }
  }

  void apply(Placement next) {
    placement = next;
    for (int shard = 0; shard < streams.size(); shard++) {
      streams.get(shard).setMembers(next.shardMembers().get(shard));
    }
  }

  /** Goes back to what a checkpoint had saved. */
  void restart(List<ReportStream.Saved> byShard) {
    for (int shard = 0; shard < streams.size(); shard++) {
      streams
          .get(shard)
          .restart(shard < byShard.size() ? byShard.get(shard) : ReportStream.Saved.NOTHING);
    }
  }

  /** By shard. */
  List<ReportStream> streams() {
    return streams;
  }

  /** Says whether what is being folded came in an urgent batch. */
  void setUrgent(boolean isUrgent) {
    urgent = isUrgent;
  }

  HotPlaces hotPlaces() {
    return hot;
  }

  /** Returns whether they differ from the shard's last. */
  boolean setHotPlaces(int shard, HotPlaces places) {
    if (hotByShard.set(shard, places).equals(places)) {
      return false;
    }
    hot = hotByShard.stream().reduce(HotPlaces.NONE, HotPlaces::union);
    return true;
  }

  @Override
  public void fact(Fact fact) {
    ReportStream stream = streams.get(placement.shardOf(fact.rule(), fact.place()));
    if (urgent || hot.contains(fact.rule(), fact.place())) {
      stream.urgent.fact(fact);
      sendUrgent.request();
    } else {
      stream.lazy.fact(fact);
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    streams.forEach(stream -> stream.lazy.doubt(doubt));
  }

  @Override
  public void breach(Breach breach) {
    streams.forEach(stream -> stream.urgent.breach(breach));
    sendUrgent.request();
  }

  @Override
  public void coverage(Coverage coverage) {
    streams.forEach(stream -> stream.lazy.coverage(coverage));
  }
}
