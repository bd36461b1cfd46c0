package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.judge.oracle.ProvedPairs.Point;
import org.jspecify.annotations.Nullable;

/**
 * The two bounds on a separation rule's close calls: where a history is known that breaks it, and
 * where the contract does not demand a Clear.
 *
 * @param inTheEnd see {@link Closeness#inTheEnd}
 */
record ClosePairs(Oracle oracle, OracleRule rule, ProvedPairs pairs, boolean inTheEnd) {
  private static final double MEASURING_M = 0.1;
  private static final double ALLOWED_M = 10;

  private Mission mission() {
    return oracle.mission();
  }

  /**
   * Whether a history within the tolerance surely breaks the window.
   *
   * @param lost the agents with no fix, and when each can surely have been in the place
   * @param takesPart says of an agent and a time whether it may be one of the pair
   */
  boolean surely(int place, long window, List<Leeway> lost, BiPredicate<Integer, Long> takesPart) {
    Tolerance tolerance = mission().tolerance();
    if (tolerance.isNone()) {
      Held held = inTheEnd ? Held.EVERYTHING : Held.timely(Held.EVERYTHING);
      return pairs.anyPair(
          place,
          window,
          held,
          false,
          (agent, ms) -> takesPart.test(agent, ms) && !pairs.isStoodDown(agent, ms));
    }
    List<Point> fixes =
        pairs.fixesFor(place, window).stream()
            .filter(
                fix -> (inTheEnd || !fix.late()) && isWitness(place, fix, fix.timeMs(), takesPart))
            .toList();
    List<Point> inWindow =
        fixes.stream().filter(fix -> fix.timeMs() >= mission().startOf(window)).toList();
    BiPredicate<Point, Point> meets =
        (fix, earlier) ->
            fix.timeMs() >= mission().startOf(window)
                && canMeet(place, fix, earlier)
                && isWitness(place, earlier, fix.timeMs(), takesPart);
    boolean[] found = {false};
    double furthestM =
        fixes.stream().mapToDouble(fix -> speedMps(fix.agent())).max().orElse(0)
            * (double) Math.min(ProvedPairs.PAIRED_MS, tolerance.silenceMs())
            / 1000;
    ProvedPairs.forEachNearPair(
        fixes,
        pairs.groundM(place) + 2 * tolerance.fixM() + furthestM,
        (ones, others) ->
            found[0] |= anyMatch(ones, others, meets) || anyMatch(others, ones, meets));
    return found[0]
        || anyMatch(inWindow, pairs.offsIn(place), meets)
        || inWindow.stream()
            .anyMatch(fix -> lost.stream().anyMatch(one -> canJoin(place, fix, one, takesPart)));
  }

  private static boolean anyMatch(
      List<Point> ones, List<Point> others, BiPredicate<Point, Point> test) {
    return ones.stream().anyMatch(one -> others.stream().anyMatch(other -> test.test(one, other)));
  }

  private boolean isWitness(int place, Point fix, long atMs, BiPredicate<Integer, Long> takesPart) {
    OracleServingPeriod serving = OracleServingPeriod.at(mission(), fix.agent(), fix.timeMs());
    return serving != null
        && atMs < serving.toMs()
        && rule.terms().counts(fix.agent(), place, atMs)
        && rule.terms().mayHold(fix.agent(), place, fix.event(), 0, 0)
        && !rule.terms().couldBeAtAnyHeight(fix.agent(), fix.event())
        && takesPart.test(fix.agent(), atMs);
  }

