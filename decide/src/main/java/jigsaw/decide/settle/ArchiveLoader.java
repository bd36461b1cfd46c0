package jigsaw.decide.settle;

import java.util.Optional;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.rule.Rule;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.gaps.LostSpans;
import org.jspecify.annotations.Nullable;

/** Brings one place's archived windows back for a decision, and says which are at hand. */
final class ArchiveLoader {
  /** One archive read is about this many windows, or a lookback if that is longer. */
  private static final int WINDOWS = 128;

  private final long judgedWindows;
  private final BreachFinder breaches;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final ArchivedPages past;
  private final Pager pager;

  /** Set during the one decision that follows an archive read. */
  private ArchivedPages.@Nullable Results readBack;

  ArchiveLoader(
      Rule rule,
      BreachFinder breaches,
      LostSpans lost,
      DoubtedWindows doubted,
      ArchivedPages past,
      Pager pager) {
    this.judgedWindows = Math.max(WINDOWS, rule.spec().withinMs() / rule.mission().windowMs());
    this.breaches = breaches;
    this.lost = lost;
    this.doubted = doubted;
    this.past = past;
    this.pager = pager;
  }

  /**
   * Asks for the first windows before {@code limit} that must be judged again, and if there are
   * none for the results from {@code wanted} on.
   */
  void ask(long limit, long wanted) {
    long from = breaches.nextUnjudged(0);
    long to = Math.min(limit, breaches.residentFrom());
    if (from < to) {
      RangeSet judged = breaches.takeUnjudged(from, Math.min(from + judgedWindows, to));
      past.ask(new ArchivedPages.Slice(from, judged.max() + 1, judged));
    } else if (wanted < pager.savedTo()) {
      past.ask(new ArchivedPages.Slice(wanted, wanted + WINDOWS, new RangeSet()));
    }
  }

  /** The first of these windows are to be decided, and any that gaps may block need their facts. */
  void wantFacts(RangeSet windows) {
    if (windows.nextPresent(0) < breaches.residentFrom()) {
      long from = windows.first(0);
      RangeSet first =
          windows.within(from, Math.min(from + judgedWindows, breaches.residentFrom()) - 1);
      if (!first.sharedWith(doubted.suspect()).isEmpty()) {
        breaches.judgeAgain(first);
      }
    }
  }

  boolean isWaiting() {
    return past.asked() != null;
  }

  @Nullable ArchiveRead readBack() {
    return past.archiveRead(breaches.abandoned());
  }

  void accept(ArchiveRead.Part part, LaterOrders laterOrders) {
    past.accept(
        part,
        fact -> Optional.ofNullable(fact.standing(laterOrders)).ifPresent(breaches::archiveRead));
  }

  /** Returns the answer that has come, if one has. */
  ArchivedPages.@Nullable Results beginDecision() {
    readBack = past.takeAnswer();
    lost.setReadBack(readBack == null ? null : readBack.lost());
    doubted.setReadBack(readBack);
    return readBack;
  }

  /** Returns whether it had an answer. */
  boolean endDecision() {
    boolean had = readBack != null;
    readBack = null;
    lost.setReadBack(null);
    doubted.setReadBack(null);
    return had;
  }

  /** The first window from the given one on whose earlier results are not at hand. */
  long atHandTo(long window) {
    if (window >= pager.savedTo()) {
      return Long.MAX_VALUE;
    }
    RangeSet absent = past.windowsWithResults();
    if (readBack != null) {
      absent.remove(readBack.slice().from(), readBack.slice().to() - 1);
    }
    return absent.nextPresent(window);
  }

  /** The same, or that of an abandoned window for which the ledger must be asked. */
  long answeredTo(long window) {
    boolean asked =
        readBack != null && readBack.slice().from() <= window && window < readBack.slice().to();
    long unaskedFrom = readBack != null && asked ? readBack.slice().to() : window;
    return Math.min(atHandTo(window), breaches.abandoned().nextPresent(unaskedFrom));
  }

  /** The first window from the given one on that must be read back before it can be settled. */
  long readyTo(long window) {
    if (window >= breaches.residentFrom()) {
      return Long.MAX_VALUE;
    }
    ArchivedPages.Slice asked = past.asked();
    long unjudged = breaches.nextUnjudged(window);
    return Math.min(
        Math.min(atHandTo(window), unjudged < breaches.residentFrom() ? unjudged : Long.MAX_VALUE),
        asked == null ? Long.MAX_VALUE : asked.judged().nextPresent(window));
  }

  /** For a window that is at hand. */
  boolean isBroken(long window) {
    return breaches.isBroken(window) || (readBack != null && readBack.broken().contains(window));
  }

  /** The Clears among settled windows that are at hand. */
  RangeSet clearAmong(RangeSet windows) {
    RangeSet clear =
        breaches
            .withoutBroken(windows)
            .minus(breaches.reserved())
            .minus(lost.blocked())
            .minus(doubted.held());
    return readBack == null ? clear : clear.minus(readBack.broken());
  }
}
