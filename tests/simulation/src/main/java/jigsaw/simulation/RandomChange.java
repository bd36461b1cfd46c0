package jigsaw.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;

/** What an operator might state next: other limits, places, rules, squads and agents. */
final class RandomChange {
  private RandomChange() {}

  /** The mission may come to end sooner or later, but no later than {@code lastEndMs}. */
  static Mission of(Mission current, long lastEndMs, Random random) {
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : StatedMission.rulesAt(current, Event.MAX_TIME_MS)) {
      // Agents name the first sites, and a name means something else once its site has gone.
      if (rule.type().equals("collection") || random.nextInt(8) > 0) {
        rules.add(changed(rule, random));
      }
    }
    if (random.nextInt(3) == 0) {
      RuleSpec drawn = RandomMission.of(random).rules().get(random.nextInt(1, 3));
      rules.add(
          new RuleSpec(
              "rule-" + random.nextInt(1 << 20),
              drawn.type(),
              drawn.scope(),
              drawn.places(),
              drawn.withinMs(),
              drawn.kinds()));
    }
    List<AgentSpec> agents = new ArrayList<>();
    Set<String> listed = new HashSet<>();
    current.agents().stream()
        .filter(agent -> listed.add(agent.name()))
        .forEach(agent -> agents.add(changed(agent, agent.name(), random)));
    if (random.nextBoolean()) {
      // Two open orders may add the same name, and the check's oracle knows one sensor for each.
      long robotSeed = 31L * Objects.hashCode(current.agents().getFirst().start()) + agents.size();
      AgentSpec drawn = RandomMission.of(new Random(robotSeed)).agents().getFirst();
      agents.add(
          changed(drawn, "agent-" + agents.size(), random)
              .withKey(Setup.key(agents.size()).publicBase64()));
    }
    Mission stated =
        new Mission(
                current.name(),
                1,
                current.startsMs(),
                random.nextInt(3) == 0 ? lastEndMs - 500L * random.nextInt(12) : current.endsMs(),
                current.windowMs(),
                current.positionErrorM(),
                agents,
                current.areas(),
                rules)
            .withTolerance(current.tolerance());
    return RandomTerms.areIn(current) ? RandomTerms.changed(stated, random) : stated;
  }

  /** The same for a region's own places and agents. A new agent gets this number. */
  static Mission inRegion(Mission own, String region, int newAgent, Random random) {
    List<RuleSpec> rules =
        own.rules().stream()
            .map(
                rule ->
                    rule.places().isEmpty() || random.nextInt(3) == 0
                        ? rule
                        : rule.withPlaces(changed(rule, random).places()))
            .map(rule -> rule.withEachPlace(place -> place.inRegion(region)))
            .toList();
    List<AgentSpec> agents = new ArrayList<>();
    own.agents()
        .forEach(
            agent ->
                agents.add(random.nextBoolean() ? agent : changed(agent, agent.name(), random)));
    if (random.nextBoolean()) {
      AgentSpec drawn = RandomMission.ranged(RandomMission.of(random), random).agents().getFirst();
      agents.add(
          changed(drawn, "agent-" + newAgent, random).withKey(Setup.key(newAgent).publicBase64()));
    }
    agents.removeIf(agent -> agent.area() >= own.areas().size());
    agents.replaceAll(
        agent ->
            agent.withGroups(
                agent.squad().startsWith(region) ? agent.squad() : region + "-" + agent.squad(),
                region));
    Mission stated = own.withAgents(agents).withRules(rules);
    return RandomTerms.areIn(own) ? RandomTerms.changed(stated, random) : stated;
  }

  private static RuleSpec changed(RuleSpec rule, Random random) {
    boolean sites = rule.type().equals("collection");
    List<PlaceSpec> places = new ArrayList<>();
    for (PlaceSpec place : rule.places()) {
      switch (sites ? 2 : random.nextInt(6)) {
        case 0 -> {
          // The check's oracle knows only the present places, so it could not tell what an earlier
          // collect had named.
          if (rule.hasSites()) {
            places.add(place);
          }
        }
        case 1 ->
            places.add(
                new PlaceSpec(place.name(), place.shape(), 1 + place.limit() / 2)
                    .withTerms(place.terms()));
        default -> places.add(place);
      }
    }
    int eastM = 5 * random.nextInt(8);
    places.add(
        new PlaceSpec(
            "added-" + random.nextInt(1 << 20),
            sites ? Field.point(eastM, 25) : Field.square(eastM, 5, 30),
            rule.places().getFirst().limit()));
    long withinMs =
        rule.withinMs()
            + (rule.withinMs() > 0 && random.nextInt(4) == 0 ? 1000L * random.nextInt(1, 9) : 0);
    RuleSpec next = rule.withPlaces(places).withDefaultLimit(RuleSpec.sharedLimit(places));
    return withinMs == rule.withinMs() || rule.type().startsWith("occupancy")
        ? next
        : next.with(Settings.WITHIN, new SettingValue.Length(withinMs));
  }

  private static AgentSpec changed(AgentSpec agent, String name, Random random) {
    int tightened = random.nextInt(12);
    return new AgentSpec(
        name,
        random.nextInt(3) == 0 ? "squad-" + random.nextInt(5) : agent.squad(),
        agent.region(),
        agent.start(),
        tightened < 2
            ? agent.maxSpeedMps() * tightened / 2
            : agent.maxSpeedMps() + (random.nextInt(4) == 0 ? 1 : 0),
        tightened == 2 ? List.of() : agent.kinds(),
        agent.sensorRangeM(),
        tightened == 3 ? 0 : agent.maxEmit(),
        agent.area(),
        agent.key(),
        agent.rangeLimit(),
        agent.tags(),
        agent.maxHeightM());
  }
}
