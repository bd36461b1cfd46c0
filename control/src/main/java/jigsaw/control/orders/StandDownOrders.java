package jigsaw.control.orders;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StandDownChanges;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * The orders {@code agent stand-down} and {@code agent resume}.
 *
 * @param names the agents, unless the squad is given
 * @param fromMs or {@link MissionChanges#SOON}
 * @param heard by agent, what its shard knew when the order was given. It may throw
 */
public record StandDownOrders(
    List<String> names, String squad, long fromMs, IntFunction<Coverage> heard) {
  /** How the refusal begins in a region that is the home of none of the squad. */
  public static final String NO_SQUAD = "no squad is named ";

  /** A marker is overdue this long after its window's end. */
  private static final long OVERDUE_MS = 2000;

  /** Unless {@code unheard}, it is refused if an agent's marker was overdue at {@code heardMs}. */
  public Administration.Change standDown(boolean unheard, long heardMs) {
    return dated(
        (changes, agents) -> {
          Amendment amendment =
              changes
                  .standDown(agents)
                  .orElseThrow(
                      () -> new NothingToChangeException(subject() + " stood down already"));
          // The markers that a lost order saw may be lost too, and its robots are rightly off.
          if (!unheard && !isRepeated(changes.current(), heardMs)) {
            requireHeard(changes.current(), agents, heardMs);
          }
          return amendment;
        });
  }

  /** With no {@code at}, each agent's base is its last sealed fix, or else its roster position. */
  public Administration.Change resume(@Nullable Fix at, int radiusM) {
    return (current, nowMs) -> {
      Outcome outcome = resumeAt(at, radiusM).applyTo(current, nowMs);
      // The last sealed fix is now a later one than the lost order went by.
      if (at == null && isRepeated(current.mission(), nowMs)) {
        throw new RefusedChangeException(
            "a resume that is given again needs the base that it first had; give that as --at");
      }
      return outcome;
    };
  }

  private Administration.Change resumeAt(@Nullable Fix at, int radiusM) {
    return dated(
        (changes, agents) ->
            changes
                .resume(
                    agents,
                    agent -> {
                      Fix base = at != null ? at : lastKnown(changes.current(), agent);
                      return base == null ? null : new Fix(0, base.latE7(), base.lonE7(), radiusM);
                    })
                .orElseThrow(() -> new NothingToChangeException(subject() + " not stood down")));
  }

  /** Only an order that is given again, after a restore, may be for a time that has passed. */
  private boolean isRepeated(Mission mission, long nowMs) {
    return fromMs != MissionChanges.SOON && mission.edgeFrom(fromMs) < nowMs;
  }

  private @Nullable Fix lastKnown(Mission mission, int agent) {
    Fix sealed = heard.apply(agent).anchor();
    return sealed != null ? sealed : mission.agents().get(agent).start();
  }

  private Administration.Change dated(
      BiFunction<StandDownChanges, List<Integer>, Amendment> amend) {
    return (current, nowMs) -> {
      Mission known = current.mission();
      if (fromMs != MissionChanges.SOON
          && known.edgeFrom(fromMs) < Backdating.earliestMs(current, nowMs)) {
        throw Backdating.refusal("this order", fromMs, current);
      }
      return MissionChanges.dated(
              Plans.liesAhead(known, fromMs, nowMs) ? MissionChanges.SOON : fromMs,
              (mission, edgeMs) ->
                  amend.apply(new StandDownChanges(mission, edgeMs, fromMs), agentsIn(mission)))
          .applyTo(current, nowMs);
    };
  }

  private List<Integer> agentsIn(Mission mission) {
    if (squad.isEmpty()) {
      Roster roster = new Roster(mission);
      names.stream()
          .filter(name -> roster.agentNamed(name) < 0)
          .findFirst()
          .ifPresent(
              name -> {
                throw new RefusedChangeException("the roster has no agent named " + name);
              });
      return names.stream().map(roster::agentNamed).distinct().toList();
    }
    List<Integer> members =
        IntStream.range(0, mission.agents().size())
            .filter(agent -> Unicode.same(mission.agents().get(agent).squad(), squad))
            .filter(agent -> !mission.isGuest(agent) && !mission.service(agent).leaves())
            .boxed()
            .toList();
    if (members.isEmpty()) {
      throw new RefusedChangeException(NO_SQUAD + squad);
    }
    return members;
  }

  private void requireHeard(Mission mission, List<Integer> agents, long heardMs) {
    long dueMs = mission.startOf(mission.windowOf(heardMs - OVERDUE_MS));
    List<MissionItem> unheard =
        agents.stream()
            .filter(
                agent ->
                    !mission.service(agent).standDowns().holds(heardMs)
                        && heard.apply(agent).sealedThroughMs() < dueMs)
            .map(agent -> MissionItem.ofAgent(mission.agents().get(agent).name()))
            .toList();
    if (!unheard.isEmpty()) {
      throw new RefusedChangeException(
          "a marker is overdue from %s, which may still be flying. If you know better, give --unheard"
              .formatted(MissionItem.listed(unheard)));
    }
  }

  private String subject() {
    if (!squad.isEmpty()) {
      return "all of squad " + squad + " are";
    }
    return names.size() == 1 ? names.getFirst() + " is" : "these agents are";
  }
}
