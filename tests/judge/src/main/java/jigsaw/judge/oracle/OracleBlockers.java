package jigsaw.judge.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;

/** Which agents block one rule's verdicts: those that a monitor must name, and those it may. */
public final class OracleBlockers {
  private final Oracle oracle;
  private final Mission mission;
  private final Markers markers;
  private final OracleRule rule;
  private final OracleReach reach;
  private final List<Loss> losses;
  private final List<Off> offsCutShort;

  private record Off(int agent, int seq) {}

  OracleBlockers(Oracle oracle, OracleRule rule) {
    this.oracle = oracle;
    this.rule = rule;
    mission = oracle.mission();
    markers = oracle.markers();
    reach = new OracleReach(oracle, rule);
    offsCutShort =
        IntStream.range(0, mission.agents().size())
            .parallel()
            .boxed()
            .flatMap(this::offsCutShort)
            .toList();
    losses =
        IntStream.range(0, mission.agents().size())
            .parallel()
            .boxed()
            .flatMap(
                agent ->
                    Stream.concat(
                        Loss.of(oracle.trace(), agent, rule).stream(),
                        FixGaps.of(oracle.trace(), agent, rule).stream()))
            .sorted(Comparator.comparingLong(Loss::fromMs))
            .toList();
  }

  /** The unsealed agents that block an ideal monitor at this time. */
  public IntStream ideallyAwaited(int place, long window, Seals seals, long atMs) {
    return seals
        .unsealed(window, atMs)
        .filter(agent -> reaches(agent, seals.sealedThrough(agent, atMs), place, window));
  }

  /**
   * The unsealed agents that block any monitor at this time. One that lags has an older anchor,
   * whose disc need not hold the newer one's, so every anchor so far has to reach the place.
   */
  public IntStream mustAwait(int place, long window, Seals earliest, long atMs) {
    return ideallyAwaited(place, window, earliest, atMs)
        .filter(agent -> alwaysReached(agent, earliest.sealedThrough(agent, atMs), place, window));
  }

  /** The unsealed agents that block a monitor that is ideal but rounds reach as far as it may. */
  public IntStream awaitedAfterRounding(int place, long window, Seals seals, long atMs) {
    return seals
        .unsealed(window, atMs)
        .filter(
            agent ->
                reach.possibly(
                    agent,
                    markers.anchor(agent, seals.sealedThrough(agent, atMs)),
                    mission.endOf(window),
                    place));
  }

  /** The agents that a monitor may still wait for once all that is coming has come. */
  public IntStream mayAwait(int place, long window, Seals earliest, Seals latest) {
    Held held = latest.heldAt(Arrivals.IN_THE_END);
    return IntStream.concat(
        mayAwaitUnsealed(place, window, earliest, latest),
        offsCutShort.stream()
            .filter(off -> lacksWhatFollowed(off, window, held))
            .mapToInt(Off::agent));
  }

  private IntStream mayAwaitUnsealed(int place, long window, Seals earliest, Seals latest) {
    return latest
        .unsealed(window, Arrivals.IN_THE_END)
        .filter(
            agent -> {
              long newest =
                  Math.min(window - 1, earliest.sealedThrough(agent, Arrivals.IN_THE_END));
              for (long w = latest.sealedThrough(agent, Arrivals.IN_THE_END); w <= newest; w++) {
                if (reach.possibly(agent, markers.anchor(agent, w), mission.endOf(window), place)) {
                  return true;
                }
              }
              return !oracle.breaches(agent).isEmpty();
            });
  }

  /** A marker shows that an event followed a sealed off too soon, but not that it is harmless. */
  private boolean lacksWhatFollowed(Off off, long window, Held held) {
    return oracle.trace().log(off.agent).timeMs(off.seq) < mission.endOf(window)
        && held.event(off.agent, off.seq)
        && !held.event(off.agent, off.seq + 1);
  }

  private Stream<Off> offsCutShort(int agent) {
    OracleLog log = oracle.trace().log(agent);
    return IntStream.range(1, log.size())
        .filter(
            seq ->
                log.event(seq).type() == EventType.OFF
                    && log.timeMs(seq + 1) < log.event(seq).value())
        .mapToObj(seq -> new Off(agent, seq));
  }

  /** The losses that could hide a piece for this verdict. */
  public Stream<Loss> mustDoubt(int place, long window) {
    return blocking(place, window).filter(loss -> !loss.late() || isBeyondOff(loss, window));
  }

  /** Those that may come after a Clear, and must then mark it. */
  public Stream<Loss> mustMark(int place, long window) {
    return blocking(place, window).filter(Loss::late);
  }

  /** Only the windows before the end of an off can be Clear without the events that follow it. */
  private boolean isBeyondOff(Loss loss, long window) {
    OracleLog log = oracle.trace().log(loss.agent());
    return LateRecord.heldBy(log.event((int) loss.seq())) == null
        && log.events(1, (int) loss.seq()).stream()
            .noneMatch(e -> e.type() == EventType.OFF && e.value() >= mission.endOf(window));
  }

  private Stream<Loss> blocking(int place, long window) {
    // Every agent has a loss after its last fix, and a large run has millions of verdicts.
    return losses.stream()
        .takeWhile(loss -> loss.fromMs() < mission.endOf(window))
        .filter(loss -> surelyBlocks(loss, place, window));
  }

  /** The losses for which a monitor may call this verdict's evidence lost. */
  public Stream<Loss> mayDoubt(int place, long window) {
    long endMs = mission.endOf(window);
    return losses.stream()
        .filter(
            loss -> {
              long toMs = Math.max(loss.toMs(), loss.unsureUntilMs());
              boolean overlaps =
                  loss.fromMs() < endMs
                      && toMs + lateMs() + rule.spec().withinMs() >= mission.startOf(window);
              return !oracle.breaches(loss.agent()).isEmpty()
                  || (overlaps
                      && reach.possibly(loss.agent(), loss.anchor(), Math.min(toMs, endMs), place));
            });
  }

  private boolean surelyBlocks(Loss loss, int place, long window) {
    long lastMs = Math.min(loss.toMs(), mission.endOf(window)) - 1;
    long trueMs = lastMs + lateMs();
    long countsThroughMs =
        rule.type() == OracleRule.Type.BUDGET
            ? trueMs - trueMs % 1000 + rule.spec().withinMs() - 1
            : trueMs + rule.spec().withinMs();
    int agent = loss.agent();
    if (lastMs < loss.fromMs()
        || countsThroughMs < mission.startOf(window)
        || !(reach.everywhere() || reach.able(agent))
        || !reach.surely(agent, loss.anchor(), lastMs, place)) {
      return false;
    }
    // An agent that has broken a limit can lose evidence behind a Clear that was rightly given.
    boolean honestSoFar = oracle.breaches(agent).stream().allMatch(b -> b.seq() > loss.seq());
    return honestSoFar && alwaysReached(agent, window - 1, place, window);
  }

  /** By how much a hidden action may be later than the agent's clock said. */
  private long lateMs() {
    return rule.type() == OracleRule.Type.OCCUPANCY ? 0 : mission.tolerance().clockMs();
  }

  boolean alwaysReached(int agent, long throughWindow, int place, long window) {
    for (long w = throughWindow; w >= markers.firstWindow() - 1; w--) {
      if (!reaches(agent, w, place, window)) {
        return false;
      }
    }
    return true;
  }

  private boolean reaches(int agent, long anchorWindow, int place, long window) {
    return reach.surely(agent, markers.anchor(agent, anchorWindow), mission.endOf(window), place);
  }
}
