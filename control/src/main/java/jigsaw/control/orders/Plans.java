package jigsaw.control.orders;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.PlannedEdit;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;

/**
 * Keeps a change that lies further ahead outside the mission until its time comes, so that it holds
 * up no earlier one and can be cancelled. No shard decides a window from a plan's time on while the
 * plan is there, so one that is taken in late costs time and no wrong verdict.
 */
public final class Plans {
  private Plans() {}

  /** From when shards must decide nothing, or {@link Mission#NO_END}. */
  public static long heldFromMs(Configuration configuration) {
    return configuration.plans().isEmpty()
        ? Mission.NO_END
        : configuration.plans().getFirst().fromMs();
  }

  /** Whether a change from that time would hold up one for now by more than a window. */
  static boolean liesAhead(Mission mission, long fromMs, long nowMs) {
    return mission.edgeFrom(fromMs)
        > mission.edgeFrom(MissionChanges.soonMs(mission, nowMs)) + mission.windowMs();
  }

  /** While a restore is in doubt, lost orders with earlier times may still be given again. */
  public static Optional<Plan> due(Configuration current, long nowMs) {
    return current.plans().stream()
        .findFirst()
        .filter(plan -> !liesAhead(current.mission(), plan.fromMs(), nowMs))
        .filter(_ -> Restores.doubtSinceMs(current).isEmpty());
  }

  /**
   * Makes a due plan part of the mission. It needs no fence, as the shards already hold its time.
   */
  public static Administration.Change takeIn(long id) {
    return (current, _) -> {
      // It may have been found due just before the restore's doubt was raised.
      if (Restores.doubtSinceMs(current).isPresent()) {
        throw new RefusedChangeException("plans wait while a restore is in doubt");
      }
      return takeInThrough(current, find(current, id).fromMs());
    };
  }

  /** The mission as it will be if no plan is cancelled. */
  public static Mission eventual(Configuration current) {
    return takeInThrough(current, Mission.NO_END).next().mission();
  }

  /** The mission now, under 0, and as it will be from each plan's time. */
  public static SequencedMap<Long, Mission> stages(Configuration current) {
    SequencedMap<Long, Mission> stages = new TreeMap<>(Map.of(0L, current.mission()));
    Configuration next = current;
    for (Plan plan : current.plans()) {
      next = takeInThrough(next, plan.fromMs()).next();
      stages.put(plan.fromMs(), next.mission());
    }
    return stages;
  }

  /** The configuration once every plan up to that time has been taken in. */
  public static Outcome takeInThrough(Configuration current, long timeMs) {
    Configuration next = current;
    List<String> changes = new ArrayList<>();
    for (Plan waiting : current.plans()) {
      if (waiting.fromMs() <= timeMs) {
        Plan plan = find(next, waiting.id());
        Optional<Amendment> amendment = amendmentOf(plan, next.mission());
        next = without(plan, next);
        changes.add(
            "plan "
                + plan.id()
                + " has come"
                + (amendment.isEmpty() ? ", and changes nothing" : ""));
        if (amendment.isPresent()) {
          Outcome made =
              EndedPermits.leftOutOfPlans(
                  next.mission(),
                  MissionChanges.amended(next, amendment.get()),
                  plan.fromMs(),
                  plan.id(),
                  plan.keptPermits());
          next = made.next();
          changes.addAll(made.changes());
        }
      }
    }
    return new Outcome(next, changes);
  }

  private static Optional<Amendment> amendmentOf(Plan plan, Mission mission) {
    try {
      return Amendment.ifAny(mission, plan.statedAfter(mission), plan.fromMs());
    } catch (IllegalArgumentException e) {
      throw new RefusedChangeException(
          "plan %d could not be carried out after this (%s); 'jigsaw mission cancel' removes it"
              .formatted(plan.id(), e.getMessage()));
    }
  }

  /**
   * No order may leave a plan that could not be taken in, as that would stop all verdicts. Nor may
   * it leave one that would undo it.
   */
  static Outcome keepingPlansSound(Configuration before, Outcome outcome) {
    Outcome _ = takeInThrough(outcome.next(), Mission.NO_END);
    PlanConflicts.refuse(before, outcome.next());
    return outcome;
  }

  static Mission after(Plan plan, Mission mission) {
    return amendmentOf(plan, mission).map(Amendment::mission).orElse(mission);
  }

  /**
   * Plans an edit. New agents are enrolled at once, to serve from its time, since their robots need
   * the mission beforehand.
   *
   * @param keptPermits see {@link Plan#keptPermits}
   * @param changes what it will do, for a person
   */
  static Outcome add(
      Configuration current,
      MissionEdit edit,
      long fromMs,
      long nowMs,
      Set<String> keptPermits,
      List<String> changes) {
    Mission mission = current.mission();
    Roster roster = new Roster(mission);
    Predicate<MissionItem> isNew =
        item -> item.kind() == MissionItem.Kind.AGENT && roster.agentNamed(item.name()) < 0;
    MissionEdit enrolment = edit.only(isNew);
    Configuration next = current;
    if (!enrolment.items().isEmpty()) {
      long soonMs = MissionChanges.at(MissionChanges.SOON, mission, nowMs);
      next = takeInThrough(current, mission.edgeFrom(soonMs)).next();
      Mission stated = enrolment.statedAfter(next.mission());
      next =
          MissionChanges.amended(next, Amendment.apply(next.mission(), stated, soonMs, fromMs))
              .next();
    }
    long edgeMs = mission.edgeFrom(fromMs);
    MissionEdit later = edit.only(isNew.negate());
    Plan plan =
        new Plan(
            current.revision() + 1,
            edgeMs,
            later,
            IntStream.range(mission.agents().size(), next.mission().agents().size())
                .boxed()
                .toList(),
            Optional.of(PlannedEdit.baseOf(later, takeInThrough(next, edgeMs).next().mission())),
            keptPermits);
    String heading = "plan %d, from %s".formatted(plan.id(), Instant.ofEpochMilli(plan.fromMs()));
    return keepingPlansSound(
        current,
        new Outcome(
            next.withPlans(Stream.concat(next.plans().stream(), Stream.of(plan))),
            Stream.concat(Stream.of(heading), changes.stream()).toList()));
  }

  /** Removes a plan. The agents that it would have brought retire before they serve. */
  public static Administration.Change cancel(long id) {
    return MissionChanges.refusing(
        (current, _) -> {
          Plan plan = find(current, id);
          Configuration next = without(plan, current);
          List<String> changes = new ArrayList<>();
          changes.add("- plan %d, from %s".formatted(id, Instant.ofEpochMilli(plan.fromMs())));
          changes.add("= its digest was " + plan.digest(current.mission()));
          List<Integer> joining =
              plan.joining().stream()
                  .filter(log -> !current.mission().service(log).isOverBy(plan.fromMs()))
                  .toList();
          if (!joining.isEmpty()) {
            Amendment withdrawal = Amendment.retire(next.mission(), joining, plan.fromMs());
            next = MissionChanges.amended(next, withdrawal).next();
            changes.addAll(withdrawal.changes());
          }
          return keepingPlansSound(current, new Outcome(next, changes));
        });
  }

  private static Configuration without(Plan plan, Configuration current) {
    return current.withPlans(current.plans().stream().filter(other -> other.id() != plan.id()));
  }

  private static Plan find(Configuration current, long id) {
    return current.plans().stream()
        .filter(plan -> plan.id() == id)
        .findFirst()
        .orElseThrow(
            () ->
                new RefusedChangeException(
                    "there is no plan "
                        + id
                        + ": it has been carried out, cancelled or never made"));
  }
}
