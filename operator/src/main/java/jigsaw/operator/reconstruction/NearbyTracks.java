package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.client.ClusterClient;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.node.ObjectNode;

/**
 * The tracks of one region's agents around an incident. Evidence has no index by position, so each
 * log is read until it shows that its agent was too far away to arrive in time.
 */
public final class NearbyTracks {
  static final int MOST_AGENTS = 100;

  private final Mission mission;
  private final Surroundings around;
  private final FurtherPieces pieces;
  private final Map<Integer, Fix> lastFixes = new HashMap<>();

  public NearbyTracks(Mission mission, Surroundings around, Situation now, FurtherPieces pieces) {
    this.pieces = pieces;
    this.mission = mission;
    this.around = around;
    for (Coverage agent : now.agents()) {
      if (agent.anchor() != null) {
        lastFixes.put(agent.agent(), agent.anchor());
      }
    }
  }

  /**
   * It blocks.
   *
   * @param focus no other agent is read, named or counted
   * @param hasTime is asked before each log
   */
  public ObjectNode read(Focus focus, PeriodReader logs, BooleanSupplier hasTime) {
    List<TrackTracer> found = new ArrayList<>();
    Set<String> unread = new LinkedHashSet<>();
    Set<String> unavailable = new LinkedHashSet<>();
    Set<String> expired = new LinkedHashSet<>();
    Set<String> further = new LinkedHashSet<>();
    for (int agent : likeliestFirst(focus)) {
      TrackTracer tracer = new TrackTracer(mission, agent, around);
      if (found.size() == MOST_AGENTS && found.getLast().rank() <= 0) {
        // Nobody can come nearer than those that fill the room.
        further.add(tracer.name());
        continue;
      } else if (!hasTime.getAsBoolean()) {
        unread.add(tracer.name());
        continue;
      }
      if (!logs.read(agent, around.fromMs(), around.toMs(), pieces.before(tracer, agent))) {
        unavailable.add(tracer.name());
      }
      tracer.finish();
      if (tracer.hasExpiredEvents()) {
        expired.add(tracer.name());
      }
      if (tracer.isWanted()) {
        found.add(tracer);
        found.sort(Comparator.comparingDouble(TrackTracer::rank));
      }
      if (found.size() > MOST_AGENTS) {
        further.add(found.removeLast().name());
      }
    }
    TimedFeatures part = new TimedFeatures();
    found.forEach(tracer -> tracer.addTo(part));
    pieces.addTo(part);
    part.omit(TimedFeatures.Why.CUT, Reconstruction.NO_ROOM, further);
    part.omit(
        TimedFeatures.Why.CUT, "Time ran out before these agents' logs were searched", unread);
    part.omit(TimedFeatures.Why.UNAVAILABLE, "These agents' logs cannot be read now", unavailable);
    part.omit(
        TimedFeatures.Why.EXPIRED, "These agents' tracks have expired, wholly or partly", expired);
    part.omit(
        TimedFeatures.Why.AWAITED,
        "Parts of these agents' tracks have not arrived",
        found.stream().filter(TrackTracer::awaitsEvents).map(TrackTracer::name).toList());
    part.omit(
        TimedFeatures.Why.CUT,
        "Only the first " + TrackTracer.MOST_DOUBTS + " doubts of these agents are given",
        found.stream().filter(TrackTracer::hasMoreDoubts).map(TrackTracer::name).toList());
    return part.json();
  }

  /**
   * A part with the jams for which any of this region's places waited, of the agents that may have
   * a track. That includes guests, whose tracks come from their homes. It blocks.
   */
  public ObjectNode readJams(Focus focus, MissionQueries queries, BooleanSupplier hasTime) {
    TimedFeatures part = new TimedFeatures();
    ClusterClient.Period period = new ClusterClient.Period(around.fromMs(), around.toMs());
    PastJams jams = new PastJams(mission.windowMs(), _ -> false);
    jams.read(queries, _ -> true, period, hasTime, part);
    jams.addTo(
        part,
        mission,
        agent -> focus.holdsAgent(agent) && (isNamed(agent) || mayHaveBeenNear(agent)),
        period);
    return part.json();
  }

  private List<Integer> likeliestFirst(Focus focus) {
    return IntStream.range(0, mission.agents().size())
        .filter(agent -> !mission.isGuest(agent) && focus.holdsAgent(agent))
        .filter(agent -> isNamed(agent) || mayHaveBeenNear(agent))
        .mapToObj(agent -> Map.entry(agent, isNamed(agent) ? -1 : knownDistanceM(agent)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isNamed(int agent) {
    return around.named().contains(mission.agents().get(agent).name());
  }

  private boolean mayHaveBeenNear(int agent) {
    Fix last = lastFixes.get(agent);
    return around.centre() != null
        && mission.joinsMs(agent) < around.toMs()
        && !mission.service(agent).isOverBy(around.fromMs())
        && mission.service(agent).standDowns().servesFromMs(around.fromMs()) < around.toMs()
        && (last == null || !around.isBeyond(mission.rosterHistory(agent), last));
  }

  private double knownDistanceM(int agent) {
    return Stream.of(lastFixes.get(agent), mission.agents().get(agent).start())
        .filter(Objects::nonNull)
        .mapToDouble(fix -> around.distanceM(fix.latE7(), fix.lonE7()))
        .min()
        .orElse(Double.MAX_VALUE);
  }
}
