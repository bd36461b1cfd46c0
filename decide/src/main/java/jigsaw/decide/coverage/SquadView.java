package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Outline;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.StandDowns;
import org.jspecify.annotations.Nullable;

/**
 * A squad's coverage as one stream has reported it: an outline, and entries for single agents.
 * Either may be old, as a far squad sends few entries, and each is true by itself. Views are never
 * mixed: a total from one replica need not include an agent that only another has sealed.
 */
public final class SquadView {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Blocking blocking;
  private final SquadReach squadReach;

  /** By slot, what the stream has said. */
  private final Coverage[] entries;

  /** The same, {@linkplain Coverage#withOrders with the orders}. */
  private final Coverage[] agents;

  /**
   * The same without the serving periods that had ended by {@link #endedByMs}, and null if no other
   * is left.
   */
  private final @Nullable Coverage[] current;

  /**
   * The slots whose agents owe something from such a serving period. It holds up no later window.
   */
  private final BitSet lapsed = new BitSet();

  /** The slots whose agents are exempt in {@link LostHistory}, and have not marked it. */
  private final BitSet unheard = new BitSet();

  private long lostUntilMs;
  private long endedByMs;

  private final int revokedInChangeNumber;

  /** A guest's home knows nothing of this mission's versions. See {@code FoldedPlaces}. */
  private final boolean guest;

  private @Nullable Outline outline;

  /** The slots that the stream has filled. */
  private final BitSet reported = new BitSet();

  /** The slots of the agents that are declared lost, which block nothing. */
  private final BitSet lost = new BitSet();

  /**
   * The slots of the agents that have ever strayed. An outline may be older, so none speaks for
   * them.
   */
  private final BitSet strayed = new BitSet();

  /** By slot, how far each agent is sealed. A scan for blockers passes most over by this alone. */
  private final long[] sealedMs;

  private long leastSealedMs;
  private long leastMarkedMs;
  private long latestMarkedMs;
  private int leastChangeNumber;
  private int leastPastChangeNumber;
  private boolean summed;

  // A cache that only speeds up refusals: where each agent can have been by boxedByMs.
  private @Nullable Box[] boxes = {};
  private @Nullable Box squadBox;
  private long boxedByMs = -1;

