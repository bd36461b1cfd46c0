package jigsaw.core.rule.occupancy;

import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Folder;
import jigsaw.core.rule.Track;

/** A squad shares no state about cells, so all the work is its agents' tracks'. */
record StayFolder(OccupancyRule rule, FoldSink sink) implements Folder {
  @Override
  public Track newTrack(int agent) {
    return new StayTrack(rule, agent, sink);
  }
}
