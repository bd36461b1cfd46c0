package jigsaw.judge.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Limit;

/** Which agents block one rule's verdicts: those that a monitor must name, and those it may. */
public final class OracleBlockers {
  private final Oracle oracle;
  private final Mission mission;
  private final Markers markers;
  private final OracleRule rule;
  private final OracleReach reach;
  private final List<Loss> losses;
  private final Afterwards afterwards;
  private final LostFixes lostFixes;
  private final List<Off> offsCutShort;
  private final AgentsInRange inRange;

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
    List<Loss> all =
        IntStream.range(0, mission.agents().size())
            .parallel()
            .boxed()
            .flatMap(
                agent ->
                    Stream.concat(
                        Loss.of(oracle.trace(), agent, rule).stream(),
                        FixGaps.of(oracle.trace(), agent, rule).stream()))
            .flatMap(loss -> loss.inServingPeriods(mission, rule))
            .sorted(Comparator.comparingLong(Loss::fromMs))
            .toList();
    losses = all.stream().filter(loss -> loss.logged() == null).toList();
    afterwards = new Afterwards(oracle, reach);
    Map<Integer, List<Loss>> unplaced =
        all.stream()
            .filter(loss -> loss.logged() != null)
            .collect(Collectors.groupingBy(Loss::agent));
    inRange = new AgentsInRange(oracle, rule, reach, unplaced);
    lostFixes = new LostFixes(oracle, rule, reach, afterwards, inRange, unplaced);
  }

  LostFixes lostFixes() {
    return lostFixes;
  }

  /** The unsealed agents that block an ideal monitor at this time. */
  public IntStream ideallyAwaited(int place, long window, Seals seals, long atMs) {
    return inRange
        .unsealed(place, window, seals, atMs)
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

  /**
   * The same for a monitor that has heard of breaches. No anchor from before a sealed jump excuses
   * an agent, and one that has left its reach, its area or its kinds blocks everywhere until that
   * is sealed. An off seals nothing once the early return is heard of.
   */
  public IntStream mustAwait(int place, long window, Seals earliest, long atMs, Hearing hearing) {
    long endMs = mission.endOf(window);
    IntStream returned =
        offsCutShort.stream()
            .filter(off -> hearing.knows(off.agent, off.seq + 1, endMs))
            .mapToInt(Off::agent)
            .distinct()
            .filter(
                agent ->
                    earliest.restsOnAnEndedOff(
                        agent, window, atMs, seq -> hearing.knows(agent, seq, endMs)))
            .filter(agent -> alwaysReached(agent, window - 1, place, window));
    IntStream unsealed =
        inRange
            .unsealed(place, window, earliest, atMs)
            .filter(
                agent -> {
                  long sealed = earliest.sealedThrough(agent, atMs);
                  Predicate<Limits.Breach> counts =
                      breach ->
                          hearing.knows(agent, breach.seq(), endMs)
                              && isOfOwedServingPeriod(agent, breach, sealed, window);
                  for (long w = sealed;
                      reaches(agent, w, place, window) || isKnownToStray(agent, w, counts);
                      w--) {
                    if (w < markers.firstWindow()
                        || isKnownToJump(agent, w, sealed, hearing, endMs)) {
                      return true;
                    }
                  }
                  return owedAfter(agent, sealed)
                      .filter(
                          breach ->
                              breach.limit() == Limit.AREA
                                  || breach.limit() == Limit.RANGE
                                  || breach.limit() == Limit.KIND)
                      .anyMatch(counts);
                });
    return IntStream.concat(returned, unsealed)
        .filter(
            agent ->
                !unsealedTimes(
                        agent,
                        Math.min(window - 1, earliest.sealedThrough(agent, atMs)),
                        place,
                        window)
                    .isEmpty());
  }

  /** Whether a fix has been heard of that lies beyond the reach from that window's anchor. */
  private boolean isKnownToStray(int agent, long window, Predicate<Limits.Breach> counts) {
    return owedAfter(agent, window)
        .filter(breach -> breach.limit() == Limit.SPEED && counts.test(breach))
        .map(breach -> oracle.trace().log(agent).event((int) breach.seq()))
        .anyMatch(
            fix -> {
              OracleServingPeriod servingPeriod =
                  OracleServingPeriod.at(mission, agent, fix.timeMs());
              return servingPeriod != null
                  && reach.isBeyond(
                      agent, servingPeriod.anchor(markers.anchor(agent, window)), fix);
            });
  }

  /**
   * An agent that is stood down blocks only through a serving period that still counts for the
   * window.
   */
  private boolean isOfOwedServingPeriod(int agent, Limits.Breach breach, long sealed, long window) {
    OracleServingPeriod own =
        OracleServingPeriod.at(
            mission, agent, oracle.trace().log(agent).timeMs((int) breach.seq()));
    return anyOwed(
        agent,
        sealed,
        window,
        surelyCountsFromMs(window),
        (servingPeriod, _) -> servingPeriod.equals(own));
  }

  /** Whether the agent outran its speed in that window, and a seal of it has been heard of. */
  private boolean isKnownToJump(int agent, long window, long sealed, Hearing hearing, long atMs) {
    return LongStream.rangeClosed(window, sealed).anyMatch(w -> hearing.knowsSealed(agent, w, atMs))
        && owedAfter(agent, window - 1)
            .anyMatch(b -> b.limit() == Limit.SPEED && b.seq() <= markers.lastSeq(agent, window));
  }

  private Stream<Limits.Breach> owedAfter(int agent, long window) {
    return oracle.breaches(agent).stream()
        .filter(breach -> breach.owed() && breach.seq() > markers.lastSeq(agent, window));
  }

  /** The unsealed agents that block a monitor that is ideal but rounds reach as far as it may. */
  public IntStream awaitedAfterRounding(int place, long window, Seals seals, long atMs) {
    return inRange
        .unsealed(place, window, seals, atMs)
        .filter(agent -> mayReach(agent, seals.sealedThrough(agent, atMs), place, window));
  }

  /** The agents that a monitor may still wait for once all that is coming has come. */
  public IntStream mayAwait(int place, long window, Seals earliest, Seals latest) {
    Held held = latest.heldAt(Arrivals.IN_THE_END);
    return IntStream.concat(
        mayAwaitUnsealed(place, window, earliest, latest),
        offsCutShort.stream()
            .filter(off -> lacksWhatFollowed(off, window, held))
            .filter(off -> showsWhatFollowed(off, earliest.heldAt(Arrivals.IN_THE_END)))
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
                if (mayReach(agent, w, place, window)) {
                  return true;
                }
              }
              return !oracle.breaches(agent).isEmpty();
            });
  }

  /** An event followed an off too soon, and nothing says that it is harmless. */
  private boolean lacksWhatFollowed(Off off, long window, Held held) {
    return oracle.trace().log(off.agent).timeMs(off.seq) < mission.endOf(window)
        && held.event(off.agent, off.seq)
        && !held.event(off.agent, off.seq + 1);
  }

  /** Whether something has come that counts that event before the off is over. */
  private boolean showsWhatFollowed(Off off, Held held) {
    OracleLog log = oracle.trace().log(off.agent);
    long untilMs = log.event(off.seq).value();
    return IntStream.rangeClosed(off.seq + 1, log.size())
            .anyMatch(seq -> log.timeMs(seq) < untilMs && held.event(off.agent, seq))
        || LongStream.rangeClosed(markers.firstWindow(), markers.lastWindow())
            .filter(w -> mission.endOf(w) <= untilMs && held.marker(off.agent, w))
            .anyMatch(w -> markers.lastSeq(off.agent, w) > off.seq);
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

  /** The losses that could hide a piece for this verdict, whatever the rest of the logs may say. */
  public Stream<Loss> mustDoubt(int place, long window) {
    return blocking(place, window, Held.EVERYTHING)
        .filter(loss -> !loss.late() || precedesClear(loss, place, window));
  }

  /** The same by what is sealed, with the late ones that were heard of before the window's end. */
  public Stream<Loss> mustDoubt(int place, long window, Hearing hearing, Held held) {
    return blocking(place, window, held)
        .filter(
            loss ->
                !loss.late()
                    || precedesClear(loss, place, window)
                    || hearing.knows(loss.agent(), loss.seq(), mission.endOf(window)));
  }

  /** Those that may come after a Clear, and must then mark it. */
  public Stream<Loss> mustMark(int place, long window) {
    return blocking(place, window, Held.EVERYTHING).filter(Loss::late);
  }

  /**
   * Whether the window's seal needs the event that tells of the loss. An off can seal without, and
   * an agent that does not count in the window is not awaited.
   */
  private boolean precedesClear(Loss loss, int place, long window) {
    OracleLog log = oracle.trace().log(loss.agent());
    return loss.seq() <= markers.lastSeq(loss.agent(), window)
        && reaches(loss.agent(), window - 1, place, window)
        && log.events(1, (int) loss.seq()).stream()
            .noneMatch(e -> e.type() == EventType.OFF && e.value() >= mission.endOf(window));
  }

  private Stream<Loss> blocking(int place, long window, Held held) {
    // Every agent has a loss after its last fix, and a large run has millions of verdicts.
    return losses.stream()
        .takeWhile(loss -> loss.fromMs() < mission.endOf(window))
        .filter(loss -> surelyBlocks(loss, place, window, held));
  }

  /** The losses for which a monitor may call this verdict's evidence lost. */
  public Stream<Loss> mayDoubt(int place, long window) {
    return mayDoubt(place, window, Held.NOTHING);
  }

  /** The same for a monitor that must heed what these later events take back. */
  public Stream<Loss> mayDoubt(int place, long window, Held held) {
    long endMs = mission.endOf(window);
    long countsFromMs = mission.startOf(window) - rule.withinMs() - lateMs() - 1;
    return losses.stream()
        .filter(
            loss -> {
              int agent = loss.agent();
              long toMs =
                  Math.min(
                      endMs,
                      Math.max(loss.fromMs() + 1, Math.max(loss.toMs(), loss.unsureUntilMs())));
              List<Limits.Breach> breaches = oracle.breaches(agent);
              // A breach voids the agent's reach, and one of its clock or an off also its spans.
              if (breaches.stream()
                  .anyMatch(b -> b.limit() == Limit.CLOCK || b.limit() == Limit.OFF)) {
                return true;
              }
              if (loss.fromMs() >= endMs
                  || toMs <= countsFromMs
                  || !mayCount(agent, place, Math.max(loss.fromMs(), countsFromMs), toMs)) {
                return false;
              }
              long arrivesMs =
                  Afterwards.firstMs(
                      loss.fromMs(),
                      toMs,
                      ms -> reach.possibly(agent, loss.anchor(), ms + 1, place));
              long atMs =
                  afterwards
                      .unrecovered(loss, toMs, held)
                      .nextPresent(Math.max(arrivesMs, countsFromMs));
              return !breaches.isEmpty()
                  || (atMs < toMs
                      && afterwards.possiblyLeaves(
                          agent, afterwards.bindingFix(loss, held), atMs, place));
            });
  }

  /** Whether the loss could hide a piece for this verdict that any monitor would have awaited. */
  public boolean surelyBlocks(Loss loss, int place, long window) {
    return surelyBlocks(loss, place, window, Held.EVERYTHING);
  }

  private boolean surelyBlocks(Loss loss, int place, long window, Held held) {
    // An agent that has broken a limit can lose evidence behind a Clear that was rightly given.
    return couldHide(loss, place, window, held)
        && oracle.breaches(loss.agent()).stream().allMatch(b -> b.seq() > loss.seq())
        && alwaysReached(
            loss.agent(),
            Math.min(
                    window,
                    mission.windowOf(
                        OracleServingPeriod.endOf(mission, loss.agent(), loss.fromMs()) - 1))
                - 1,
            place,
            window);
  }

  /** Whether a piece could be hidden in a loss, or with an agent that is never heard. */
  boolean lacksEvidence(int place, long window, List<Integer> neverHeard) {
    return neverHeard.stream()
            .anyMatch(agent -> reaches(agent, markers.firstWindow() - 1, place, window))
        || losses.stream()
            .takeWhile(loss -> loss.fromMs() < mission.endOf(window))
            .anyMatch(loss -> couldHide(loss, place, window, Held.EVERYTHING));
  }

  /** The witness is the first instant that counts, since the agent then has most time to leave. */
  private boolean couldHide(Loss loss, int place, long window, Held held) {
    int agent = loss.agent();
    long toMs = Math.min(loss.toMs(), mission.endOf(window));
    long countsFromMs = surelyCountsFromMs(window);
    long arrivesMs =
        Afterwards.firstMs(
            Math.max(loss.fromMs(), countsFromMs),
            toMs,
            ms -> reach.surely(agent, loss.anchor(), ms, place));
    for (OracleTerms.Stretch part : rule.terms().counted(agent, place, arrivesMs, toMs)) {
      long atMs = afterwards.unrecovered(loss, toMs, held).nextPresent(part.fromMs());
      if (atMs < part.toMs()) {
        return afterwards.surelyLeaves(
                agent, afterwards.laterFix(loss, loss.toMs() - 1, held), atMs, place)
            && alwaysReachedBy(agent, place, atMs);
      }
    }
    return false;
  }

  /**
   * Where an agent counts only at times, it must be in reach by then, and not just by a window's
   * end.
   */
  boolean alwaysReachedBy(int agent, int place, long timeMs) {
    return !rule.terms().narrows(place)
        || LongStream.range(
                markers.firstWindow() - 1,
                Math.max(
                    markers.firstWindow(),
                    Math.min(markers.lastWindow(), mission.windowOf(timeMs))))
            .allMatch(w -> reach.surely(agent, markers.anchor(agent, w), timeMs, place));
  }

  /** By how much a hidden action may be later than the agent's clock said. */
  private long lateMs() {
    return rule.type() == OracleRule.Type.OCCUPANCY ? 0 : mission.tolerance().clockMs();
  }

  boolean alwaysReached(int agent, long throughWindow, int place, long window) {
    for (long w = throughWindow; w >= markers.firstWindow() - 1; w--) {
      if (!isInReach(agent, w, place, window)) {
        return false;
      }
    }
    return true;
  }

  private boolean reaches(int agent, long anchorWindow, int place, long window) {
    Fix anchor = markers.anchor(agent, anchorWindow);
    return anyOwed(
        agent,
        anchorWindow,
        window,
        surelyCountsFromMs(window),
        (servingPeriod, byMs) ->
            unsealedTimes(agent, anchorWindow, place, window).stream()
                .filter(part -> part.toMs() > servingPeriod.fromMs() && part.fromMs() < byMs)
                .anyMatch(
                    part ->
                        reach.surely(
                            agent,
                            servingPeriod.anchor(anchor),
                            Math.min(byMs, part.toMs()),
                            place)));
  }

  /** The same, whenever the agent counts. */
  private boolean isInReach(int agent, long anchorWindow, int place, long window) {
    Fix anchor = markers.anchor(agent, anchorWindow);
    return anyOwed(
        agent,
        anchorWindow,
        window,
        surelyCountsFromMs(window),
        (servingPeriod, byMs) -> reach.surely(agent, servingPeriod.anchor(anchor), byMs, place));
  }

  /** When the agent counts, after what that window's marker seals and up to the other's end. */
  private List<OracleTerms.Stretch> unsealedTimes(
      int agent, long sealedWindow, int place, long window) {
    if (!rule.terms().narrows(place)) {
      return List.of(new OracleTerms.Stretch(0, mission.endOf(window)));
    }
    int seq = markers.lastSeq(agent, sealedWindow);
    Event last = seq == 0 ? null : oracle.trace().log(agent).event(seq);
    long offUntilMs =
        Math.max(
            last != null && last.type() == EventType.OFF ? last.value() : 0,
            untilOfOffThatSeals(agent, sealedWindow));
    return rule.terms()
        .counted(
            agent,
            place,
            Math.max(mission.startsMs(), Math.max(offUntilMs, mission.endOf(sealedWindow))),
            mission.endOf(window));
  }

  /**
   * An earlier window's off may be what seals just that far, and then an early return is still
   * unheard. It is 0 if there is no such off.
   */
  private long untilOfOffThatSeals(int agent, long sealedWindow) {
    OracleLog log = oracle.trace().log(agent);
    return offsCutShort.stream()
        .filter(off -> off.agent == agent)
        .map(off -> log.event(off.seq))
        .filter(off -> off.timeMs() < mission.startOf(sealedWindow))
        .filter(
            off ->
                markers.lastSeq(agent, mission.windowOf(Math.max(mission.startsMs(), off.timeMs())))
                    == off.seq())
        .mapToLong(Event::value)
        .filter(untilMs -> mission.windowOf(untilMs) == sealedWindow + 1)
        .max()
        .orElse(0);
  }

  private boolean mayCount(int agent, int place, long fromMs, long toMs) {
    return !rule.terms().narrows(place)
        || !rule.terms().counted(agent, place, fromMs - lateMs(), toMs + lateMs()).isEmpty();
  }

  private boolean mayReach(int agent, long anchorWindow, int place, long window) {
    Fix anchor = markers.anchor(agent, anchorWindow);
    long countsFromMs =
        mission.startOf(window) - rule.withinMs() - 2000 * Math.ceilDiv(lateMs(), 1000);
    return anyOwed(
        agent,
        anchorWindow,
        window,
        countsFromMs,
        (servingPeriod, byMs) ->
            reach.possibly(agent, servingPeriod.anchor(anchor), byMs, place)
                && mayCount(agent, place, mission.endOf(anchorWindow), byMs));
  }

  /**
   * Tests each serving period that is unsealed in the window or its lookback, with the end of that
   * part.
   */
  private boolean anyOwed(
      int agent,
      long sealedWindow,
      long window,
      long countsFromMs,
      BiPredicate<OracleServingPeriod, Long> test) {
    for (OracleServingPeriod servingPeriod : OracleServingPeriod.allOf(mission, agent)) {
      if (servingPeriod.fromMs() < mission.endOf(window)
          && servingPeriod.toMs() > Math.max(countsFromMs, mission.endOf(sealedWindow))
          && test.test(servingPeriod, Math.min(servingPeriod.toMs(), mission.endOf(window)))) {
        return true;
      }
    }
    return false;
  }

  private long surelyCountsFromMs(long window) {
    return mission.startOf(window)
        - rule.withinMs()
        - lateMs()
        + (rule.type() == OracleRule.Type.BUDGET ? 1000 : 0);
  }
}
