package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.BoxIndex;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.report.Outline;
import jigsaw.core.rule.PlaceState.Suspect;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.region.state.AwaitedShares;
import jigsaw.decide.region.state.FoldedPlaces;
import jigsaw.decide.region.state.OutOfBoundsArea;
import jigsaw.decide.region.state.OutOfBoundsPiece;
import org.jspecify.annotations.Nullable;

/** Who blocks which place, by all squads' coverage. */
public final class FleetCoverage {
  public static final int NO_SQUAD = BoxIndex.NONE;

  /** Added to the saved number of squads while a review of lost windows is due. */
  private static final long LOSSES_CHANGED = 1L << 32;

  private Roster roster;
  private SquadCoverage[] squads = {};
  private final BitSet changed = new BitSet();

  private final FoldedPlaces folded;
  private final AwaitedShares shares;
  private Mission mission;
  private long[] revisions;
  private long revision;
  private List<SquadCoverage> withLosses;
  private LostHistory lostHistory = LostHistory.NONE;
  private boolean lossesChanged;
  private long nowMs;
  private long horizonMs;

  /** The markers of the windows before this time are overdue. */
  private long overdueToMs = -1;

  private long news;
  private @Nullable SquadBounds squadBounds;

  /** The squads that a snapshot has yet to encode. Keep one before it changes. */
  private DeferredWriter.Pieces unsaved = DeferredWriter.Pieces.none();

  /** By squad. A large fleet is mostly far from any one place. */
  private BoxIndex reaches;

  /** A place is complete before {@code window}, in which {@code squad} blocks it, if any does. */
  public record Block(long window, int squad) {}

  public FleetCoverage(Rulebook rulebook) {
    folded = new FoldedPlaces(rulebook);
    shares = new AwaitedShares(rulebook);
    follow(rulebook);
  }

  /** Keeps what the squads have reported, as far as it holds in this version of the mission. */
  public void follow(Rulebook rulebook) {
    unsaved.keepAll();
    SquadCoverage[] former = squads;
    roster = rulebook.roster();
    mission = rulebook.mission();
    folded.follow(rulebook);
    shares.follow(rulebook);
    squadBounds = null;

    squads = new SquadCoverage[roster.squadCount()];
    Arrays.setAll(squads, squad -> new SquadCoverage(rulebook, squad));
    for (int squad = 0; squad < former.length; squad++) {
      squads[squad].takeOver(former[squad]);
    }
    follow(lostHistory);
    withLosses.forEach(squad -> squad.endServingPeriodsBy(overdueToMs));
    reaches = new BoxIndex(squads.length, squad -> squads[squad].reach(horizonMs));
    revisions = new long[squads.length];
    Arrays.fill(revisions, ++revision);
  }

  public void follow(LostHistory next) {
    lostHistory = next;
    Arrays.stream(squads).forEach(squad -> squad.follow(next));
    withLosses = Arrays.stream(squads).filter(SquadCoverage::mayHaveLosses).toList();
  }

  /** Those of this shard's lost times that the agent has not marked. */
  public RangeSet unheardTimes(int agent) {
    RangeSet lost = lostHistory.ownTimes();
    return lost.isEmpty()
        ? lost
        : lost.within(of(agent).markedEndMs(), mission.service(agent).leavesMs() - 1);
  }

  /** No window that ends after the horizon will be asked about. */
  public void advanceTo(long timeMs, long newHorizonMs) {
    if (newHorizonMs != horizonMs) {
      reaches.forgetAll();
    }
    nowMs = timeMs;
    horizonMs = newHorizonMs;
    long overdueMs = mission.startOf(WindowProgress.at(mission, timeMs).overdue());
    if (overdueMs != overdueToMs) {
      overdueToMs = overdueMs;
      IntStream.range(0, squads.length)
          .filter(squad -> squads[squad].endServingPeriodsBy(overdueMs))
          .forEach(this::noteChange);
    }
  }

  public long horizonMs() {
    return horizonMs;
  }

  /** Whether this holds for any one replica's view of the agent's squad. */
  public boolean anyViewOf(int agent, Predicate<SquadView> test) {
    return squads[roster.squadOf(agent)].anyView(test);
  }

  public long nowMs() {
    return nowMs;
  }

  public void accept(long stream, Coverage coverage) {
    int squad = roster.squadOf(coverage.agent());
    lossesChanged = lossesChanged || squads[squad].mayResolveLoss(stream, coverage);
    unsaved.keep(squad);
    squads[squad].accept(stream, coverage, nowMs);
    noteChange(squad);
  }