  /** At the fix's stamp the other agent has left its last fix, and can still get to its next. */
  private boolean canMeet(int place, Point fix, Point earlier) {
    Tolerance tolerance = mission().tolerance();
    long sinceMs = fix.timeMs() - earlier.timeMs();
    if (sinceMs < 0
        || earlier.late()
        || (sinceMs > ProvedPairs.PAIRED_MS && !pairs.parks(earlier))
        || !pairs.areAPair(fix.agent(), fix.timeMs(), earlier.agent(), fix.timeMs())) {
      return false;
    }
    double strayM = strayM(earlier, fix.timeMs());
    double heightM = Math.abs(fix.amslM() - earlier.amslM()) - 2 * tolerance.heightM();
    return strayM >= 0
        && fix.metresTo(earlier) - 2 * tolerance.fixM() - strayM
            < pairs.groundM(place) - MEASURING_M
        && !(heightM >= pairs.verticalM(place) - MEASURING_M);
  }

  /** How far from that fix its agent can be then. It is negative if no history is known. */
  private double strayM(Point from, long atMs) {
    OracleLog log = oracle.trace().log(from.agent());
    int nextSeq = (int) from.event().seq() + 1;
    if (nextSeq > log.size() || log.timeMs(nextSeq) <= atMs || !log.hasFix(nextSeq)) {
      return atMs == from.timeMs() ? 0 : -1;
    }
    Point next = Point.of(from.agent(), log.event(nextSeq), false);
    double metresPerMs = speedMps(from.agent()) / 1000;
    double backM = metresPerMs * (double) (next.timeMs() - atMs) - from.metresTo(next);
    if (pairs.parks(from)) {
      return Math.min(0, backM);
    }
    return next.timeMs() - from.timeMs() > mission().tolerance().silenceMs()
        ? -1
        : Math.min(backM, metresPerMs * (double) (atMs - from.timeMs()));
  }

  /** The agent with no fix can get to that very spot from its fix before, and on to the next. */
  private boolean canJoin(int place, Point fix, Leeway lost, BiPredicate<Integer, Long> takesPart) {
    long atMs = fix.timeMs();
    if (Double.isFinite(pairs.verticalM(place))
        || rule.terms().isLayered(place)
        || !pairs.areAPair(fix.agent(), atMs, lost.agent(), atMs)
        || lost.surely().stream().noneMatch(span -> span.fromMs() <= atMs && atMs < span.toMs())
        || !takesPart.test(lost.agent(), atMs)) {
      return false;
    }
    double metresPerMs = speedMps(lost.agent()) / 1000;
    return Stream.concat(
            rosterPosition(lost.agent()),
            oracle.trace().log(lost.agent()).events().stream()
                .filter(Event::hasFix)
                .map(event -> Point.of(lost.agent(), event, false)))
        .allMatch(own -> own.metresTo(fix) <= metresPerMs * (double) Math.abs(atMs - own.timeMs()));
  }

