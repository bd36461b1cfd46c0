package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.judge.oracle.WeightedSpans.Span;

/**
 * What a monitor may and must say of one place that has a least number. Between the two lies the
 * rounding that the contract allows.
 */
public final class OracleShortfall {
  private static final double MARGIN_M = 0.5;
  private static final long ANY_AMOUNT = 1L << 44;

  private final Oracle oracle;
  private final Mission mission;
  private final OracleRule rule;
  private final int place;
  private final Pieces pieces;
  private final Closeness closeness;
  private final OracleBlockers blockers;
  private final LeastNumber number;

  public OracleShortfall(Oracle oracle, int rule, int place) {
    this.oracle = oracle;
    this.mission = oracle.mission();
    this.rule = oracle.rule(rule);
    this.place = place;
    pieces = oracle.pieces(rule);
    closeness = oracle.closeness(rule);
    blockers = oracle.blockers(rule);
    number = new LeastNumber(mission, this.rule, place);
  }

  private boolean isOfPresence() {
    return rule.type() == OracleRule.Type.OCCUPANCY;
  }

  private boolean isHonest(int agent) {
    return oracle.breaches(agent).isEmpty();
  }

  /**
   * Whether the window is short with all that any monitor must count at that time: what honest
   * agents logged in time, what the tolerance surely allows them, and those that it awaits or
   * doubts.
   */
  public boolean mayBeProved(long window, Seals earliest, long atMs, Hearing hearing) {
    Held held = earliest.heldAt(atMs);
    List<Span> triggers = pieces.spans(place, window, held);
    IntStream unseen =
        IntStream.concat(
            blockers.mustAwait(place, window, earliest, atMs),
            blockers
                .mustDoubt(place, window, hearing, Held.EVERYTHING)
                .filter(loss -> !isOfPresence() || coversAll(loss, window))
                .mapToInt(Loss::agent));
    List<Span> supposed =
        supposed(unseen.filter(this::isHonest), window, agent -> unexcusedFromMs(agent, window));
    IntPredicate awaited =
        agent -> isHonest(agent) && blockers.alwaysReached(agent, window - 1, place, window);
    List<Span> logged = pieces.spans(place, window, Held.timely((agent, _) -> awaited.test(agent)));
    // An amount counts at its stamp, so the clock's error is taken off its span again.
    long shiftMs = isOfPresence() ? 0 : 2000 * mission.tolerance().clockSeconds();
    List<Span> witnessed =
        closeness
            .around(place, window)
            .filter(one -> awaited.test(one.agent()))
            .flatMap(one -> one.surely().stream())
            .filter(span -> span.fromMs() + shiftMs < span.toMs() - shiftMs)
            .map(
                span ->
                    new Span(
                        span.fromMs() + shiftMs, span.toMs() - shiftMs, span.key(), span.weight()))
            .toList();
    return isShortWithBoth(window, logged, witnessed, supposed, triggers);
  }

  /** From when in the window no off excuses the agent. */
  private long unexcusedFromMs(int agent, long window) {
    return oracle.trace().log(agent).events(1, oracle.markers().lastSeq(agent, window - 1)).stream()
        .filter(event -> event.type() == EventType.OFF)
        .mapToLong(Event::value)
        .reduce(mission.startOf(window), Math::max);
  }

  private boolean coversAll(Loss loss, long window) {
    return loss.fromMs() <= mission.startOf(window) && loss.toMs() >= mission.endOf(window);
  }

  /** Whether it is short with all that any monitor may count, given who is still awaited. */
  public boolean mustBeProved(long window, IntStream awaited, Held held) {
    IntStream unseen =
        IntStream.concat(awaited, blockers.mayDoubt(place, window).mapToInt(Loss::agent));
    long sinceMs = mission.startOf(window) - rule.withinMs();
    return isShortWithBoth(
        window,
        pieces.spans(place, window, Held.EVERYTHING.withPromises(Held.NOTHING)),
        possible(window),
        supposed(unseen, window, _ -> sinceMs),
        pieces.spans(place, window, held));
  }

  /** The same for a monitor that has what had arrived by that time. */
  public boolean mustBeProved(long window, Seals seals, long atMs) {
    return mustBeProved(
        window, blockers.awaitedAfterRounding(place, window, seals, atMs), seals.heldAt(atMs));
  }

  /** Whether a monitor may find the number made up, once it has all the logs. */
  public boolean mayBeMadeUp(long window, Held triggers) {
    return !isShortWithBoth(
        window,
        pieces.spans(place, window, Held.EVERYTHING.withPromises(Held.NOTHING)),
        possible(window),
        List.of(),
        pieces.spans(place, window, triggers));
  }

  /**
   * Whether what any monitor must take as certain keeps the rule, whoever may have triggered it.
   */
  public boolean surelyHolds(long window) {
    List<Span> triggers =
        new ArrayList<>(pieces.spans(place, window, Held.EVERYTHING.withPromises(Held.NOTHING)));
    triggers.addAll(isOfPresence() ? possible(window) : List.of());
    Held timely = Held.timely((agent, _) -> isSteady(agent, window));
    List<Span> certain =
        mission.tolerance().isNone()
            ? pieces.spans(place, window, timely)
            : pieces
                .contributors(place, window)
                .filter(agent -> isSteady(agent, window))
                .boxed()
                .flatMap(agent -> wellInside(agent, window))
                .toList();
    return !number.isShort(window, certain, triggers);
  }

