package jigsaw.core.rule.occupancy;

import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Track;

/** A squad shares no state about cells, so all the work is its agents' tracks'. */
record StayReducer(OccupancyRule rule, FoldSink sink) implements Reducer {
  @Override
  public Track newTrack(int agent) {
    return new StayTrack(rule, agent, sink);
  }
}
