package jigsaw.core.rule.occupancy;

import java.util.Arrays;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Folder;
import jigsaw.core.rule.Track;
import org.jspecify.annotations.Nullable;

/** A squad shares no state about cells, so all the work is its agents' tracks'. */
record StayFolder(OccupancyRule rule, FoldSink sink) implements Folder {
  @Override
  public Track newTrack(int agent) {
    return new StayTrack(rule, agent, sink);
  }

  @Override
  public boolean isNews(EventBatch batch, @Nullable Event before) {
    if (before == null) {
      return true;
    }
    int[] cells = rule.places().holding(before);
    return batch.events().stream()
        .anyMatch(event -> !Arrays.equals(cells, rule.places().holding(event)));
  }
}
