package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.NearMisses;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.verdict.Missing;
import jigsaw.rules.shared.presence.Stay;

/** Finds the windows of one place in which two agents may have been too near. */
record TooCloseWindows(Rule rule, int place, Spacing spacing, Traffic traffic)
    implements NearMisses {
  /** Gives what is missing for one window, by agent. */
  private interface Search {
    void find(long window, PairTest test, Map<Integer, Missing> named);
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    forEachRun(
        fromWindow,
        toWindow,
        unplaced,
        found,
        (window, test, named) -> {
          forEachPair(
              window,
              (one, other) -> {
                if (anyMatch(one.roughly(), other.roughly(), test::isClose)) {
                  nameClose(one.inDetail(), other.inDetail(), test, named);
                }
              });
          nameLost(window, unplaced, test, named);
        });
  }

  /** Details are asked for by pairs of fixes, so an agent with no fix is held against boxes. */
  private void nameLost(
      long window, List<UnplacedPiece> unplaced, PairTest test, Map<Integer, Missing> named) {
    Mission mission = rule.mission();
    long startMs = mission.startOf(window);
    long endMs = mission.endOf(window);
    List<Whereabouts> lost =
        unplaced.stream()
            .filter(piece -> piece.overlaps(startMs, endMs))
            .flatMap(piece -> partsOf(piece, startMs, endMs).stream())
            .map(piece -> whereaboutsOf(piece, startMs))
            .toList();
    if (!lost.isEmpty()) {

      nameClose(lost, lost, test, named);
      traffic.during(startMs, endMs).forEach(one -> nameClose(lost, one.outline(), test, named));
    }
  }

  /** Joined doubts may have fixes between them, and each part in the window goes by its own. */
  private List<UnplacedPiece> partsOf(UnplacedPiece piece, long startMs, long endMs) {
    if (!piece.isJoined()) {
      return List.of(piece);
    }
    List<UnplacedPiece> parts = new ArrayList<>();
    long throughMs = Math.min(piece.throughMs(), endMs - 1);
    while (throughMs >= Math.max(startMs, piece.fromMs())) {
      long oldestMs = Math.max(piece.fromMs(), startMs - Movement.LAST_KNOWN_MS);
      Leg between = traffic.lastKnown(piece.during(throughMs, throughMs), oldestMs);
      long fromMs = between == null ? piece.fromMs() : between.stampMs();
      parts.add(piece.during(fromMs, throughMs));
      throughMs = fromMs - 1;
    }
    return parts;
  }

  private Whereabouts whereaboutsOf(UnplacedPiece piece, long startMs) {
    RosterHistory rows = rule.mission().rosterHistory(piece.agent());
    Leg last = traffic.lastKnown(piece, startMs - Movement.LAST_KNOWN_MS);
    return last == null || rows.service().standDowns().separate(last.stampMs(), piece.throughMs())
        ? Whereabouts.ofLost(piece, null, 0)
        : Whereabouts.ofLost(
            piece, last, rows.loosestDuring(last.stampMs(), piece.throughMs()).maxSpeedMps());
  }

  private static void nameClose(
      List<Whereabouts> ones,
      List<Whereabouts> others,
      PairTest test,
      Map<Integer, Missing> named) {
    for (Whereabouts one : ones) {
      for (Whereabouts other : others) {
        if (test.isClose(one, other)) {
          named.merge(one.agent(), pieceOf(one), Missing::joined);
          named.merge(other.agent(), pieceOf(other), Missing::joined);
        }
      }
    }
  }

  private static Missing pieceOf(Whereabouts one) {
    return TolerantState.piece(
        one.agent(), one.events().first(), one.events().last(), one.fromMs());
  }

  static boolean anyMatch(
      List<Whereabouts> ones,
      List<Whereabouts> others,
      BiPredicate<Whereabouts, Whereabouts> test) {
    for (Whereabouts one : ones) {
      for (Whereabouts other : others) {
        if (test.test(one, other)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<PlaceState.Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  /** An unheard agent needs only a partner, however far from it that was last seen. */
  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<PlaceState.Suspect> suspects, List<UnplacedPiece> unplaced) {
    long sinceMs = fromMs - SeparationType.PAIRED_MS;
    if (!suspects.isEmpty()) {
      int first = suspects.getFirst().agent();
      if (suspects.stream().anyMatch(one -> one.agent() != first)
          || unplaced.stream().anyMatch(one -> one.agent() != first && one.overlaps(sinceMs, toMs))
          || traffic.during(sinceMs, toMs).stream().anyMatch(one -> one.agent != first)) {
        return true;
      }
    }
    boolean[] any = {false};
    Mission mission = rule.mission();
    tooClose(
        mission.windowOf(fromMs), mission.windowOf(toMs), unplaced, (_, _, _) -> any[0] = true);
    return any[0];
  }

  @Override
  public RangeSet promisedWindows(long fromWindow, long toWindow) {
    RangeSet windows = new RangeSet();
    for (HeldMovement one : traffic.parked()) {
      one.stays()
          .forEach(stay -> windows.addAll(promisedBy(stay).within(fromWindow, toWindow - 1)));
    }
    return windows;
  }

  private RangeSet promisedBy(Stay stay) {
    return stay.hasPromise()
        ? RangeSet.of(
            rule.mission().windowOf(stay.provedToMs()),
            rule.mission().windowOf(stay.toMs() - 1 + SeparationType.PAIRED_MS))
        : new RangeSet();
  }

  @Override
  public void brokenIfParked(long fromWindow, long toWindow, CloseWindows found) {
    forEachRun(
        fromWindow,
        toWindow,
        List.of(),
        found,
        (window, test, named) ->
            forEachPair(
                window,
                (one, other) -> {
                  if ((one.fact instanceof Parking || other.fact instanceof Parking)
                      && anyMatch(one.inDetail(), other.inDetail(), test::proves)) {
                    namePromises(one, window, named);
                    namePromises(other, window, named);
                  }
                }));
  }

  private void namePromises(HeldMovement one, long window, Map<Integer, Missing> named) {
    for (Stay stay : one.stays()) {
      if (stay.provedToMs() < rule.mission().endOf(window) && promisedBy(stay).contains(window)) {
        named.put(one.agent, stay.awaitedOf(one.agent));
      }
    }
  }

  private void forEachPair(long window, BiConsumer<HeldMovement, HeldMovement> found) {
    boolean _ =
        traffic.anyPair(
            rule.mission().startOf(window) - SeparationType.PAIRED_MS,
            rule.mission().endOf(window),
            (one, other) -> {
              found.accept(one, other);
              return false;
            });
  }

  /** Searches the first window of each run of windows that are all alike. */
  private void forEachRun(
      long fromWindow,
      long toWindow,
      List<UnplacedPiece> unplaced,
      CloseWindows found,
      Search search) {
    for (long from = fromWindow, to; from < toWindow; from = to) {
      to = Math.min(toWindow, alikeTo(from, unplaced));
      Map<Integer, Missing> named = new TreeMap<>();
      search.find(from, new PairTest(rule, place, spacing, from), named);
      for (Missing missing : named.values()) {
        found.accept(from, to, missing);
      }
    }
  }

  /** A later window, before which nobody moves, and nothing about the agents that stay changes. */
  long alikeTo(long window, List<UnplacedPiece> unplaced) {
    long sinceMs = rule.mission().startOf(window) - SeparationType.PAIRED_MS;
    long changeMs = traffic.nextMovementMs(sinceMs);
    for (HeldMovement one : traffic.parked()) {
      for (Stay stay : one.stays()) {
        long edgeMs = firstFrom(sinceMs, stay.fromMs(), stay.provedToMs(), stay.toMs());
        changeMs = Math.min(changeMs, changeOf(one.agent, sinceMs, edgeMs));
      }
    }
    for (UnplacedPiece piece : unplaced) {
      // Its reach grows for as long as its last known position is used.
      long lastLostMs = piece.isJoined() ? piece.throughMs() : piece.fromMs();
      long settledMs = Math.min(piece.throughMs() + 1, lastLostMs + Movement.LAST_KNOWN_MS);
      long edgeMs =
          sinceMs <= settledMs ? piece.fromMs() : firstFrom(sinceMs, piece.throughMs() + 1);
      changeMs = Math.min(changeMs, changeOf(piece.agent(), sinceMs, edgeMs));
    }
    return Math.max(window + 1, rule.mission().windowOf(changeMs));
  }

  private static long firstFrom(long sinceMs, long... edgesMs) {
    return LongStream.of(edgesMs).filter(ms -> ms >= sinceMs).min().orElse(Mission.NO_END);
  }

  /** That edge, or an earlier change of the agent's row, permits or hours. */
  private long changeOf(int agent, long sinceMs, long edgeMs) {
    return edgeMs == Mission.NO_END
        ? edgeMs
        : Math.min(
            Math.min(edgeMs, rule.mission().rosterHistory(agent).rowAt(sinceMs).untilMs()),
            rule.narrowing().nextChangeMs(agent, place, sinceMs));
  }
}