  public void accept(long stream, Outline outline) {
    unsaved.keep(outline.squad());
    squads[outline.squad()].accept(stream, outline);
    noteChange(outline.squad());
  }

  /** Forgets what any stream has said of the squad. */
  public void closeStreamsOf(int squad) {
    unsaved.keep(squad);
    squads[squad].closeStreams();

    noteChange(squad);
  }

  /** See {@link FoldedPlaces}. */
  public void setFolded(String region, Map<Long, RangeSet> windows) {
    if (folded.set(region, windows)) {
      IntStream.range(0, squads.length)
          .filter(squad -> mission.homes().homeOfSquad(roster.squadName(squad)).equals(region))
          .forEach(this::noteChange);
      noteNews();
    }
  }

  public AwaitedShares shares() {
    return shares;
  }

  public FoldedPlaces folded() {
    return folded;
  }

  public boolean isGuest(int squad) {
    return squads[squad].isGuest();
  }

  public int firstMemberOf(int squad) {
    return roster.members(squad).getFirst();
  }

  public Collection<List<Integer>> guestSquadsByHome() {
    return IntStream.range(0, squads.length)
        .filter(this::isGuest)
        .boxed()
        .collect(
            Collectors.groupingBy(
                squad -> mission.homes().homeOfSquad(roster.squadName(squad)),
                TreeMap::new,
                Collectors.toList()))
        .values();
  }

  public int pastChangeNumber(int squad) {
    return squads[squad].pastChangeNumber();
  }

  public List<List<Coverage>> views(int squad, int pastChangeNumber) {
    return squads[squad].reportedViews(pastChangeNumber);
  }

  public long revisionOf(int squad) {
    return revisions[squad];
  }

  /** The squads that may block a place in these boxes, up to so long after the horizon. */
  public RangeSet near(List<Box> shardArea, long aheadMs) {
    RangeSet near = new RangeSet();
    for (int squad = 0; squad < squads.length; squad++) {
      if (squads[squad].isNear(shardArea, reaches.get(squad), aheadMs)) {
        near.add(squad, squad);
      }
    }
    return near;
  }

  public void closeStream(long stream) {
    unsaved.keepAll();
    for (int squad = 0; squad < squads.length; squad++) {
      if (squads[squad].closeStream(stream)) {
        noteChange(squad);
      }
    }
  }

  /** The squads whose coverage has changed since the last call. */
  public int[] takeChanged() {
    int[] taken = changed.stream().toArray();
    changed.clear();
    return taken;
  }

  /** The first block in {@code [from, cap)}. The search starts at the squad likeliest to block. */
  public Block firstBlock(Rule rule, int place, long from, long cap, int likeliest) {
    int blocking = NO_SQUAD;
    Box target = targetOf(rule, place);
    for (int squad = firstNear(likeliest, likeliest, target);
        squad != NO_SQUAD && cap > from;
        squad = nextNearAfter(squad, likeliest, target)) {
      long blocked =
          squads[squad].countsAt(rule, place)
              ? squads[squad].firstBlocked(rule, place, from, cap, horizonMs)
              : cap;
      if (blocked < cap) {
        cap = blocked;
        blocking = squad;
      }
    }
    return firstOwedByRegions(rule, place, from, cap, blocking);
  }

  /**
   * The agents that block the window, each with the time through which it is sealed. Null if the
   * window lacks more than their unsealed events, as while a squad still reads the place's past.
   */
  public @Nullable List<Suspect> unsealedAgents(Rule rule, int place, long window) {
    if (firstOwedByRegions(rule, place, window, window + 1, NO_SQUAD).window() == window) {
      return null;
    }
    List<Suspect> unsealed = new ArrayList<>();
    Box target = targetOf(rule, place);
    for (int squad = reaches.next(0, squads.length, target);
        squad != NO_SQUAD;
        squad = reaches.next(squad + 1, squads.length, target)) {
      if (squads[squad].firstBlocked(rule, place, window, window + 1, horizonMs) == window) {
        List<Coverage> blockers = squads[squad].fewestBlockers(rule, place, window, horizonMs);
        if (blockers == null || blockers.isEmpty()) {
          return null;
        }
        blockers.forEach(one -> unsealed.add(new Suspect(one.agent(), one.sealedThroughMs())));
      }
    }
    return unsealed;
  }

  public int squadOf(int agent) {
    return roster.squadOf(agent);
  }

