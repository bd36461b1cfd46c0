package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.Missing;
import jigsaw.rules.shared.presence.CellState.Visit;

/**
 * A cell is too close to its limit whenever more agents could have been inside than it may hold.
 * Under a tolerance the near facts cover the logged ones. Without one, they are only the stays that
 * late fixes may have begun.
 */
final class TolerantCell extends TolerantState<CellState> {
  private final long atMost;

  TolerantCell(Rule rule, int cell) {
    super(rule, new CellState(rule, cell, false), new CellState(rule, cell, true));
    this.atMost = rule.bound(cell).most();
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    List<Visit> visits = possibleVisits(mission.startOf(fromWindow), mission.startOf(toWindow));
    unplaced.forEach(one -> visits.add(visitOf(one)));
    nameCrowds(visits, fromWindow, toWindow, found);
  }

  @Override
  public RangeSet promisedWindows(long fromWindow, long toWindow) {
    return new PromisedStays(rule, logged, near).windows(fromWindow, toWindow);
  }

  @Override
  public void brokenIfParked(long fromWindow, long toWindow, CloseWindows found) {
    new PromisedStays(rule, logged, near).nameParked(fromWindow, toWindow, this::nameCrowds, found);
  }

  private static Visit visitOf(UnplacedPiece one) {
    return new Visit(
        one.agent(), new Stay(one.fromMs(), one.throughMs() + 1, one.seq(), one.seq(), false));
  }

  private void nameCrowds(List<Visit> visits, long fromWindow, long toWindow, CloseWindows found) {
    if (visits.size() <= atMost) {
      return;
    }
    visits.sort(Comparator.comparingLong(visit -> visit.stay().fromMs()));
    List<Visit> inside = new ArrayList<>();
    for (int next = 0; next < visits.size(); ) {
      long atMs = visits.get(next).stay().fromMs();
      for (; next < visits.size() && visits.get(next).stay().fromMs() == atMs; next++) {
        inside.add(visits.get(next));
      }
      long arrivalMs = next < visits.size() ? visits.get(next).stay().fromMs() : Long.MAX_VALUE;
      inside.removeIf(endsBy(atMs));
      // Until the next arrival the crowd only shrinks.
      while (atMs < arrivalMs && isCrowd(inside)) {
        long departureMs =
            inside.stream().mapToLong(visit -> visit.stay().toMs()).reduce(arrivalMs, Math::min);
        List<Missing> pieces = inside.stream().map(TolerantCell::pieceOf).toList();
        name(pieces, atMs, departureMs - 1, fromWindow, toWindow, found);
        atMs = departureMs;
        inside.removeIf(endsBy(atMs));
      }
    }
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mission.tolerance().isNone()
        ? !near.visits(fromMs, toMs, Set.of()).isEmpty()
        : near.atRisk(fromMs, toMs, suspects);
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    List<Suspect> all = new ArrayList<>(suspects);
    unplaced.stream()
        .filter(one -> one.overlaps(fromMs, toMs))
        .forEach(one -> all.add(new Suspect(one.agent(), one.fromMs())));
    return mayComeClose(fromMs, toMs, all);
  }

  private List<Visit> possibleVisits(long fromMs, long toMs) {
    List<Visit> visits = near.visits(fromMs, toMs, Set.of());
    if (mission.tolerance().isNone() && !visits.isEmpty()) {
      visits.addAll(logged.visits(fromMs, toMs, Set.of()));
    }
    return visits;
  }

  private boolean isCrowd(List<Visit> inside) {
    return inside.size() > atMost
        && inside.stream().mapToInt(Visit::agent).distinct().count() > atMost;
  }

  private static Predicate<Visit> endsBy(long timeMs) {
    return visit -> visit.stay().toMs() <= timeMs;
  }

  private static Missing pieceOf(Visit visit) {
    Stay stay = visit.stay();
    return piece(visit.agent(), stay.firstSeq(), stay.lastSeq(), stay.fromMs());
  }
}