  /**
   * False if the contract demands a Clear, once all are sealed.
   *
   * @param present the agents that may have been in the place
   * @param lost those of them that had no fix
   */
  boolean possibly(int place, long window, Set<Integer> present, Set<Integer> lost) {
    if (mission().tolerance().isNone()) {
      Held promised = Held.EVERYTHING.withPromises(Held.NOTHING);
      return pairs.anyPair(place, window, promised, false, (_, _) -> true);
    }
    List<Path> paths = present.stream().map(agent -> pathOf(agent, window)).toList();
    long startMs = mission().startOf(window);
    for (int i = 0; i < paths.size(); i++) {
      for (Path other : paths.subList(0, i)) {
        Path one = paths.get(i);
        boolean paired =
            LongStream.of(startMs - 1, startMs)
                .anyMatch(
                    ms ->
                        pairs.areAPair(one.agent, ms, other.agent, startMs)
                            || pairs.areAPair(one.agent, startMs, other.agent, ms));
        if (paired
            && (isUnbounded(one, lost)
                || isUnbounded(other, lost)
                || comeNear(place, one, other))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The contract's promise is for agents that give fixes and keep their limits. */
  private boolean isUnbounded(Path path, Set<Integer> lost) {
    return lost.contains(path.agent) || !oracle.breaches(path.agent).isEmpty();
  }

  /** One agent's fixes from before a window to its end, and the longest time without one. */
  private record Path(int agent, List<Point> fixes, long longestMs, double radiusM) {}

  private Path pathOf(int agent, long window) {
    OracleLog log = oracle.trace().log(agent);
    long sinceMs = mission().startOf(window) - 2 * ProvedPairs.PAIRED_MS;
    List<Point> fixes = new ArrayList<>();
    long longestMs = ProvedPairs.PAIRED_MS;
    long nextMs = mission().endOf(window);
    int seq = oracle.markers().lastSeq(agent, window);
    for (; seq > 0 && nextMs > sinceMs; seq--) {
      if (log.hasFix(seq)) {
        Point fix = Point.of(agent, log.event(seq), false);
        longestMs =
            Math.max(longestMs, gapMs(fix, fixes.isEmpty() ? null : fixes.getLast(), nextMs));
        fixes.add(fix);
        nextMs = fix.timeMs();
      }
    }
    if (nextMs > sinceMs || nextMs < mission().startsMs()) {
      longestMs = Math.max(longestMs, nextMs - mission().startsMs());
      rosterPosition(agent).forEach(fixes::add);
    }
    oracle.lateFixesOf(agent).stream()
        .filter(late -> sinceMs <= late.timeMs() && late.timeMs() < mission().endOf(window))
        .forEach(late -> fixes.add(Point.of(agent, late, true)));
    double radiusM =
        fixes.stream().mapToDouble(fix -> fix.metresTo(fixes.getFirst())).max().orElse(0);
    return new Path(agent, fixes, longestMs, radiusM);
  }

  /**
   * A parked agent has a fix at each instant, until it must have left to be where it comes back.
   */
  private long gapMs(Point fix, @Nullable Point next, long nextMs) {
    if (!pairs.parks(fix)
        || oracle.mission().service(fix.agent()).standDowns().separate(fix.timeMs(), nextMs)) {
      return nextMs - fix.timeMs();
    }
    double movedM =
        next == null
            ? 0
            : Math.max(fix.metresTo(next), fix.event().height().metresFrom(next.event().height()));
    return Math.min(nextMs - fix.timeMs(), (long) Math.ceil(1000 * movedM / speedMps(fix.agent())));
  }

  private Stream<Point> rosterPosition(int agent) {
    return Stream.ofNullable(mission().agents().get(agent).start())
        .map(
            start ->
                Point.of(
                    agent, Event.position(start.timeMs(), start.latE7(), start.lonE7()), false));
  }

  private boolean comeNear(int place, Path one, Path other) {
    Tolerance tolerance = mission().tolerance();
    long gapMs = Math.max(one.longestMs, other.longestMs);
    long lagMs =
        oracle.hiddenLagMs(rule, place, one.agent) + oracle.hiddenLagMs(rule, place, other.agent);
    double allowedM =
        ALLOWED_M
            + (speedMps(one.agent) + speedMps(other.agent))
                * (double) (tolerance.clockMs() + gapMs)
                / 1000;
    double groundM = pairs.groundM(place) + 2 * tolerance.fixM() + allowedM;
    double heightM = pairs.verticalM(place) + 2 * tolerance.heightM() + allowedM;
    if (one.fixes.isEmpty()
        || other.fixes.isEmpty()
        || one.fixes.getFirst().metresTo(other.fixes.getFirst())
            > groundM + one.radiusM + other.radiusM + 1) {
      return false;
    }
    Predicate<Point> isNear =
        fix -> rule.shape(place).metresFrom(fix.event().latE7(), fix.event().lonE7()) <= groundM;
    return anyMatch(
        one.fixes,
        other.fixes,
        (first, second) ->
            (Math.abs(first.timeMs() - second.timeMs()) <= 2 * gapMs + lagMs
                    || pairs.parks(first)
                    || pairs.parks(second))
                && first.metresTo(second) <= groundM
                && !(Math.abs(first.amslM() - second.amslM()) > heightM)
                && isNear.test(first)
                && isNear.test(second));
  }

  private double speedMps(int agent) {
    return mission().agents().get(agent).maxSpeedMps();
  }
}
