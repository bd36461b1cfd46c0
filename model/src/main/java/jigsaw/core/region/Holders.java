package jigsaw.core.region;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/**
 * Which regions must hold which names, by all that one region knows. What is only intended counts
 * as if it were so: of an agent and a place that are added at once, whichever comes second to a
 * region that hears of both then finds the other.
 */
public final class Holders {
  private Holders() {}

  /** By region, the agents and places of {@code home} that it must hold. */
  public static SortedMap<String, Set<MissionItem>> of(
      String home, Mission slice, List<Intent> intents, Territory territory) {
    Mission all = intents.stream().map(Intent::items).reduce(slice, Holders::together);
    Sharing sharing = new Sharing(all, territory);
    SortedMap<String, Set<MissionItem>> held = new TreeMap<>();
    BiConsumer<Set<String>, MissionItem> note =
        (regions, name) ->
            regions.forEach(
                region -> held.computeIfAbsent(region, _ -> new LinkedHashSet<>()).add(name));
    for (int agent = 0; agent < all.agents().size(); agent++) {
      if (all.homeOfAgent(agent).equals(home)) {
        note.accept(sharing.ofAgent(agent), MissionParts.nameOf(all, agent));
      }
    }
    for (int rule = 0; rule < all.rules().size(); rule++) {
      for (int place = 0; place < all.rules().get(rule).places().size(); place++) {
        if (all.homeOfPlace(rule, place).equals(home)) {
          note.accept(sharing.ofPlace(rule, place), MissionParts.nameOf(all, rule, place));
        }
      }
    }
    return held;
  }

  /** Only for {@link Sharing}: each row of the part comes as an agent, and each rule as another. */
  private static Mission together(Mission known, Mission part) {
    String home = part.homes().own();
    List<AgentSpec> agents = new ArrayList<>(known.agents());
    for (int agent = 0; agent < part.agents().size(); agent++) {
      part.rosterHistory(agent).rows().stream()
          .map(ServicePeriod.Row::spec)
          .map(
              row ->
                  row.area() == AgentSpec.NO_AREA
                      ? row
                      : row.withArea(known.areas().size() + row.area()))
          .map(withSquad(part.homeSquad(agent)))
          .forEach(agents::add);
    }
    return known.withContent(
        agents,
        Stream.concat(known.areas().stream(), part.areas().stream()).toList(),
        Stream.concat(
                known.rules().stream(),
                part.rules().stream()
                    .map(rule -> rule.withEachPlace(place -> place.inRegion(home))))
            .toList(),
        known.history());
  }

  private static UnaryOperator<AgentSpec> withSquad(String squad) {
    return row -> row.withGroups(squad, row.region());
  }
}
