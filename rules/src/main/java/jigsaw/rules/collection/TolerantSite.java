package jigsaw.rules.collection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * A site is too close when enough kinds may have been collected within the lookback. One piece may
 * be later than its stamp and another earlier, so the stamps may lie two clock errors further
 * apart.
 */
final class TolerantSite extends TolerantState<SiteState> {
  private final int kindCount;
  private final int breaksAt;
  private final long lookbackMs;

  TolerantSite(KindSummary summary, Bound bound) {
    super(summary.rule(), new SiteState(summary, bound), new SiteState(summary, bound));
    long clockMs = mission.tolerance().clockMs();
    kindCount = summary.kinds().size();
    breaksAt = (int) bound.breaksAt();
    lookbackMs = summary.rule().withinMs() + 2 * clockMs;
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    long toMs = mission.startOf(toWindow);
    long[] countsFromMs = new long[kindCount];
    long[] lapsesMs = new long[kindCount];
    for (long atMs = mission.startOf(fromWindow) - 1; atMs < toMs; ) {
      for (int kind = 0, absent = 0; kind < kindCount; kind++) {
        Sighting latest = latest(kind, atMs, unplaced);
        lapsesMs[kind] = latest == null ? Long.MIN_VALUE : latest.timeMs() + lookbackMs;
        countsFromMs[kind] = lapsesMs[kind] >= atMs ? atMs : nextMs(kind, atMs, unplaced);
        if (countsFromMs[kind] >= toMs && ++absent > kindCount - breaksAt) {
          return;
        }
      }
      Arrays.sort(countsFromMs);
      if (countsFromMs[breaksAt - 1] > atMs) {
        atMs = countsFromMs[breaksAt - 1];
        continue;
      }
      Arrays.sort(lapsesMs);
      long throughMs = lapsesMs[kindCount - breaksAt];
      for (Missing piece : piecesAt(atMs, unplaced)) {
        // Where not all kinds are needed, the close call can outlast some of its pieces.
        long lastMs = Math.min(throughMs, piece.sinceMs() + lookbackMs);
        name(lapsing(List.of(piece), lastMs), atMs, lastMs, fromWindow, toWindow, found);
      }
      // Only a sighting that is later than these can add a window.
      atMs =
          Math.max(nextSightingMs(atMs, unplaced), mission.endOf(mission.windowOf(throughMs)) - 1);
    }
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    return IntStream.range(0, kindCount)
            .filter(
                kind ->
                    nextMs(kind, fromMs - lookbackMs - 2, unplaced) < toMs
                        || logged.isCarried(kind, suspects))
            .count()
        >= breaksAt;
  }

  private long nextSightingMs(long afterMs, List<UnplacedPiece> unplaced) {
    return IntStream.range(0, kindCount)
        .mapToLong(kind -> nextMs(kind, afterMs, unplaced))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private long nextMs(int kind, long afterMs, List<UnplacedPiece> unplaced) {
    long nextMs = Math.min(logged.nextMs(kind, afterMs), near.nextMs(kind, afterMs));
    for (UnplacedPiece one : unplaced) {
      if (one.weight().kind() == kind && one.throughMs() > afterMs) {
        nextMs = Math.min(nextMs, Math.max(one.fromMs(), afterMs + 1));
      }
    }
    return nextMs;
  }

  private List<Missing> piecesAt(long timeMs, List<UnplacedPiece> unplaced) {
    List<Missing> pieces = new ArrayList<>();
    for (int kind = 0; kind < kindCount; kind++) {
      Sighting seen = latest(kind, timeMs, unplaced);
      if (seen != null && seen.timeMs() + lookbackMs >= timeMs) {
        pieces.add(piece(seen.agent(), seen.seq(), seen.seq(), seen.timeMs()));
      }
    }
    return pieces;
  }

  private @Nullable Sighting latest(int kind, long timeMs, List<UnplacedPiece> unplaced) {
    Sighting latest = later(logged.latest(kind, timeMs), near.latest(kind, timeMs));
    for (UnplacedPiece one : unplaced) {
      if (one.weight().kind() == kind && one.fromMs() <= timeMs) {
        latest =
            later(latest, new Sighting(Math.min(timeMs, one.throughMs()), one.agent(), one.seq()));
      }
    }
    return latest;
  }

  private static @Nullable Sighting later(@Nullable Sighting one, @Nullable Sighting other) {
    return one == null || (other != null && other.timeMs() > one.timeMs()) ? other : one;
  }
}
