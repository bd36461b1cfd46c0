package jigsaw.control.orders;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.change.Successions;
import jigsaw.core.spec.Mission;

/** Refuses an order that cannot be merged with a plan that is waiting. */
final class PlanConflicts {
  private PlanConflicts() {}

  static void refuse(Configuration before, Configuration after) {
    if (after.plans().stream().noneMatch(PlanConflicts::mayConflict)) {
      return;
    }
    Map<Long, Mission> without = metByPlans(before);
    Map<Long, Mission> with = metByPlans(after);
    for (Plan plan : after.plans()) {
      Mission was = without.get(plan.id());
      Mission is = with.get(plan.id());
      if (was == null || is == null) {
        continue;
      }
      List<MissionItem> items =
          plan.base()
              .map(base -> Successions.inDoubt(plan.edit(), base, was, is))
              .orElseGet(() -> overwritten(plan.edit(), was, is));
      if (!items.isEmpty()) {
        String cause =
            plan.base().isEmpty()
                ? "plan %d was made before 'cluster finalize', and may undo this change of %s."
                : "plan %d and this order both change %s, and one of them may be renaming it.";
        throw new RefusedChangeException(
            cause.formatted(plan.id(), MissionItem.listed(items))
                + " Remove the plan with 'jigsaw mission cancel', give this order, and plan it again");
      }
    }
  }

  private static boolean mayConflict(Plan plan) {
    return plan.base().isEmpty()
        || plan.edit().items().stream().anyMatch(item -> !item.rule().isEmpty());
  }

  /** A plan with no base puts back whole items. */
  private static List<MissionItem> overwritten(MissionEdit edit, Mission was, Mission is) {
    List<MissionItem> stated =
        edit.items().stream().filter(MissionItems.of(edit.values()).items()::contains).toList();
    return MissionItems.of(is).only(stated).differingFrom(MissionItems.of(was).only(stated));
  }

  /** By id, what is stated just before each plan. It throws if one could not be carried out. */
  private static Map<Long, Mission> metByPlans(Configuration current) {
    Map<Long, Mission> met = new HashMap<>();
    Mission mission = current.mission();
    for (Plan plan : current.plans()) {
      met.put(plan.id(), StatedMission.latest(mission));
      mission = Plans.after(plan, mission);
    }
    return met;
  }
}
