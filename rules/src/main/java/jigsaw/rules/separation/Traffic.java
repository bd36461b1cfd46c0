package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.SortedLongMap;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/** All the sightings in one place, and which of them have a neighbour. */
final class Traffic {
  private static final Comparator<HeldMovement> IN_TIME =
      Comparator.<HeldMovement>comparingLong(one -> one.fromMs)
          .thenComparingLong(one -> one.fact.key());

  private final double groundM;
  private final List<String> between;
  private Mission mission;

  /** The movements of each second. */
  private final SortedLongMap<PackedMovements> seconds = new SortedLongMap<>();

  private final PackedMovements parked = new PackedMovements();

  /** No movement tells of a time further than this from the start of its second. */
  private long longestMs = 1000;

  Traffic(Mission mission, double groundM, List<String> between) {
    this.between = between;
    this.mission = mission;
    this.groundM = groundM;
  }

  /** The speeds in the roster may have changed, and with them who comes near whom. */
  void follow(Mission next) {
    List<HeldMovement> all = during(0, Mission.NO_END);
    mission = next;
    all.forEach(one -> putUncompared(one.fact));
  }

  /** What it holds under the fact's key. */
  @Nullable HeldMovement held(Fact fact) {
    return fact instanceof Movement movement
        ? of(movement.agent(), movement.second())
        : parked.get(fact.key());
  }

  @Nullable HeldMovement of(int agent, long second) {
    PackedMovements all = seconds.get(second);
    return all == null ? null : all.get(Movement.keyOf(agent, second));
  }

  /** Holds the fact in place of any with its key, and takes it to have a neighbour. */
  void putUncompared(Fact fact) {
    store(new HeldMovement(fact, mission, between)).hasNeighbour = true;
  }

  /** The same, but finds out. Only the time from {@code sinceMs} on is new in a parked stay. */
  HeldMovement put(Fact fact, long sinceMs) {
    HeldMovement before = held(fact);
    HeldMovement added = store(new HeldMovement(fact, mission, between));
    added.hasNeighbour = before != null && before.hasNeighbour;
    forEachWithin(
        groundM,
        added,
        sinceMs,
        other -> {
          other.hasNeighbour = true;
          added.hasNeighbour = true;
        });
    return added;
  }

  private HeldMovement store(HeldMovement added) {
    if (added.fact instanceof Movement movement) {
      PackedMovements all = seconds.get(movement.second());
      (all != null ? all : seconds.put(movement.second(), new PackedMovements())).put(added);
      longestMs = Math.max(longestMs, added.untilMs - 1000 * movement.second());
    } else {
      parked.put(added);
    }
    return added;
  }

  /** Gives other agents' sightings that may come so near to this one, from that time on. */
  void forEachWithin(double metres, HeldMovement one, long sinceMs, Consumer<HeldMovement> found) {
    long fromMs = sinceMs - SeparationType.PAIRED_MS;
    long toMs = one.untilMs + SeparationType.PAIRED_MS;
    forEachPart(fromMs, toMs, part -> part.forEachWithin(metres, one, fromMs, toMs, found));
  }

  private void forEachDuring(long fromMs, long toMs, Consumer<HeldMovement> found) {
    forEachPart(fromMs, toMs, part -> part.forEachDuring(fromMs, toMs, found));
  }

  /** Gives the seconds that may tell of that time, and then the parked agents. */
  private void forEachPart(long fromMs, long toMs, Consumer<PackedMovements> found) {
    for (int at = seconds.ceiling(Math.floorDiv(fromMs - longestMs, 1000) + 1);
        at < seconds.size() && 1000 * seconds.keyAt(at) - longestMs < toMs;
        at++) {
      found.accept(seconds.valueAt(at));
    }
    found.accept(parked);
  }

  /** Those that tell of some time in {@code [fromMs, toMs)}. */
  List<HeldMovement> during(long fromMs, long toMs) {
    List<HeldMovement> found = new ArrayList<>();
    forEachDuring(fromMs, toMs, found::add);
    return found;
  }

  /**
   * Tries each two sightings that may come near each other in that time, always in the same order,
   * until {@code isEnough} says so.
   */
  boolean anyPair(long fromMs, long toMs, BiPredicate<HeldMovement, HeldMovement> isEnough) {
    List<HeldMovement> all = new ArrayList<>(0);
    forEachDuring(
        fromMs,
        toMs,
        one -> {
          if (one.hasNeighbour) {
            all.add(one);
          }
        });
    all.sort(IN_TIME);
    for (int i = 0; i < all.size(); i++) {
      HeldMovement one = all.get(i);
      for (int j = i + 1;
          j < all.size() && all.get(j).fromMs < one.untilMs + SeparationType.PAIRED_MS;
          j++) {
        if (one.comesWithin(groundM, all.get(j)) && isEnough.test(one, all.get(j))) {
          return true;
        }
      }
    }
    return false;
  }

  Collection<HeldMovement> parked() {
    return parked.all();
  }

  /** The start of the first movement that tells of that time or a later one, if there is any. */
  long nextMovementMs(long timeMs) {
    long firstMs = Mission.NO_END;
    for (int at = seconds.ceiling(Math.floorDiv(timeMs - longestMs, 1000) + 1);
        at < seconds.size() && 1000 * seconds.keyAt(at) - longestMs < firstMs;
        at++) {
      for (HeldMovement one : seconds.valueAt(at).all()) {
        firstMs = timeMs < one.untilMs ? Math.min(firstMs, one.fromMs) : firstMs;
      }
    }
    return firstMs;
  }

  /**
   * The agent's latest last known position that is no later than the piece, nor older than that.
   */
  @Nullable Leg lastKnown(UnplacedPiece piece, long oldestMs) {
    for (int at = seconds.floor(piece.fromMs() / 1000);
        at >= 0 && seconds.keyAt(at) >= oldestMs / 1000;
        at--) {
      HeldMovement own = of(piece.agent(), seconds.keyAt(at));
      for (Leg leg : own == null ? List.<Leg>of() : ((Movement) own.fact).stated().reversed()) {
        if (leg.lastKnown()
            && leg.seq() <= piece.lastSeq()
            && oldestMs <= leg.stampMs()
            && leg.stampMs() <= piece.fromMs()) {
          return leg;
        }
      }
    }
    return null;
  }

  /**
   * Drops those that begin at {@code fromMs} or later, and bear on no window from {@code toMs} on.
   */
  void forget(long fromMs, long toMs) {
    Predicate<HeldMovement> isOver =
        one -> one.fromMs >= fromMs && one.fact.throughMs() + SeparationType.PAIRED_MS < toMs;
    for (int at = seconds.floor(toMs / 1000); at >= 0 && seconds.keyAt(at) >= fromMs / 1000; at--) {
      seconds.valueAt(at).removeIf(isOver);
      if (seconds.valueAt(at).all().isEmpty()) {
        seconds.remove(at, at + 1);
      }
    }
    // A promise stays until it ends, since that says which settled windows to weigh again.
    parked.removeIf(isOver.and(one -> !((Parking) one.fact).hasPromise()));
  }
}
