package jigsaw.rules.budget;

import java.util.List;
import java.util.function.LongUnaryOperator;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Shortfall;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.EventRange;
import jigsaw.rules.shared.shortfall.DemandedTimes;
import org.jspecify.annotations.Nullable;

/**
 * A zone whose total must reach a number. For such a rule the filter lets through only what is
 * certain wherever the fix was, and the other pieces come as near facts. So the logged totals are
 * the least that was done there, and both together the most.
 */
final class ShortZone extends TolerantZone implements Shortfall {
  private final int zone;
  private final long least;
  private final long withinSeconds;

  ShortZone(Rule rule, int zone) {
    super(rule, zone);
    this.zone = zone;
    least = rule.bound(zone).breaksAt();
    withinSeconds = rule.withinMs() / 1000;
  }

  @Override
  public Shortfall shortfall() {
    return this;
  }

  /** An agent whose actions are unheard could have done any amount. */
  @Override
  public RangeSet shortWindows(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, List<Suspect> suspects) {
    return suspects.isEmpty()
        ? windowsBelow(fromWindow, toWindow, unplaced, to -> sum(to - withinSeconds, to, unplaced))
        : new RangeSet();
  }

  @Override
  public boolean counts(int agent, long sinceMs) {
    return true;
  }

  @Override
  public List<EventRange> eventsOf(long fromWindow, long toWindow) {
    return List.of();
  }

  @Override
  public RangeSet promisedWindows(long fromWindow, long toWindow) {
    return windowsBelow(fromWindow, toWindow, List.of(), this::certainBefore);
  }

  /** What lies in the lookback that ends at that second, however the clocks were off. */
  private long certainBefore(long to) {
    long from = to - withinSeconds;
    if (!Inset.mattersUnder(mission.tolerance())) {
      long errorSeconds = mission.tolerance().clockSeconds();
      return withinSeconds <= 2 * errorSeconds
          ? 0
          : logged.sum(from + errorSeconds, to - errorSeconds);
    }
    long mayBeEarlier = logged.sum(from, from + 1) - insets.sum(from, Inset::afterStart);
    long mayBeLater = logged.sum(to - 1, to) - insets.sum(to - 1, Inset::beforeEnd);
    return Math.max(0, logged.sum(from, to) - mayBeEarlier) - mayBeLater;
  }

  /** The windows with a demanded lookback for whose end the total is too small. */
  private RangeSet windowsBelow(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, LongUnaryOperator totalBefore) {
    long fromMs = mission.startOf(fromWindow);
    long toMs = mission.startOf(toWindow);
    RangeSet demanded =
        DemandedTimes.lastSecondsOfLookbacks(
                DemandedTimes.of(rule, zone, fromMs - rule.withinMs(), toMs), rule.withinMs())
            .within(fromMs, toMs - 1);
    RangeSet below = new RangeSet();
    for (long atMs = demanded.nextPresent(0); atMs < toMs; ) {
      long to = atMs / 1000 + 1;
      long sameTo = unplaced.isEmpty() ? nextChange(to) : to + 1;
      long untilMs = Math.min(demanded.nextAbsent(atMs), 1000 * (Math.min(sameTo, toMs) - 1));
      if (totalBefore.applyAsLong(to) < least) {
        below.add(mission.windowOf(atMs), mission.windowOf(untilMs - 1));
      }
      atMs = demanded.nextPresent(untilMs);
    }
    return DemandedTimes.windowsOf(demanded, mission).sharedWith(below);
  }

  /** A later second, before which no piece comes near either end of the lookback. */
  private long nextChange(long to) {
    long margin = mission.tolerance().clockSeconds() + 2;
    long entering = nextSecond(to - margin, List.of());
    long leaving = nextSecond(to - withinSeconds - margin, List.of());
    return leaving == Long.MAX_VALUE
        ? leaving
        : Math.max(to + 1, Math.min(entering, leaving + withinSeconds - margin));
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    RangeSet unmet = promisedWindows(fromWindow, toWindow);
    for (long window = unmet.nextPresent(0); window < toWindow; ) {
      long from = mission.startOf(window) / 1000 + 1 - withinSeconds;
      long to = mission.endOf(window) / 1000;
      name(
          piecesIn(from, to, unplaced),
          mission.startOf(window),
          mission.startOf(window),
          window,
          window + 1,
          found);
      // Nothing can be named before the next piece.
      long next = nextSecond(from - 1, unplaced);
      long skipTo =
          !unplaced.isEmpty()
              ? 0
              : next == Long.MAX_VALUE ? toWindow : mission.windowOf(1000 * next);
      window = unmet.nextPresent(Math.max(window + 1, skipTo));
    }
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return !promisedWindows(mission.windowOf(fromMs), mission.windowOf(toMs)).isEmpty();
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    return atRisk(fromMs, toMs, suspects);
  }

  @Override
  public @Nullable Finding judge(long window) {
    return null;
  }

  @Override
  public Run judgeFrom(long window, long end) {
    return new Run(null, end);
  }

  @Override
  public Outlook outlook() {
    return Outlook.NONE;
  }

  @Override
  public Usage usage(long nowMs) {
    return new Usage(logged.usedBy(nowMs / 1000), least, false);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    return null;
  }
}
