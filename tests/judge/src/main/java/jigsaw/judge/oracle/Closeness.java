package jigsaw.judge.oracle;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Limit;
import org.jspecify.annotations.Nullable;

/**
 * Which windows a history within the tolerance could break. The contract allows rounding outwards,
 * so a monitor must doubt where {@link #surely} holds, and may only where {@link #suspects} has
 * any.
 */
public final class Closeness {
  private record Windows(BitSet surely, BitSet possibly) {}

  private final Oracle oracle;
  private final Mission mission;
  private final OracleRule rule;
  private final OracleBlockers blockers;
  private final boolean inTheEnd;
  private final Map<Integer, List<Leeway>> placed;
  private final Map<Integer, List<Leeway>> byPlace = new ConcurrentHashMap<>();
  private final Map<Integer, Windows> windows = new ConcurrentHashMap<>();

  Closeness(Oracle oracle, OracleRule rule, OracleBlockers blockers) {
    this(oracle, rule, blockers, false, placed(oracle, rule, false));
  }

  private Closeness(
      Oracle oracle,
      OracleRule rule,
      OracleBlockers blockers,
      boolean inTheEnd,
      Map<Integer, List<Leeway>> placed) {
    this.oracle = oracle;
    this.rule = rule;
    this.blockers = blockers;
    this.inTheEnd = inTheEnd;
    this.placed = placed;
    mission = oracle.mission();
  }

  /** The same once every late record and early return has come, and every later fix is sealed. */
  Closeness inTheEnd() {
    return new Closeness(
        oracle,
        rule,
        blockers,
        true,
        oracle.hasLateRecords() || rule.type() == OracleRule.Type.OCCUPANCY
            ? placed(oracle, rule, true)
            : placed);
  }

