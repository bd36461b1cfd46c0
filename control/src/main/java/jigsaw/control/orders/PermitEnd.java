package jigsaw.control.orders;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;

/**
 * Ends a permit by its name, at each place that has it by then, and in the plans for later.
 *
 * @param fromMs or {@link MissionChanges#SOON}
 */
public record PermitEnd(String name, long fromMs) implements Administration.Change {
  @Override
  public Outcome applyTo(Configuration current, long nowMs) {
    return MissionChanges.refusing(this::carryOut).applyTo(current, nowMs);
  }

  private Outcome carryOut(Configuration current, long nowMs) {
    long edgeMs = current.mission().edgeFrom(MissionChanges.at(fromMs, current.mission(), nowMs));
    Outcome then = Plans.takeInThrough(current, edgeMs);
    Mission held = StatedMission.latest(then.next().mission());
    Set<String> here = EndedPermits.namedAs(name, held, edgeMs);
    if (here.isEmpty()) {
      return inLaterPlans(current, edgeMs, nowMs);
    }
    return MissionApplication.restating(
        held, EndedPermits.without(here, held), fromMs, current, edgeMs, then, nowMs);
  }

  private Outcome inLaterPlans(Configuration current, long edgeMs, long nowMs) {
    Outcome outcome = onlyInPlans(name, edgeMs).applyTo(current, nowMs);
    if (edgeMs < Backdating.earliestMs(current, nowMs)) {
      throw Backdating.refusal("the end of a permit", edgeMs, current);
    }
    return outcome;
  }

  /**
   * Takes the permit out of the plans for after that window's edge, and leaves the places alone. It
   * does so at once, since the region has no change of its own that could do it when the time
   * comes.
   */
  public static Administration.Change onlyInPlans(String name, long edgeMs) {
    return MissionChanges.refusing((current, _) -> withoutInPlans(name, current, edgeMs));
  }

  private static Outcome withoutInPlans(String name, Configuration current, long edgeMs) {
    Outcome outcome =
        EndedPermits.leftOut(
            new Outcome(current, List.of()),
            plan ->
                plan.fromMs() > edgeMs
                    ? EndedPermits.namedAs(name, plan.edit().values(), plan.fromMs())
                    : Set.of());
    Instant from = Instant.ofEpochMilli(edgeMs);
    if (outcome.changes().isEmpty()) {
      throw new NothingToChangeException(
          "no place has a permit '%s' from %s on, and no plan gives one".formatted(name, from));
    }
    String heading = "- permit %s: ended from %s".formatted(name, from);
    return Plans.keepingPlansSound(
        current,
        new Outcome(
            outcome.next(),
            Stream.concat(Stream.of(heading), outcome.changes().stream()).toList()));
  }
}
