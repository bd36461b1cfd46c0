package jigsaw.node.http.feed;

import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;

/** Where the feeds of regions that were once one are the same. */
record SplitFeeds(RegionMap regionMap) {
  /** The cursor, with a place in each feed that has branched off from one of its own. */
  Cursor continuing(Cursor given) {
    Cursor cursor = given.isRegional() ? given : Cursor.startOfRegions(given.clusterId());
    for (RegionMap.Region region : regionMap.regions()) {
      SplitRecord split = region.splitRecord();
      if (split == null || cursor.of(region.name()).isPresent()) {
        continue;
      }
      String from = split.taken().from();
      Cursor old =
          (from.isEmpty() ? given : cursor).of(from).filter(own -> !own.isRegional()).orElse(null);
      if (old != null) {
        // A node may have served the old nodes' later records before it heard of the split.
        Cursor shared =
            old.ofShards(1).with(0, Math.min(old.positions().getFirst(), split.position()));
        cursor = cursor.with(region.name(), split.stayed() ? old : shared);
        cursor = split.stayed() && !from.isEmpty() ? cursor.with(from, shared) : cursor;
      }
    }
    return cursor;
  }

  /** No later record of the region's feed is in another's too. */
  long sharedThrough(String region) {
    return regionMap.splitRecordsOf(region).mapToLong(SplitRecord::position).max().orElse(0);
  }

  /** Whether the record at that position of the slice's feed is now another region's to show. */
  boolean hasLeft(Mission slice, Verdict record, long position) {
    String home =
        record.rule() == Verdict.LIMITS
            ? slice.homeOfAgent(record.place())
            : slice.homeOfPlace(record.rule(), record.place());
    return !home.equals(slice.homes().own())
        && position <= Math.min(sharedThrough(home), sharedThrough(slice.homes().own()));
  }
}