  private static Map<Integer, List<Leeway>> placed(
      Oracle oracle, OracleRule rule, boolean sureOfLate) {
    return IntStream.range(0, hasLeeway(oracle, rule) ? oracle.mission().agents().size() : 0)
        .parallel()
        .mapToObj(agent -> new Leeways(oracle.trace(), agent, rule, sureOfLate).find())
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Leeway::place));
  }

  private List<Leeway> at(int place) {
    return byPlace.computeIfAbsent(
        place,
        _ ->
            Stream.concat(
                    placed.getOrDefault(place, List.of()).stream()
                        .map(one -> one.widenedBy(oracle.hiddenLagMs(rule, place, one.agent()))),
                    blockers.lostFixes().at(place, inTheEnd).stream())
                .toList());
  }

  /**
   * Without a tolerance, only a missing height or field and the stay after a late fix are unsure.
   */
  private static boolean hasLeeway(Oracle oracle, OracleRule rule) {
    return !oracle.mission().tolerance().isNone()
        || rule.asksAboutFields()
        || rule.isSeparation()
        || IntStream.range(0, rule.spec().places().size()).anyMatch(rule.terms()::isLayered)
        || (rule.type() == OracleRule.Type.OCCUPANCY && oracle.hasLateRecords());
  }

  /** Whether agents that kept their limits, and that any monitor awaited, could have broken it. */
  public boolean surely(int place, long window) {
    return surely(place, window, _ -> true, _ -> Mission.NO_END);
  }

  /** The same for only some of the agents, and for each only up to a time. */
  public boolean surely(int place, long window, IntPredicate counted, IntToLongFunction untilMs) {
    if (rule.spec().isShortfall()) {
      return false;
    }
    int offset = (int) (window - mission.firstWindow());
    IntPredicate awaited =
        agent ->
            counted.test(agent)
                && blockers.alwaysReached(agent, window - 1, place, window)
                && keptLimitsAround(agent, window);
    ClosePairs pairs = closePairs();
    if (pairs != null) {
      Map<Integer, Boolean> isAwaited = new HashMap<>();
      return windowsOf(place).surely.get(offset)
          && pairs.surely(
              place,
              window,
              blockers.lostFixes().at(place, inTheEnd),
              (agent, ms) ->
                  isAwaited.computeIfAbsent(agent, awaited::test)
                      && ms < untilMs.applyAsLong(agent)
                      && blockers.alwaysReachedBy(agent, place, ms));
    }
    return windowsOf(place).surely.get(offset)
        && reaching(
                place,
                during(place, window, 0).filter(one -> awaited.test(one.agent())),
                one -> inReach(one, untilMs.applyAsLong(one.agent())))
            .get(offset);
  }

  /**
   * Hours may be over before an agent's reach gets to a place that its tolerance touched in them.
   */
  private List<WeightedSpans.Span> inReach(Leeway one, long untilMs) {
    return one.surely().stream()
        .filter(span -> blockers.alwaysReachedBy(one.agent(), one.place(), span.fromMs()))
        .filter(span -> span.fromMs() < untilMs)
        .map(
            span ->
                new WeightedSpans.Span(
                    span.fromMs(), Math.min(span.toMs(), untilMs), span.key(), span.weight()))
        .toList();
  }

  /** The windows that some history surely breaks, whatever the agents' limits. */
  BitSet witnessed(int place) {
    return windowsOf(place).surely;
  }

  /** Up to its first fix beyond the next window. Only a clock or an off can reach further back. */
  private boolean keptLimitsAround(int agent, long window) {
    OracleLog log = oracle.trace().log(agent);
    int fixSeq =
        IntStream.rangeClosed(oracle.markers().lastSeq(agent, window + 1) + 1, log.size())
            .filter(seq -> log.event(seq).hasFix())
            .findFirst()
            .orElse(log.size());
    return oracle.breaches(agent).stream()
        .allMatch(b -> b.seq() > fixSeq && b.limit() != Limit.CLOCK && b.limit() != Limit.OFF);
  }

  /** The agents that a monitor may name as too close; none if the window must not be so. */
  public IntStream suspects(int place, long window) {
    if (rule.spec().isShortfall() && rule.type() == OracleRule.Type.OCCUPANCY) {
      Pieces pieces = oracle.pieces(oracle.indexOf(rule));
      return IntStream.concat(
          around(place, window).mapToInt(Leeway::agent), pieces.contributors(place, window));
    }
    if (!rule.spec().isShortfall()
        && !windowsOf(place).possibly.get((int) (window - mission.firstWindow()))) {
      return IntStream.empty();
    }
    // A run of windows may be named by the pieces of its first.
    long earlierMs =
        rule.type() == OracleRule.Type.BUDGET
            ? rule.spec().withinMs()
                + 2 * mission.windowMs()
                + 2 * mission.tolerance().clockMs()
                + 2000
            : 0;
    return during(place, window, earlierMs).mapToInt(Leeway::agent);
  }

  /** Whether one of these late records could count for this place and window. */
  public boolean hasLatePiece(int place, long window, Held held) {
    return during(place, window, 0)
        .anyMatch(
            one ->
                one.late().stream()
                    .anyMatch(
                        span ->
                            span.fromMs() < mission.endOf(window)
                                && span.toMs() > mission.startOf(window) - rule.stayLookbackMs()
                                && held.event(one.agent(), span.key())));
  }

  /** Those that may bear on the window. {@link OracleShortfall} weighs them for a least number. */
  Stream<Leeway> around(int place, long window) {
    return during(place, window, 0);
  }

  private Stream<Leeway> during(int place, long window, long earlierMs) {
    return during(at(place), window, earlierMs);
  }

  private Stream<Leeway> during(List<Leeway> all, long window, long earlierMs) {
    long fromMs = mission.startOf(window) - earlierMs - rule.stayLookbackMs();
    return all.stream()
        .filter(
            one ->
                one.possibly().stream()
                    .anyMatch(
                        span -> span.fromMs() < mission.endOf(window) && span.toMs() > fromMs));
  }

  private Windows windowsOf(int place) {
    List<Leeway> all = at(place);
    ClosePairs pairs = closePairs();
    if (pairs != null) {
      return windows.computeIfAbsent(place, _ -> windowsOf(place, pairs));
    }
    return windows.computeIfAbsent(
        place,
        _ ->
            new Windows(
                reaching(place, all.stream(), Leeway::surely),
                reaching(place, all.stream(), Leeway::possibly)));
  }

  private @Nullable ClosePairs closePairs() {
    ProvedPairs pairs = oracle.pieces(oracle.indexOf(rule)).pairs();
    return pairs == null ? null : new ClosePairs(oracle, rule, pairs, inTheEnd);
  }

  private Windows windowsOf(int place, ClosePairs pairs) {
    Windows found = new Windows(new BitSet(), new BitSet());
    List<Leeway> lost = blockers.lostFixes().at(place, inTheEnd);
    for (int offset = 0; offset < oracle.windowCount(); offset++) {
      long window = mission.firstWindow() + offset;
      found.surely.set(offset, pairs.surely(place, window, lost, (_, _) -> true));
      found.possibly.set(
          offset,
          pairs.possibly(
              place,
              window,
              agentsOf(during(place, window, 0)),
              agentsOf(during(lost, window, 0))));
    }
    return found;
  }

  private static Set<Integer> agentsOf(Stream<Leeway> leeways) {
    return leeways.map(Leeway::agent).collect(Collectors.toSet());
  }

  private BitSet reaching(
      int place, Stream<Leeway> agents, Function<Leeway, List<WeightedSpans.Span>> spans) {
    WeightedSpans tally = new WeightedSpans();
    agents
        .flatMap(one -> spans.apply(one).stream())
        .forEach(span -> tally.add(span.fromMs(), span.toMs(), span.key(), span.weight()));
    BitSet found = new BitSet();
    Sequences sequence = rule.sequence();
    for (WeightedSpans.Span span :
        sequence != null
            ? sequence.ends(tally.spans(), mission.tolerance().isNone() ? 1 : 0)
            : rule.broken(tally, place, mission.endOf(oracle.markers().lastWindow()))) {
      long first = Math.max(0, mission.windowOf(span.fromMs()) - mission.firstWindow());
      long end =
          Math.min(
              oracle.windowCount(), mission.windowOf(span.toMs() - 1) + 1 - mission.firstWindow());
      if (first < end) {
        found.set((int) first, (int) end);
      }
    }
    return found;
  }
}
