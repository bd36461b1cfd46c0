package jigsaw.robot.importing;

import java.util.List;
import java.util.OptionalLong;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;

/** The tolerance that recorded tracks call for. */
public final class StartingTolerance {
  private static final long SECOND_MS = 1000;

  /** A fix may be missed twice. */
  private static final int SILENT_STEPS = 3;

  /** Fewer round positions than this may be chance. */
  private static final int TELLING_PLACES = 10;

  private static final int COARSEST_E7 = 100_000;
  private static final double METRES_PER_E7 = 0.0112;

  private StartingTolerance() {}

  /**
   * The default, widened for times and positions that are rounded and for fixes that are rare.
   *
   * @param maxGapMs the longest silence that the user accepts, if that was stated
   * @param statedErrorM the greatest error that the files give for any of their fixes, or 0
   */
  public static Tolerance of(Tracks tracks, OptionalLong maxGapMs, double statedErrorM) {
    Tolerance usual = Tolerance.DEFAULT;
    long clockMs = usual.clockMs();
    double fixM = Math.max(usual.fixM(), Math.ceil(statedErrorM));
    long silenceMs = usual.silenceMs();
    for (List<Event> track : tracks.byAgent().values()) {
      List<Event> fixes = track.stream().filter(Event::hasFix).toList();
      silenceMs = Math.max(silenceMs, SILENT_STEPS * Silences.medianStepMs(fixes));
    }
    if (tracks.events().allMatch(event -> event.timeMs() % SECOND_MS == 0)) {
      clockMs = SECOND_MS;
    }
    clockMs = Math.max(clockMs, tracks.roundingMs());
    boolean enough =
        tracks
                .events()
                .filter(Event::hasFix)
                .map(event -> List.of(event.latE7(), event.lonE7()))
                .distinct()
                .limit(TELLING_PLACES)
                .count()
            == TELLING_PLACES;
    for (int unit = 1; enough && unit <= COARSEST_E7; unit *= 10) {
      int unitE7 = unit;
      if (tracks
          .events()
          .allMatch(event -> event.latE7() % unitE7 == 0 && event.lonE7() % unitE7 == 0)) {
        fixM = Math.max(fixM, Math.ceil(unitE7 * METRES_PER_E7));
      }
    }
    long wholeSecondsMs = Math.ceilDiv(silenceMs, SECOND_MS) * SECOND_MS;
    return new Tolerance(
        clockMs, fixM, Math.clamp(maxGapMs.orElse(wholeSecondsMs), 1, Tolerance.MAX_SILENCE_MS));
  }
}
