package jigsaw.control.orders;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.LostPlaces;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.keys.RevokedKeys;
import org.jspecify.annotations.Nullable;

/** The orders that make a new version of the mission. */
public final class MissionChanges {
  /** Stands for the earliest window that no shard will have looked at when the order commits. */
  public static final long SOON = -1;

  private static final long LEAD_MS = 3000;

  /** How much later still an order applies at most, so that other regions can get ready for it. */
  public static final long REGIONS_LEAD_MS = 2000;

  private MissionChanges() {}

  /** Makes the whole mission the stated one, with none of {@link MissionApplication}'s guards. */
  public static Administration.Change apply(Mission stated, long fromMs) {
    return dated(fromMs, (mission, edgeMs) -> Amendment.apply(mission, stated, edgeMs));
  }

  /** See {@link LostPlaces}. */
  public static Administration.Change addLostPlaces(List<RuleSpec> judged) {
    return dated(
        SOON,
        (mission, edgeMs) ->
            LostPlaces.addTo(mission, judged, edgeMs)
                .orElseThrow(() -> new NothingToChangeException("it has those places already")));
  }

  public static Administration.Change end(String agent, long fromMs, boolean lost) {
    return amending(
        (mission, nowMs) ->
            Amendment.end(mission, agent, fromMs == SOON ? soonMs(mission, nowMs) : fromMs, lost));
  }

  /** A retirement that lies further ahead is a plan, which can be cancelled. */
  public static Administration.Change retire(String agent, long fromMs) {
    return refusing(
        (current, nowMs) -> {
          Mission mission = current.mission();
          Outcome outcome = end(agent, fromMs, false).applyTo(current, nowMs);
          long edgeMs = mission.edgeFrom(fromMs);
          boolean planned =
              Plans.liesAhead(mission, fromMs, nowMs)
                  && edgeMs >= mission.latestOrderedFromMs()
                  && edgeMs < mission.endsMs()
                  && !mission.service(new Roster(mission).agentNamed(agent)).leaves();
          return planned
              ? Plans.add(
                  current,
                  MissionEdit.retiring(agent, mission),
                  edgeMs,
                  nowMs,
                  Set.of(),
                  outcome.changes().stream().skip(1).toList())
              : outcome;
        });
  }

  /** One for much later is a change for now with a later first window, and so holds up nothing. */
  public static Administration.Change enrolAgain(
      String agent, String key, @Nullable Fix start, long fromMs) {
    return enrolAgain(Map.of(agent, key), start, fromMs);
  }

  /** The same for several agents, each with its key. */
  public static Administration.Change enrolAgain(
      Map<String, String> keys, @Nullable Fix start, long fromMs) {
    return (current, nowMs) ->
        dated(
                Plans.liesAhead(current.mission(), fromMs, nowMs) ? SOON : fromMs,
                (mission, edgeMs) -> Amendment.enrolAgain(mission, keys, start, edgeMs, fromMs))
            .applyTo(current, nowMs);
  }

  /** Changes are made in the order of their times, so plans up to this one's go first. */
  static Administration.Change dated(long fromMs, BiFunction<Mission, Long, Amendment> amend) {
    return refusing(
        (current, nowMs) -> {
          long edgeMs = current.mission().edgeFrom(at(fromMs, current.mission(), nowMs));
          Outcome then = Plans.takeInThrough(current, edgeMs);
          Outcome own = amended(then.next(), amend.apply(then.next().mission(), edgeMs));
          return Plans.keepingPlansSound(
              current,
              new Outcome(
                  own.next(),
                  Stream.concat(then.changes().stream(), own.changes().stream()).toList()));
        });
  }

  /** Shards judge a window from the middle of the one before. */
  public static long soonMs(Mission mission, long nowMs) {
    return nowMs + LEAD_MS + mission.windowMs() / 2;
  }

  /**
   * A change for now may wait a window for an earlier order's. Behind a later one it is refused.
   */
  public static long at(long fromMs, Mission mission, long nowMs) {
    long soonMs = soonMs(mission, nowMs);
    return fromMs != SOON
        ? fromMs
        : Math.clamp(
            mission.latestOrderedFromMs(),
            soonMs,
            soonMs + mission.windowMs() + (mission.homes().isSlice() ? REGIONS_LEAD_MS : 0));
  }

  private static void refuseRevokedKeys(Configuration current, Mission next) {
    Set<String> revoked = RevokedKeys.in(current.mission(), current.keys()).byKey().keySet();
    for (AgentSpec added :
        next.agents().subList(current.mission().agents().size(), next.agents().size())) {
      if (revoked.contains(added.key())) {
        throw new IllegalArgumentException(
            "the key for " + added.name() + " has been revoked; give it a new one");
      }
    }
  }

  /** For a change that has no time of its own, as it alters nothing that is folded. */
  static Administration.Change amending(BiFunction<Mission, Long, Amendment> amend) {
    return refusing((current, nowMs) -> amended(current, amend.apply(current.mission(), nowMs)));
  }

  public static Outcome amended(Configuration current, Amendment amendment) {
    Mission next = amendment.mission();
    refuseRevokedKeys(current, next);
    // What does not compile must never reach a log, from which it would stop every node.
    Rulebook _ = new Rulebook(next);
    return new Outcome(
        current.withMission(next).withPlacement(PlacementPlanner.extend(next, current.placement())),
        amendment.changes());
  }

  /** Turns the core's objections into refusals. */
  public static Administration.Change refusing(Administration.Change change) {
    return (current, nowMs) -> {
      try {
        return change.applyTo(current, nowMs);
      } catch (IllegalArgumentException | MalformedException e) {
        throw new RefusedChangeException(String.valueOf(e.getMessage()));
      }
    };
  }
}