  /** The block so far, or an earlier one by what another region has yet to fold or send. */
  private Block firstOwedByRegions(Rule rule, int place, long from, long cap, int blocking) {
    for (FoldedPlaces.Owed owed : folded.owedAt(rule, place)) {
      if (squads[owed.squad()].isHeard() && owed.windows().nextPresent(from) < cap) {
        cap = owed.windows().nextPresent(from);
        blocking = owed.squad();
      }
    }
    cap = Math.min(cap, shares.firstAwaited(rule, place, from));
    for (OutOfBoundsArea outOfBoundsArea : folded.outOfBoundsAreas()) {
      if (!mission.isForeign(rule.index(), place)
          && outOfBoundsArea.box().intersects(rule.places().shape(place).box())) {
        cap = Math.min(cap, outOfBoundsArea.window());
      }
    }
    for (OutOfBoundsPiece outOfBoundsPiece : outOfBoundsPiecesTo(rule, place)) {
      cap = Math.min(cap, outOfBoundsPiece.windows().nextPresent(from));
    }
    return new Block(Math.max(from, cap), blocking);
  }

  /**
   * The first squad in reach from that one on, in a round that begins and ends at {@code start}.
   */
  private int firstNear(int from, int start, Box target) {
    int found = reaches.next(from, squads.length, target);
    return found != BoxIndex.NONE ? found : reaches.next(0, start, target);
  }

  private int nextNearAfter(int squad, int start, Box target) {
    return squad >= start
        ? firstNear(squad + 1, start, target)
        : reaches.next(squad + 1, start, target);
  }

  private List<OutOfBoundsPiece> outOfBoundsPiecesTo(Rule rule, int place) {
    long key = HotPlaces.key(rule.index(), place);
    return folded.awaitedOutOfBoundsPieces(outOfBoundsPiece -> outOfBoundsPiece.place() == key);
  }

  /** What the place lacks for the window from the agents that block it, as a new list. */
  public List<Missing> blockers(Rule rule, int place, long window) {
    List<Missing> missing = new ArrayList<>();
    Box target = targetOf(rule, place);
    long endMs = mission.endOf(window);
    for (int squad = reaches.next(0, squads.length, target);
        squad != NO_SQUAD;
        squad = reaches.next(squad + 1, squads.length, target)) {
      if (squads[squad].countsAt(rule, place)) {
        for (Coverage agent : squads[squad].blockers(rule, place, window, horizonMs)) {
          missing.addAll(agent.missingThrough(endMs));
        }
      }
    }
    return missing;
  }

  /**
   * Counts what can change who blocks a past window: seals, and changes of the mission. Unlike the
   * revision, it is the same on every member.
   */
  public long news() {
    return news;
  }

  public void noteNews() {
    news++;
  }

  /** Grows with every change of coverage, from 1. */
  public long revision() {
    return revision;
  }

  /** The first squad from {@code from} on that has changed since the revision, if any. */
  public int nextChangedSince(long since, int from) {
    for (int squad = from; squad < squads.length; squad++) {
      if (revisions[squad] > since) {
        return squad;
      }
    }
    return NO_SQUAD;
  }

  /** What a squad must reach to block the place. Any squad may owe an added place its past. */
  private static Box targetOf(Rule rule, int place) {
    return rule.spec().scope() == RuleSpec.Scope.FLEET || rule.span(place).changeNumber() > 0
        ? Box.EVERYWHERE
        : rule.places().shape(place).box();
  }

  private void noteChange(int squad) {
    changed.set(squad);
    reaches.forget(squad);
    revisions[squad] = ++revision;
  }

  /** What lost agents leave in doubt from the window on. */
  public Losses losses(Rule rule, int place, long window) {
    Losses losses = Losses.NONE;
    for (int i = 0; i < withLosses.size(); i++) {
      losses = losses.plus(withLosses.get(i).losses(rule, place, window, horizonMs));
    }
    return losses;
  }

  /** The lost agents that an open window's record names. */
  public List<Missing> knownLosses(Rule rule, int place, long window) {
    return withLosses.stream()
        .flatMap(squad -> squad.knownLosses(rule, place, window).missing().stream())
        .toList();
  }

  /** The first window after this one for which those may differ. */
  public long knownLossesTo(Rule rule, int place, long window) {
    long to = Long.MAX_VALUE;
    for (int i = 0; i < withLosses.size(); i++) {
      to = Math.min(to, withLosses.get(i).knownLosses(rule, place, window).to());
    }
    return to;
  }

  /** Whether, since the last call, something has come that may resolve such doubts. */
  public boolean takeLossesChanged() {
    boolean taken = lossesChanged;
    lossesChanged = false;
    return taken;
  }

