package jigsaw.summary.doubts;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * The anchors of an agent's earlier windows that still narrow its reach. A later fix may lie ahead
 * of top speed by the position error, and so reach places that they do not. Had the agent been
 * jammed, those places would be Clear by now, so its doubts must leave them Clear too.
 */
final class EarlierAnchors {
  /** Only an agent whose noise outruns its top speed has more. Dropping one widens a doubt. */
  private static final int MOST = 64;

  private final Mission mission;
  private final int agent;
  private final List<Fix> anchors = new ArrayList<>(1);

  EarlierAnchors(Mission mission, int agent) {
    this.mission = mission;
    this.agent = agent;
  }

  void add(@Nullable Fix anchor) {
    List<Fix> kept = narrowing(anchor);
    anchors.clear();
    anchors.addAll(kept.size() < MOST ? kept : kept.subList(1, kept.size()));
    if (anchor != null) {
      anchors.add(anchor);
    }
  }

  /** Those whose reach does not hold all of that anchor's. None if it breaks the agent's limits. */
  List<Fix> narrowing(@Nullable Fix later) {
    List<Fix> narrowing = new ArrayList<>(0);
    for (int i = 0; later != null && i < anchors.size(); i++) {
      Fix earlier = anchors.get(i);
      double speedMps = mission.rosterHistory(agent).loosestSince(earlier.timeMs()).maxSpeedMps();
      double aheadM =
          Geo.distanceM(earlier.latE7(), earlier.lonE7(), later.latE7(), later.lonE7())
              - speedMps * (double) (later.timeMs() - earlier.timeMs()) / 1000;
      if (aheadM > mission.positionErrorM() || later.timeMs() < earlier.timeMs()) {
        return List.of();
      }
      if (aheadM > 0) {
        narrowing.add(earlier);
      }
    }
    return narrowing;
  }

  void write(ByteWriter out) {
    out.list(anchors, Fix::writeFields);
  }

  void restore(ByteReader in) {
    anchors.addAll(in.list(Fix::readFields));
  }
}
