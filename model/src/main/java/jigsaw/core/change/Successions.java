package jigsaw.core.change;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * Where one change drops a place and adds another over it, nothing says whether that is the same
 * place. So an edit that another change makes to the first can neither be carried over nor left
 * out.
 */
public final class Successions {
  private Successions() {}

  /**
   * The items on which a plan and an order that is given meanwhile meet in that way.
   *
   * @param base the plan's items as its author found them
   * @param without what is stated just before the plan's time, without the order
   * @param with the same with it
   */
  public static List<MissionItem> inDoubt(
      MissionEdit plan, Mission base, Mission without, Mission with) {
    if (without.rules().equals(with.rules())) {
      return List.of();
    }
    Set<MissionItem> own = Set.copyOf(plan.items());
    Set<MissionItem> byPlan = replaced(base, plan.values(), own::contains);
    Set<MissionItem> followed =
        Set.copyOf(Renamings.between(base.rules(), plan.values().rules()).values());
    Set<MissionItem> byOrder = replaced(without, with, _ -> true);
    byOrder.retainAll(MissionItems.of(plan.values()).only(own).items());
    return MissionItems.of(with).differingFrom(MissionItems.of(without)).stream()
        .filter(
            item ->
                byOrder.contains(item)
                    || (!followed.contains(item)
                        && (byPlan.contains(item)
                            || byPlan.contains(MissionItem.ofRule(item.rule())))))
        .toList();
  }

  /** The dropped places that an added one overlaps, and their rules if those are dropped too. */
  private static Set<MissionItem> replaced(
      Mission before, Mission after, Predicate<MissionItem> mayBeAdded) {
    MissionItems was = MissionItems.of(before.withAgents(List.of()));
    MissionItems is = MissionItems.of(after.withAgents(List.of()));
    STRtree added = new STRtree();
    for (MissionItem item : is.items()) {
      if (item.kind() == MissionItem.Kind.PLACE
          && !was.items().contains(item)
          && mayBeAdded.test(item)) {
        added.insert(is.placeOf(item).shape().getEnvelopeInternal(), item);
      }
    }
    Set<MissionItem> replaced = new HashSet<>();
    for (RuleSpec rule : before.rules()) {
      for (PlaceSpec place : rule.places()) {
        MissionItem item = MissionItem.ofPlace(rule.name(), place.name());
        List<?> near =
            is.items().contains(item)
                ? List.of()
                : added.query(place.shape().getEnvelopeInternal());
        if (near.stream()
            .map(MissionItem.class::cast)
            .filter(next -> is.ruleOf(next).type().equals(rule.type()))
            .map(next -> is.placeOf(next).shape())
            .anyMatch(shape -> shape.intersects(place.shape()) && !shape.touches(place.shape()))) {
          replaced.addAll(List.of(item, MissionItem.ofRule(rule.name())));
        }
      }
    }
    replaced.removeIf(is.items()::contains);
    return replaced;
  }
}