  /** Names the first squad, by one of its agents, that owes the place its past after a change. */
  public List<Missing> folding(Rule rule, int place, long window) {
    Span span = rule.span(place);
    long latestMs = rule.mission().history().latestFromMs();
    long changedMs =
        span.changeNumber() > 0
            ? span.fromMs()
            : rule.summary().owedFromMs(latestMs) == Mission.NO_END ? 0 : latestMs;
    for (int squad = 0; changedMs > 0 && squad < squads.length; squad++) {
      Coverage late = squads[squad].folding(rule, place, window);
      if (late != null) {
        long sinceMs =
            Math.max(0, Math.min(changedMs, rule.mission().startOf(window)) - rule.lookbackMs());
        return List.of(new Missing(late.agent(), 1, Missing.OPEN, sinceMs, Missing.Cause.FOLDING));
      }
    }
    for (FoldedPlaces.Owed owed : folded.owedAt(rule, place)) {
      if (squads[owed.squad()].isHeard() && owed.windows().contains(window)) {
        long sinceMs = Math.max(0, mission.startOf(window) - rule.lookbackMs());
        return List.of(new Missing(owed.agent(), 1, Missing.OPEN, sinceMs, Missing.Cause.FOLDING));
      }
    }
    // One that is no guest yet cannot be named. Its row is on its way.
    return outOfBoundsPiecesTo(rule, place).stream()
        .filter(
            outOfBoundsPiece ->
                outOfBoundsPiece.windows().first(0) <= window
                    && folded.agentOf(outOfBoundsPiece) != BorderNames.UNKNOWN)
        .map(
            outOfBoundsPiece ->
                new Missing(
                    folded.agentOf(outOfBoundsPiece),
                    1,
                    Missing.OPEN,
                    mission.startOf(outOfBoundsPiece.windows().first(0)),
                    Missing.Cause.FOLDING))
        .toList();
  }

  public Coverage of(int agent) {
    return squads[roster.squadOf(agent)].best(agent);
  }

  /** The most that the agent has ever been sealed through. */
  public long sealedSeq(int agent) {
    return marksOf(agent).seq(roster.slotOf(agent));
  }

  public AgentSeal sealed(int agent) {
    return marksOf(agent).sealed(roster.slotOf(agent));
  }

  /** The agent's seals count only up to that time. */
  public void revoke(int agent, long trustedMs) {
    unsaved.keep(roster.squadOf(agent));
    marksOf(agent).revoke(roster.slotOf(agent), trustedMs, nowMs);
  }

  /** See {@link SquadCoverage#endStolenOff}. */
  public void endStolenOff(int agent) {
    int squad = roster.squadOf(agent);
    unsaved.keep(squad);
    squads[squad].endStolenOff(agent);
    reaches.forget(squad);
    revisions[squad] = ++revision;
  }

  private SealMarks marksOf(int agent) {
    return squads[roster.squadOf(agent)].marks();
  }

  /** Of each squad, what this shard may not have judged yet. */
  public void addNeeds(NeededEvidence needs) {
    for (int squad = 0; squad < squads.length; squad++) {
      long window = mission.windowOf(squads[squad].markedThroughMs()) - Rulebook.SPARE_WINDOWS;
      needs.holdSquadFrom(roster.members(squad), mission.startOf(window));
    }
  }

  public SquadBounds squadBounds() {
    squadBounds = squadBounds == null ? new SquadBounds(mission, roster) : squadBounds;
    return squadBounds;
  }

  /** A far shard is told only this of the agent, unless it has been declared lost. */
  public long squadMarkedThroughMs(int agent) {
    return squads[roster.squadOf(agent)].markedThroughMs();
  }

  /** No honest agent can add an event before this time. */
  public long markedThroughMs() {
    return Arrays.stream(squads)
        .mapToLong(SquadCoverage::markedThroughMs)
        .min()
        .orElse(Mission.NO_END);
  }

  public void write(DeferredWriter out) {
    unsaved.keepAll();
    out.now().varint(news).varint(squads.length + (lossesChanged ? LOSSES_CHANGED : 0));
    unsaved = out.later(squads.length, (to, squad) -> squads[squad].write(to));
  }

  public void restore(ByteReader in) {
    news = in.varint();
    long count = in.varint();
    lossesChanged = count >= LOSSES_CHANGED;
    if (count % LOSSES_CHANGED != squads.length) {
      throw new MalformedException("the shard's state has other squads than the mission");
    }
    Arrays.stream(squads).forEach(squad -> squad.restore(in));
    reaches.forgetAll();
    changed.clear();
  }
}