  /** {@code roster} is each member's {@link Coverage#initial}. */
  SquadView(Rulebook rulebook, SquadReach squadReach, List<Coverage> roster, long endedByMs) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.squadReach = squadReach;
    this.endedByMs = endedByMs;
    this.entries = roster.toArray(Coverage[]::new);
    this.agents = entries.clone();
    this.current = new Coverage[entries.length];
    this.blocking = new Blocking(rulebook);
    this.guest = mission.isGuest(agents[0].agent());
    this.revokedInChangeNumber =
        roster.stream()
            .flatMap(entry -> Stream.ofNullable(mission.history().revocations().get(entry.agent())))
            .mapToInt(Revocation::changeNumber)
            .max()
            .orElse(0);
    sealedMs = new long[agents.length];
    for (int slot = 0; slot < agents.length; slot++) {
      lost.set(slot, mission.service(agents[slot].agent()).lost());
      derive(slot);
    }
  }

  public List<Coverage> agents() {
    return Arrays.asList(agents);
  }

  /** The entries that did not come from the roster. */
  List<Coverage> reported() {
    return reported.stream().mapToObj(slot -> entries[slot]).toList();
  }

  public Coverage of(int agent) {
    return agents[rulebook.roster().slotOf(agent)];
  }

  Coverage entryOf(int agent) {
    return entries[rulebook.roster().slotOf(agent)];
  }

  /** Changes what the stream has said of the agent. */
  void amend(int agent, UnaryOperator<Coverage> change) {
    put(change.apply(entryOf(agent)));
  }

  void put(Coverage coverage) {
    int slot = rulebook.roster().slotOf(coverage.agent());
    entries[slot] =
        mission.history().revokesAfter(coverage.changeNumber(), coverage.agent())
            ? coverage.beforeTheft(mission.trustedUntilMs(coverage.agent()))
            : coverage;
    reported.set(slot);
    strayed.set(slot, coverage.strayedSeq() > 0);
    derive(slot);
  }

  /** The serving periods that had ended by that time hold up no later window any more. */
  void endServingPeriodsBy(long timeMs) {
    endedByMs = timeMs;
    IntStream.range(0, entries.length).forEach(this::derive);
  }

  void loseHistoryUntil(long timeMs) {
    if (timeMs != lostUntilMs) {
      lostUntilMs = timeMs;
      IntStream.range(0, entries.length).forEach(this::derive);
    }
  }

  /** Whether some agent owes something that holds up no later window. */
  boolean hasLapsed() {
    return !lapsed.isEmpty() || !unheard.isEmpty();
  }

  boolean hasLapsed(int agent) {
    int slot = rulebook.roster().slotOf(agent);
    return lapsed.get(slot) || unheard.get(slot);
  }

  /** An outline does not say who is off, so such an entry may hide an exempt agent. */
  boolean hasEntriesFromBeforeLoss() {
    return lostUntilMs > 0
        && Arrays.stream(entries)
            .anyMatch(entry -> LostHistory.isUnmarked(entry, lostUntilMs, mission));
  }

  private void derive(int slot) {
    Coverage entry = entries[slot];
    unheard.set(
        slot,
        lostUntilMs > 0
            && entry.exemptFromMs(mission) < LostHistory.owedUntilMs(entry, lostUntilMs, mission));
    agents[slot] = entries[slot].withOrders(mission);
    StandDowns standDowns = mission.service(agents[slot].agent()).standDowns();
    Coverage servingPeriod = agents[slot];
    lapsed.clear(slot);
    while (servingPeriod != null
        && standDowns.nextFromMs(servingPeriod.sealedThroughMs()) <= endedByMs) {
      lapsed.set(slot, !lost.get(slot));
      servingPeriod = servingPeriod.ofNextServingPeriod(mission);
    }
    current[slot] = servingPeriod;
    sealedMs[slot] = servingPeriod == null ? Mission.NO_END : servingPeriod.sealedThroughMs();
    if (boxes.length > 0) {
      boxes[slot] = null;
    }
    squadBox = null;
    summed = false;
  }

  /** An outline from before a revocation may rest on the stolen key. */
  void put(Outline next) {
    outline = next.changeNumber() < revokedInChangeNumber ? null : next;
  }

  @Nullable Outline outline() {
    return outline;
  }

  boolean hasOutOfBoundsAgents() {
    return !strayed.isEmpty();
  }

  boolean hasUnsealedOutOfBoundsAgents() {
    return strayed.stream().anyMatch(slot -> agents[slot].strayed());
  }

  /** The first window in {@code [from, cap]} in which one of these agents blocks the place. */
  public long firstBlocked(Rule rule, int place, long from, long cap, long horizonMs) {
    from = exemptTo(rule, place, from, cap);
    if (from >= cap || owesThePast(rule, place)) {
      return from;
    }
    if (!mayBlock(rule, place, mission.startOf(cap), horizonMs)) {
      return cap;
    }
    Box target = targetOf(rule, place);
    for (int slot = nextSuspect(0, target, cap); slot >= 0; ) {
      cap = blocking.first(currentOf(slot), rule, place, from, cap);
      slot = cap > from ? nextSuspect(slot + 1, target, cap) : -1;
    }
    return Math.max(from, cap);
  }

  /** The agents that block the place in the window. */
  List<Coverage> blockers(Rule rule, int place, long window, long horizonMs) {
    boolean far =
        outline != null
            && squadReach.firstInReach(outline, rule, place, window, window + 1) > window;
    if ((far && !hasOutOfBoundsAgents())
        || !mayBlock(rule, place, mission.endOf(window), horizonMs)) {
      return List.of();
    }
    List<Coverage> blockers = new ArrayList<>();
    Box target = targetOf(rule, place);
    long cap = window + 1;
    for (int slot = nextSuspect(0, target, cap);
        slot >= 0;
        slot = nextSuspect(slot + 1, target, cap)) {
      if ((!far || strayed.get(slot))
          && blocking.first(currentOf(slot), rule, place, window, cap) < cap) {
        blockers.add(agents[slot]);
      }
    }
    return blockers;
  }

  /** Holds every place that one of these agents blocks under {@code scope: reach}. */
  Box reach(long horizonMs) {
    return outline != null && !hasOutOfBoundsAgents()
        ? squadReach.by(horizonMs, outline)
        : entriesReach(horizonMs);
  }

  /** Whether the place was added by a change, and its lookback is not yet folded. */
  boolean owesThePast(Rule rule, int place) {
    int added = rule.span(place).changeNumber();
    return added > 0 && !guest && pastChangeNumber() < added;
  }

  /** The latest version for whose places its replica has folded every agent's past. */
  int pastChangeNumber() {
    sumUp();
    return Math.max(leastPastChangeNumber, outline == null ? 0 : outline.pastChangeNumber());
  }

  /** From when a change applies that its replica had not heard of, or {@link Mission#NO_END}. */
  long outdatedFromMs() {
    int heard = outline == null ? 0 : outline.changeNumber();
    if (heard >= mission.changeNumber() || guest) {
      return Mission.NO_END;
    }
    sumUp();
    return mission.history().agreesWithUntilMs(Math.max(heard, leastChangeNumber));
  }

  /** The time before which it has markers of every agent that is still awaited. */
  long markedThroughMs() {
    sumUp();
    return Math.max(leastMarkedMs, outline == null ? 0 : squadReach.markedThroughMs(outline));
  }

  /** The end of the last window that any entry seals. */
  long latestMarkedMs() {
    sumUp();
    return latestMarkedMs;
  }

  /** The lost agents that leave the place in doubt in the window. */
  Losses losses(Rule rule, int place, long window, long cap) {
    Losses losses = Losses.NONE;
    for (int slot = unheard.nextSetBit(0); slot >= 0; slot = unheard.nextSetBit(slot + 1)) {
      losses = losses.plus(blocking.ofExempt(entries[slot], lostUntilMs, rule, place, window));
    }
    long exemptTo = exemptTo(rule, place, window, cap);
    if (exemptTo > window) {
      return losses.until(exemptTo);
    }
    for (int slot = lost.nextSetBit(0); slot >= 0; slot = lost.nextSetBit(slot + 1)) {
      losses = losses.plus(blocking.ofLost(agents[slot], rule, place, window));
    }
    for (int slot = lapsed.nextSetBit(0); slot >= 0; slot = lapsed.nextSetBit(slot + 1)) {
      losses =
          losses.plus(blocking.ofEndedServingPeriods(agents[slot], endedByMs, rule, place, window));
    }
    return losses;
  }

  /** Whether the whole log of a lost agent has turned up after all. */
  boolean hasRecovered() {
    return lost.stream()
        .mapToObj(slot -> agents[slot])
        .anyMatch(agent -> mission.service(agent.agent()).isOverBy(agent.sealedThroughMs()));
  }

  /** The first window in {@code [from, cap]} for which the outline is not enough. */
  private long exemptTo(Rule rule, int place, long from, long cap) {
    if (outline == null) {
      return from;
    }
    for (int slot = strayed.nextSetBit(0); slot >= 0; slot = strayed.nextSetBit(slot + 1)) {
      cap = blocking.first(agents[slot], rule, place, 0, cap);
    }
    return squadReach.firstInReach(outline, rule, place, from, cap);
  }

  /** What an agent must reach to block the place, or null if any agent does. */
  private static @Nullable Box targetOf(Rule rule, int place) {
    return rule.spec().scope() == RuleSpec.Scope.REACH ? rule.places().shape(place).box() : null;
  }

  /** The next slot whose agent may block the target before that window, or -1. */
  private int nextSuspect(int fromSlot, @Nullable Box target, long cap) {
    long capMs = mission.startOf(cap);
    for (int slot = fromSlot; slot < sealedMs.length; slot++) {
      if (sealedMs[slot] < capMs
          && !lost.get(slot)
          && (target == null || boxOf(slot).intersects(target))) {
        return slot;
      }
    }
    return -1;
  }

  /** {@code horizonMs} is the latest end of any window that is asked about. */
  private boolean mayBlock(Rule rule, int place, long endMs, long horizonMs) {
    sumUp();
    return leastSealedMs < endMs
        && (entriesReach(horizonMs).intersects(rule.places().shape(place).box())
            || rule.spec().scope() == RuleSpec.Scope.FLEET);
  }

  private void sumUp() {
    if (summed) {
      return;
    }
    leastSealedMs = Long.MAX_VALUE;
    leastMarkedMs = Long.MAX_VALUE;
    latestMarkedMs = 0;
    leastChangeNumber = Integer.MAX_VALUE;
    leastPastChangeNumber = Integer.MAX_VALUE;
    for (int slot = 0; slot < agents.length; slot++) {
      Coverage agent = agents[slot];
      leastChangeNumber = Math.min(leastChangeNumber, agent.changeNumber());
      leastPastChangeNumber = Math.min(leastPastChangeNumber, agent.pastChangeNumber());
      latestMarkedMs = Math.max(latestMarkedMs, agent.markedEndMs());
      if (agent.isAwaited(mission)) {
        leastMarkedMs = Math.min(leastMarkedMs, agent.owesFromMs(mission));
      }
      if (canBlock(slot)) {
        leastSealedMs = Math.min(leastSealedMs, agent.sealedThroughMs());
      }
    }
    summed = true;
  }

  private boolean canBlock(int slot) {
    return !lost.get(slot) && !mission.service(agents[slot].agent()).isOverBy(sealedMs[slot]);
  }

  /** Of a slot that can block. */
  private Coverage currentOf(int slot) {
    return Objects.requireNonNull(current[slot]);
  }

  private Box entriesReach(long horizonMs) {
    if (horizonMs != boxedByMs) {
      boxedByMs = horizonMs;
      boxes = new Box[agents.length];
      squadBox = null;
    }
    if (squadBox == null) {
      Box union = null;
      for (int slot = 0; slot < agents.length; slot++) {
        if (canBlock(slot)) {
          union = union == null ? boxOf(slot) : union.union(boxOf(slot));
        }
      }
      squadBox = union == null ? Box.EVERYWHERE : union;
    }
    return squadBox;
  }

  private Box boxOf(int slot) {
    Box box = boxes[slot];
    if (box == null) {
      box = boxOf(currentOf(slot));
      boxes[slot] = box;
    }
    return box;
  }

  private Box boxOf(Coverage servingPeriod) {
    AgentSpec spec =
        mission
            .rosterHistory(servingPeriod.agent())
            .loosestInServingPeriod(servingPeriod.sealedThroughMs(), servingPeriod.anchor());
    Box box =
        servingPeriod.strayed()
            ? Box.EVERYWHERE
            : rulebook.reach().boxWithinRange(spec, servingPeriod.anchor(), boxedByMs);
    Coverage next = servingPeriod.ofNextServingPeriod(mission);
    return next == null || next.sealedThroughMs() > boxedByMs ? box : box.union(boxOf(next));
  }
}
