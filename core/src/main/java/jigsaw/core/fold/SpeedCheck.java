package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import org.jspecify.annotations.Nullable;

/**
 * Checks a fix against every earlier fix of its agent. It keeps only those that still constrain:
 * one that a later fix was reached from at legal speed, with no use of the position error, allows
 * everything that the later one allows.
 */
final class SpeedCheck {
  /** Only an agent whose noise outruns its top speed needs more; it loses the least telling. */
  private static final int MOST_FIXES = 128;

  private final double speedMpms;
  private final double errorM;
  private final List<Event> fixes = new ArrayList<>(2);

  SpeedCheck(AgentSpec agent, double errorM) {
    this.speedMpms = agent.maxSpeedMps() / 1000;
    this.errorM = errorM;
    Fix start = agent.start();
    if (start != null) {
      fixes.add(Event.position(start.timeMs(), start.latE7(), start.lonE7()));
    }
  }

  List<Event> fixes() {
    return fixes;
  }

  /** An earlier fix that is too far from this one, or null. With {@code keep}, it joins them. */
  @Nullable Event check(Event fix, boolean keep) {
    Event tooFar = null;
    int weakest = -1;
    double weakestExcessM = Double.MAX_VALUE;
    int kept = 0;
    for (int i = 0; i < fixes.size(); i++) {
      Event earlier = fixes.get(i);
      double excessM =
          Geo.distanceM(earlier.latE7(), earlier.lonE7(), fix.latE7(), fix.lonE7())
              - speedMpms * (double) Math.abs(fix.timeMs() - earlier.timeMs());
      if (excessM > errorM) {
        tooFar = earlier;
      }
      if (!keep || excessM > 0) {
        if (excessM < weakestExcessM) {
          weakest = kept;
          weakestExcessM = excessM;
        }
        fixes.set(kept++, earlier);
      }
    }
    if (keep) {
      while (fixes.size() > kept) {
        fixes.removeLast();
      }
      if (kept == MOST_FIXES) {
        fixes.remove(weakest);
      }
      fixes.add(fix);
    }
    return tooFar;
  }

  void write(ByteWriter out) {
    out.list(fixes, StoredEvents::write);
  }

  void restore(ByteReader in) {
    fixes.clear();
    fixes.addAll(in.list(StoredEvents::read));
  }
}
