package jigsaw.decide.urgency;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.geo.Box;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.settle.Forecast;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's places are so near their limit that their pieces should hurry. It changes no
 * verdict.
 */
public final class Hints {
  /** A squad is asked for its agents' own entries so many windows before they can matter. */
  private static final int NEAR_LEAD_WINDOWS = 3;

  /** A place that is already broken needs no hints until the next window is this near. */
  private static final long LEAD_MS = 1000;

  /** The breach of a window that begins this soon cannot wait for an ordinary commit. */
  private static final long IMMINENT_MS = 200;

  /**
   * A hot place makes all its agents' pieces urgent. With more agents, that delays every verdict.
   */
  private static final int MOST_HINTED_AGENTS = 1000;

  /**
   * A crowd is proved only by the next events of those already inside. Were they hinted after the
   * newcomer, those events would make a second pass, so a full cell is hot beforehand. Where most
   * cells hold one agent that would be all traffic, hence a bound.
   */
  private static final int MOST_HINTED_OCCUPANTS = 100;

  private final Rulebook rulebook;
  private final Mission mission;
  private final Roster roster;
  private final PlaceDeciders placeDeciders;
  private final FleetCoverage coverage;
  private final List<Box> shardArea;
  private final NearZones nearZones;
  private final BitSet maybeHot = new BitSet();
  private final BitSet maybeFull = new BitSet();
  private final BitSet maybeAnticipated = new BitSet();

  private final BitSet mayHaveNews = new BitSet();

  /** The places that have an outlook. No others are ever hot. */
  private final BitSet watched = new BitSet();

  /** The places found crowded in the present second. Counting is too slow to do for each report. */
  private final BitSet crowded = new BitSet();

  private long countedInSecond;
  private long decidedMs;