  /** Whether a history in which an honest agent triggers the rule breaks it, by the log's count. */
  public boolean surelyFails(long window) {
    List<Span> triggers =
        closeness
            .around(place, window)
            .filter(one -> isOfPresence() && isHonest(one.agent()))
            .filter(one -> blockers.alwaysReached(one.agent(), window - 1, place, window))
            .flatMap(
                one ->
                    one.surely().stream()
                        .filter(
                            span -> blockers.alwaysReachedBy(one.agent(), place, span.fromMs())))
            .toList();
    return number.isShort(window, pieces.spans(place, window, Held.EVERYTHING), triggers);
  }

  private boolean isSteady(int agent, long window) {
    long sinceMs = mission.startOf(window) - rule.withinMs();
    return isHonest(agent)
        && mission.service(agent).standDowns().isEmpty()
        && blockers.lostFixes().at(place, false).stream()
            .filter(lost -> lost.agent() == agent)
            .flatMap(lost -> lost.possibly().stream())
            .noneMatch(span -> span.fromMs() < mission.endOf(window) && sinceMs < span.toMs());
  }

  /**
   * The agent's pieces that no history within the tolerance takes out of the place or the lookback.
   */
  private Stream<Span> wellInside(int agent, long window) {
    Tolerance tolerance = mission.tolerance();
    AgentSpec spec = mission.agents().get(agent);
    OracleLog log = oracle.trace().log(agent);
    long firstWindow =
        Math.max(
            oracle.markers().firstWindow(),
            mission.windowOf(mission.startOf(window) - rule.withinMs()) - 1);
    List<Span> spans = new ArrayList<>();
    for (int seq = oracle.markers().lastSeq(agent, firstWindow - 1) + 1;
        seq <= oracle.markers().lastSeq(agent, window);
        seq++) {
      Event event = log.event(seq);
      long t = event.timeMs();
      if (t < mission.startsMs()) {
        continue;
      }
      if (!isOfPresence()) {
        long errorMs = 1000 * tolerance.clockSeconds();
        if (isInsideBy(0, agent, event) && rule.terms().counts(agent, place, t)) {
          spans.add(
              new Span(
                  t - t % 1000 + errorMs,
                  t - t % 1000 + rule.withinMs() - errorMs,
                  WeightedSpans.ADDS_UP,
                  rule.leastAmount(event)));
        }
      } else if (seq < log.size()
          && event.isRoutine()
          && log.timeMs(seq + 1) - t <= tolerance.silenceMs()) {
        long nextMs = log.timeMs(seq + 1);
        double wayM =
            spec.maxSpeedMps() * (double) (nextMs - t + 2 * tolerance.clockMs() + 1) / 1000;
        if (isInsideBy(wayM, agent, event)) {
          spans.add(new Span(t, nextMs, agent, 1));
        }
      }
    }
    return spans.stream().filter(span -> span.fromMs() < span.toMs() && span.weight() > 0);
  }

  private boolean isInsideBy(double wayM, int agent, Event event) {
    Tolerance tolerance = mission.tolerance();
    OracleShape shape = rule.shape(place);
    return event.hasFix()
        && shape.holds(event.latE7(), event.lonE7())
        && shape.metresFromEdge(event.latE7(), event.lonE7())
            >= 1.01 * (tolerance.fixM() + wayM) + MARGIN_M
        && rule.terms().holdsInOneLayer(agent, place, event, tolerance.heightM() + wayM + MARGIN_M);
  }

  private List<Span> possible(long window) {
    return closeness.around(place, window).flatMap(one -> one.possibly().stream()).toList();
  }

  /** As if these agents were inside from then on, and did any amount there. */
  private List<Span> supposed(IntStream agents, long window, IntToLongFunction fromMs) {
    long endMs = mission.endOf(window);
    return agents
        .distinct()
        .filter(agent -> fromMs.applyAsLong(agent) < endMs)
        .mapToObj(
            agent ->
                isOfPresence()
                    ? new Span(fromMs.applyAsLong(agent), endMs, agent, 1)
                    : new Span(fromMs.applyAsLong(agent), endMs, WeightedSpans.ADDS_UP, ANY_AMOUNT))
        .toList();
  }

  /** The two may have the same pieces. An agent counts once anyway, but an amount would add up. */
  private boolean isShortWithBoth(
      long window, List<Span> logged, List<Span> near, List<Span> supposed, List<Span> triggers) {
    return isOfPresence()
        ? number.isShort(
            window, Stream.of(logged, near, supposed).flatMap(List::stream).toList(), triggers)
        : number.isShort(window, largerOf(logged, near, supposed), triggers);
  }

  private List<Span> largerOf(List<Span> logged, List<Span> near, List<Span> supposed) {
    long least = rule.spec().places().get(place).limit();
    List<Span> met = new ArrayList<>(supposed);
    for (List<Span> amounts : List.of(logged, near)) {
      WeightedSpans tally = new WeightedSpans();
      amounts.forEach(span -> tally.add(span.fromMs(), span.toMs(), span.key(), span.weight()));
      met.addAll(tally.reaching(least));
    }
    return met;
  }
}
