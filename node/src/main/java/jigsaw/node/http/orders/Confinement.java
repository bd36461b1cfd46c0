package jigsaw.node.http.orders;

import io.javalin.http.HttpStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.MissionFork;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.Rights;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.region.Owners;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a confined person's order to what is theirs. It is checked where the order is committed, on
 * the configuration before and after, since only the home knows all that an order changes.
 */
public record Confinement(Set<RosterRegion> regions) {

  /** The same change, which fails with 403 if it touches what is not the giver's. */
  public static Administration.Change around(
      String order, JsonNode body, Administration.Change change) {
    JsonNode regions = body.path(body.has(Rights.FIELD) ? Rights.FIELD : Rights.CONFINED_TO);
    if (regions.isMissingNode()) {
      return change;
    }
    Confinement giver = new Confinement(RosterRegion.named(JsonFields.namesIn(regions)));
    return (current, nowMs) -> {
      // First, since the order's own refusal could name a squad's other members.
      if (body.has("squad")) {
        giver.requireSquad(current.mission(), JsonFields.text(body, "squad"));
      } else if (order.equals("restore-resume")
          || (order.equals("alerts-add") && giver.pagesForHome(current))) {
        giver.require(RosterRegion.named(MissionFork.regionsHomedIn(current.mission())));
      }
      giver.requireNamed(current.mission(), Rights.agentsIn(body));
      Outcome outcome = change.applyTo(current, nowMs);
      giver.requireMission(current.mission(), outcome.next().mission());
      giver.requirePlans(current, outcome.next());
      giver.requirePlans(outcome.next(), current);
      if (body.has(MissionActions.ENDS_PERMIT)) {
        giver.requireChangedPlans(current, outcome.next());
      }
      giver.requireRoutes(current, outcome.next());
      giver.requireRoutes(outcome.next(), current);
      return outcome;
    };
  }

  /** A route of the region after which nodes are named gets the breaches of all that they serve. */
  private boolean pagesForHome(Configuration home) {
    return regions.stream()
        .anyMatch(region -> Unicode.same(region.name(), home.mission().homes().own()));
  }

  /** Keys and join tokens are no part of the mission, so a change of those shows only here. */
  private void requireNamed(Mission mission, List<String> names) {
    if (!names.isEmpty()) {
      names.stream()
          .mapToInt(new Roster(mission)::agentNamed)
          .filter(agent -> agent >= 0)
          .forEach(agent -> requireAgent(mission, agent));
    }
  }

  private void requireSquad(Mission mission, String squad) {
    IntStream.range(0, mission.agents().size())
        .filter(
            agent ->
                !mission.service(agent).leaves()
                    && Unicode.same(mission.agents().get(agent).squad(), squad))
        .forEach(agent -> requireAgent(mission, agent));
  }

  private void requireMission(Mission before, Mission after) {
    if (before.version() == after.version()) {
      return;
    }
    for (int agent = 0; agent < after.agents().size(); agent++) {
      if (!after.isGuest(agent)
          && (agent >= before.agents().size()
              || !before.service(agent).equals(after.service(agent)))) {
        requireAgent(after, agent);
      }
    }
    requireItems(before, StatedMission.latest(after));
  }

  /** Those that the other configuration lacks. */
  private void requirePlans(Configuration holder, Configuration other) {
    for (Plan plan : holder.plans()) {
      if (other.plans().stream().noneMatch(one -> one.id() == plan.id())) {
        requireItems(holder.mission(), plan.edit().statedAfter(holder.mission()));
        plan.joining().forEach(agent -> requireAgent(holder.mission(), agent));
      }
    }
  }

  private void requireChangedPlans(Configuration before, Configuration after) {
    for (Plan was : before.plans()) {
      for (Plan is : after.plans()) {
        if (was.id() == is.id()) {
          requireItems(
              was.edit().statedAfter(before.mission()), is.edit().statedAfter(before.mission()));
        }
      }
    }
  }

  private void requireItems(Mission held, Mission otherwise) {
    Mission stated = StatedMission.latest(held);
    Heirs heirs = new Heirs(held);
    Set<MissionItem> changed =
        Set.copyOf(MissionItems.of(stated).differingFrom(MissionItems.of(otherwise)));
    if (changed.contains(MissionItem.ENDS)) {
      throw refusal();
    }
    for (Mission side : List.of(stated, otherwise)) {
      Owners owners = new Owners(side);
      IntStream.range(0, side.agents().size())
          .filter(agent -> changed.contains(MissionItem.ofAgent(side.agents().get(agent).name())))
          .forEach(agent -> requireAgent(side, agent));
      for (RuleSpec rule : side.rules()) {
        boolean hasNewTerms = changed.contains(MissionItem.ofRule(rule.name()));
        rule.places().stream()
            .filter(
                place ->
                    hasNewTerms || changed.contains(MissionItem.ofPlace(rule.name(), place.name())))
            .forEach(
                place ->
                    require(
                        owners.of(place).stream()
                            .flatMap(owner -> heirs.of(owner).stream())
                            .collect(Collectors.toSet())));
      }
    }
  }

  /** Those that the other configuration lacks, or has from another order. */
  private void requireRoutes(Configuration holder, Configuration other) {
    List<AlertRoute> others = AlertRoute.in(other);
    for (AlertRoute route : AlertRoute.in(holder)) {
      if (others.stream()
          .noneMatch(
              one ->
                  one.name().equals(route.name())
                      && one.addedMs() == route.addedMs()
                      && one.url().equals(route.url()))) {
        require(RosterRegion.named(route.regions()));
      }
    }
  }

  private void requireAgent(Mission mission, int agent) {
    require(Set.of(new RosterRegion(mission.agents().get(agent).region())));
  }

  /** What has no owner is the whole cluster's. */
  private void require(Set<RosterRegion> owners) {
    if (owners.isEmpty() || !regions.containsAll(owners)) {
      throw refusal();
    }
  }

  /** It does not say what it found, which would name it. */
  private ApiException refusal() {
    return new ApiException(
        HttpStatus.FORBIDDEN,
        "this name may change only what belongs to %s. Name your own agents, or ask somebody who is not confined"
            .formatted(
                regions.stream()
                    .map(RosterRegion::name)
                    .sorted()
                    .collect(Collectors.joining(" or "))));
  }
}