  public Hints(
      Rulebook rulebook, PlaceDeciders placeDeciders, FleetCoverage coverage, List<Box> shardArea) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.roster = rulebook.roster();
    this.placeDeciders = placeDeciders;
    this.coverage = coverage;
    this.shardArea = shardArea;
    nearZones = new NearZones(rulebook, placeDeciders.all());
    for (int i = 0; i < placeDeciders.all().size(); i++) {
      watched.set(i, !outlookOf(placeDeciders.get(i)).equals(Outlook.NONE));
    }
  }

  public void advanceTo(long nowMs) {
    decidedMs = nowMs;
    nearZones.advanceTo(nowMs);
  }

  public NearZones nearZones() {
    return nearZones;
  }

  public void mayBeHot(BitSet changedPlaces) {
    maybeHot.or(changedPlaces);
    maybeFull.or(changedPlaces);
    maybeAnticipated.or(changedPlaces);
    mayHaveNews.or(changedPlaces);
  }

  /** Names each place that has changed since the last call, or else all, by its hot key. */
  public void takeChangedPlaces(boolean all, LongConsumer place) {
    mayHaveNews.set(0, all ? placeDeciders.all().size() : 0);
    mayHaveNews.stream().forEach(number -> place.accept(placeDeciders.get(number).hotKey()));
    mayHaveNews.clear();
  }

  /** What counts now at an owned place. */
  public PlaceNews newsOf(int rule, int place) {
    return placeDeciders.of(rule, place).findings().state().news(decidedMs);
  }

  /**
   * What an owned place demands if agents ask there before they act. A zone that is near its limit
   * then wants even its small emissions soon, since they decide whether a large one would fit.
   */
  public long demandForQuestions(int rule, int place) {
    PlaceDecider zone = placeDeciders.of(rule, place);
    PlaceState state = zone.findings().state();
    if (!NearZones.isZone(rulebook.rules().get(rule)) || !state.usage(decidedMs).close()) {
      return Demands.NO_DEMAND;
    }
    return isCrowded(state.outlook().activeSquads(decidedMs))
        ? Demands.SQUADS_ONLY
        : Demands.LEAST_OF_AGENTS;
  }

  /** The time up to which the shard has decided. */
  public long decidedMs() {
    return decidedMs;
  }

  public void anyMayBeHot() {
    mayBeHot(watched);
  }

  /** The squads whose outlines are not enough here, so that each agent's entry is needed. */
  public RangeSet nearSquads() {
    RangeSet near = coverage.near(shardArea, NEAR_LEAD_WINDOWS * mission.windowMs());
    placeDeciders.addAwaitedSquads(near);
    return near;
  }

  /** What these facts, all of one owned place, would do to it right now. */
  public Forecast forecast(List<Fact> unmerged, long nowMs) {
    int number = placeDeciders.numberOf(unmerged.getFirst().rule(), unmerged.getFirst().place());
    PlaceDecider placeDecider = placeDeciders.get(number);
    PlaceState ahead =
        canStillBreak(placeDecider, nowMs)
            ? placeDecider.findings().state().preview(unmerged, nowMs)
            : null;
    if (ahead == null) {
      return Forecast.NOTHING;
    }
    List<PlaceState.Finding> findings = new ArrayList<>();
    RangeSet open = openWindows(placeDecider, nowMs);
    long last = mission.windowOf(nowMs + IMMINENT_MS);
    for (long window = mission.windowOf(nowMs - PlaceState.PREVIEW_MS); window <= last; window++) {
      PlaceState.Finding finding =
          placeDecider.isInForce(window) && !placeDecider.findings().isBroken(window)
              ? ahead.judge(window)
              : null;
      if (finding != null) {
        findings.add(finding);
        open.remove(window, window);
      }
    }
    return new Forecast(demandOf(number, ahead.outlook(), open, nowMs), findings);
  }

  /** What the place needs for those windows. One with too many agents asks nothing of them. */
  private long demandOf(int number, Outlook place, RangeSet windows, long nowMs) {
    if (crowded.get(number)) {
      return Demands.SQUADS_ONLY;
    }
    long demand = Demands.NO_DEMAND;
    for (long window = windows.nextPresent(0);
        window != Long.MAX_VALUE;
        window = windows.nextPresent(window + 1)) {
      long atMs = Math.clamp(nowMs, mission.startOf(window), mission.endOf(window) - 1);
      demand = Math.max(demand, place.demand(nowMs, atMs));
    }
    if (demand > Demands.SQUADS_ONLY && isCrowded(place.activeSquads(nowMs))) {
      crowded.set(number);
      return Demands.SQUADS_ONLY;
    }
    return demand;
  }

  /** One that proves the same window without the regions of these guest squads, if there is one. */
  public @Nullable EventRequest without(EventRequest request, List<Integer> silent) {
    List<Integer> squads =
        coverage.guestSquadsByHome().stream()
            .filter(ofHome -> !Collections.disjoint(ofHome, silent))
            .flatMap(List::stream)
            .toList();
    return placeDeciders
        .of(request.rule(), request.place())
        .findings()
        .requestWithout(request.window(), squads);
  }

  /** The answers of those of its squads that are delegates, which nobody need be asked for. */
  public List<EventResponse> delegatesAnswersTo(EventRequest request) {
    return placeDeciders.of(request.rule(), request.place()).findings().delegatesAnswersTo(request);
  }

  /** The places whose agents are hinted. */
  public HotPlaces hotPlaces() {
    return demands().ofAgents().places();
  }

  public Demands demands() {
    long nowMs = decidedMs;
    if (nowMs / 1000 != countedInSecond) {
      countedInSecond = nowMs / 1000;
      crowded.clear();
    }
    Map<Long, Long> demands = new HashMap<>();
    maybeHot.and(watched);
    for (int i = maybeHot.nextSetBit(0); i >= 0; i = maybeHot.nextSetBit(i + 1)) {
      PlaceDecider placeDecider = placeDeciders.get(i);
      // A broken place stays near its limit for a whole lookback, and this runs often.
      RangeSet open = openWindows(placeDecider, nowMs);
      if (open.isEmpty()) {
        continue;
      }
      long demand = demandOf(i, outlookOf(placeDecider), open, nowMs);
      if (demand != Demands.NO_DEMAND) {
        demands.put(placeDecider.hotKey(), demand);
      } else if (open.contains(mission.windowOf(nowMs))) {
        maybeHot.clear(i);
      }
    }
    return new Demands(demands);
  }

  /** The places that {@link #hotPlaces} has left out for their many agents. */
  public HotPlaces crowdedPlaces() {
    return new HotPlaces(
        crowded.stream().mapToObj(i -> placeDeciders.get(i).hotKey()).collect(Collectors.toSet()));
  }

  /** Some or all of the places that one more agent would break. */
  public HotPlaces fullPlaces() {
    long nowMs = decidedMs;
    Set<Long> full = new HashSet<>();
    int occupants = 0;
    maybeFull.and(watched);
    for (int i = maybeFull.nextSetBit(0); i >= 0; i = maybeFull.nextSetBit(i + 1)) {
      PlaceDecider placeDecider = placeDeciders.get(i);
      int inside = outlookOf(placeDecider).occupantsIfFull();
      if (inside == 0) {
        maybeFull.clear(i);
      } else if (occupants + inside <= MOST_HINTED_OCCUPANTS
          && canStillBreak(placeDecider, nowMs)) {
        occupants += inside;
        full.add(placeDecider.hotKey());
      }
    }
    return new HotPlaces(full);
  }

  /** The requests that would prove the likely breaches of the seconds that hold these two times. */
  public List<EventRequest> anticipated(long nowMs, long soonMs) {
    List<EventRequest> requests = new ArrayList<>();
    maybeAnticipated.and(watched);
    for (int i = maybeAnticipated.nextSetBit(0); i >= 0; i = maybeAnticipated.nextSetBit(i + 1)) {
      PlaceDecider placeDecider = placeDeciders.get(i);
      Outlook place = outlookOf(placeDecider);
      boolean likely = false;
      for (long second = nowMs / 1000; second <= soonMs / 1000; second++) {
        EventRequest request = place.anticipate((second + 1) * 1000);
        likely |= request != null;
        if (request != null
            && placeDecider.isInForce(request.window())
            && !placeDecider.findings().isBroken(request.window())
            && !isCrowded(request.squads().stream().mapToInt(squad -> squad))) {
          requests.add(request);
        }
      }
      maybeAnticipated.set(i, likely);
    }
    return requests;
  }

  private boolean canStillBreak(PlaceDecider placeDecider, long nowMs) {
    return !openWindows(placeDecider, nowMs).isEmpty();
  }

  /**
   * The windows about the present that are not yet broken. What is held back may break one that has
   * just ended, even if the next is broken.
   */
  private RangeSet openWindows(PlaceDecider placeDecider, long nowMs) {
    RangeSet open = new RangeSet();
    long heldMs = Math.min(outlookOf(placeDecider).longestHeldMs(), mission.windowMs());
    long from = mission.windowOf(Math.max(placeDecider.settledThroughMs(), nowMs - heldMs));
    long last = mission.windowOf(nowMs + LEAD_MS);
    for (long window = Math.min(from, last); window <= last; window++) {
      if (placeDecider.isInForce(window) && !placeDecider.findings().isBroken(window)) {
        open.add(window, window);
      }
    }
    return open;
  }

  private static Outlook outlookOf(PlaceDecider placeDecider) {
    return placeDecider.findings().state().outlook();
  }

  private boolean isCrowded(IntStream squads) {
    return squads
            .mapToObj(roster::members)
            .mapToInt(
                members ->
                    mission.isDelegate(members.getFirst())
                        ? MOST_HINTED_AGENTS + 1
                        : members.size())
            .sum()
        > MOST_HINTED_AGENTS;
  }
}
