package jigsaw.evidence.report;

import static jigsaw.evidence.report.FactsByWindow.ANY_WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;

/**
 * An outbox that gives first what is likeliest to prove a Violation.
 *
 * <ol>
 *   <li>Pieces and {@linkplain Fact#isMinor minor} facts share each report, and each kind leaves
 *       newest window first. A backlog has far fewer pieces, so those are soon through.
 *   <li>Then come near facts and a backlog's repeats, which only Clears are likely to need.
 *   <li>Then come breaches and doubts, and coverage is last.
 * </ol>
 */
final class WindowedOutbox {
  /** A shard takes a report in one step, and one doubt may cost it milliseconds. */
  private static final int MOST_DOUBTS = 32;

  /** All but the facts. */
  final ReportOutbox rest = new ReportOutbox();

  private final WindowRanks windows;
  private final FactsByWindow pieces;
  private final FactsByWindow minor;
  private final ReportOutbox unhurried = new ReportOutbox();

  WindowedOutbox(WindowRanks windows) {
    this.windows = windows;
    pieces = new FactsByWindow(windows);
    minor = new FactsByWindow(windows);
  }

  void add(Fact fact) {
    if (fact instanceof Near) {
      unhurried.fact(fact);
    } else {
      (fact.isMinor() ? minor : pieces).add(fact);
    }
  }

  /** Takes a backlog's sighting of a kind that already counted at its place. */
  void addRepeat(Fact fact) {
    unhurried.fact(fact);
  }

  void addAll(Report report) {
    report.facts().forEach(this::add);
    rest.addAll(report.withFacts(List.of()));
  }

  int size() {
    return pieces.size() + minor.size() + unhurried.size() + rest.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  int pieceCount() {
    return pieces.size();
  }

  int liveMinorCount() {
    return minor.liveCount();
  }

  /** Moves up to so many pieces of any window, and minor facts of the live ones. */
  void movePressingFacts(int mostPieces, int mostMinor, WindowedOutbox to) {
    pieces.drain(ANY_WINDOW, mostPieces, to::add);
    minor.drain(windows.firstLive(), mostMinor, to::add);
  }

  /** Removes up to so many items. Coverage leaves only once nothing else is left. */
  Report take(int mostItems) {
    List<Fact> facts = new ArrayList<>();
    pieces.drain(ANY_WINDOW, mostItems - Math.min(minor.size(), mostItems / 2), facts::add);
    minor.drain(ANY_WINDOW, mostItems - facts.size(), facts::add);
    unhurried.drainFacts(mostItems - facts.size(), facts::add);
    int room = mostItems - facts.size();
    return rest.take(rest.doubtCount() > MOST_DOUBTS ? Math.min(room, MOST_DOUBTS) : room)
        .withFacts(ReportOutbox.sorted(facts));
  }

  /** Gives the facts of these places in the live windows, and keeps them too. */
  void copyLiveFacts(HotPlaces places, Consumer<Fact> taker) {
    pieces.copyLive(places, taker);
    minor.copyLive(places, taker);
  }

  /** Everything held, without removing it. */
  Report peek() {
    List<Fact> facts = new ArrayList<>();
    pieces.copyAllTo(facts);
    minor.copyAllTo(facts);
    facts.addAll(unhurried.peek().facts());
    return rest.peek().withFacts(facts);
  }

  void clear() {
    pieces.drain(ANY_WINDOW, pieces.size(), _ -> {});
    minor.drain(ANY_WINDOW, minor.size(), _ -> {});
    unhurried.drainFacts(_ -> {});
    rest.take(rest.size());
  }
}
