package jigsaw.decide.gaps;

import java.util.List;
import java.util.function.Function;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first and the last instant that some blinds of a bundle leave in doubt at one place.
 */
public final class BundleExtent {
  private BundleExtent() {}

  /**
   * One gap from the first to the last, or null if there is none. It works inwards from both ends,
   * so the blinds in between cost next to nothing.
   *
   * @param here what is left of one blind at the place, or null
   */
  public static @Nullable Gap of(
      List<BundledBlind> blinds, Mission mission, Function<BundledBlind, @Nullable Gap> here) {
    Gap all = null;
    int next = 0;
    while (all == null && next < blinds.size()) {
      all = here.apply(blinds.get(next++));
    }
    for (int i = blinds.size() - 1; all != null && i >= next; i--) {
      Gap one = standsFor(all, blinds.get(i).doubt(), mission) ? null : here.apply(blinds.get(i));
      if (one != null) {
        Gap both = all.joined(one);
        all = both.during(RangeSet.of(both.times().first(0), both.times().max()));
      }
    }
    return all;
  }

  private static boolean standsFor(Gap all, Doubt blind, Mission mission) {
    return all.firstSeq() <= blind.seq()
        && blind.seq() <= all.lastSeq()
        && all.times().containsAll(blind.fromMs(), blind.throughMs())
        && mission.startOf(all.firstWindow()) <= blind.fromMs();
  }
}
