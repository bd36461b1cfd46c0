package jigsaw.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/** Tells whoever makes a regional cluster how its mission has been divided. */
final class RegionNotes {
  private RegionNotes() {}

  static List<String> of(ClusterFolder folder) {
    if (!folder.spansRegions()) {
      return List.of();
    }
    List<String> notes = new ArrayList<>();
    folder.parts().forEach(part -> notes.add(describe(part.mission())));
    Mission whole = folder.mission();
    whole
        .homes()
        .ofRegion()
        .forEach(
            (region, home) -> {
              if (!region.equals(home)) {
                notes.add("Region %s has no nodes, and is homed in %s.".formatted(region, home));
              }
            });
    List<AgentSpec> unbounded = whole.agents().stream().filter(row -> !row.isBounded()).toList();
    if (!unbounded.isEmpty() && folder.regions().size() > 1) {
      notes.add(
          ("note: %,d agents, such as %s, have no area or range. Their regions hold every place, orders about them or about"
                  + " a place need those regions, and a long cut stops Clears everywhere.")
              .formatted(unbounded.size(), unbounded.getFirst().name()));
    }
    return notes.stream().map(Output::printable).toList();
  }

  private static String describe(Mission slice) {
    Mission own = MissionParts.own(slice);
    return "Region %s has %,d agents and %,d places, and borders %,d agents and %,d places of others."
        .formatted(
            slice.homes().own(),
            own.agents().size(),
            places(own),
            slice.agents().size() - own.agents().size(),
            places(slice) - places(own));
  }

  private static int places(Mission mission) {
    return mission.rules().stream().mapToInt(rule -> rule.places().size()).sum();
  }
}
