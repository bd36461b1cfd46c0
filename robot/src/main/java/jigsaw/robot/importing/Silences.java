package jigsaw.robot.importing;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;

/** A hole in a track is a parked agent or a lost feed, and only the user knows which. */
public final class Silences {
  /** A silence is unusual beyond this many of its track's median steps, and beyond a minute. */
  private static final int USUAL_STEPS = 10;

  private static final long MINUTE_MS = 60_000;

  private Silences() {}

  /** Stops with a question if a track has an unusual silence, also after its last event. */
  public static void askAboutUnusual(Tracks tracks) {
    long endMs = tracks.lastMs();
    tracks.byAgent().forEach((agent, track) -> askAboutUnusual(agent, track, endMs));
  }

  /** The usual time from one event to the next, or 0 if there is only one. */
  static long medianStepMs(List<Event> track) {
    long[] stepsMs = stepsMs(track).sorted().toArray();
    return stepsMs.length == 0 ? 0 : stepsMs[(stepsMs.length - 1) / 2];
  }

  private static LongStream stepsMs(List<Event> track) {
    return IntStream.range(1, track.size())
        .mapToLong(i -> track.get(i).timeMs() - track.get(i - 1).timeMs());
  }

  private static void askAboutUnusual(String agent, List<Event> track, long endMs) {
    long usualMs = Math.max(MINUTE_MS, USUAL_STEPS * medianStepMs(track));
    long longestMs = stepsMs(track).reduce(endMs - track.getLast().timeMs(), Math::max);
    if (longestMs > usualMs) {
      throw new InputException(
          "import",
          0,
          ("agent '%s' is silent for %s. Did it stay where it was last heard? If agents did, add"
                  + " --max-gap none, and the tracks are judged exactly as recorded. If that is unknown, add --max-gap %s, and longer silences"
                  + " count as blind")
              .formatted(agent, inWholeMinutes(longestMs), inWholeMinutes(usualMs)));
    }
  }

  private static String inWholeMinutes(long lengthMs) {
    return Durations.format(lengthMs / MINUTE_MS * MINUTE_MS);
  }
}
