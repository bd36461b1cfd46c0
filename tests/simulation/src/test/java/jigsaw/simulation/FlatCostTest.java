package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.control.placement.Founding;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the busiest node pays as regions of one size are added. Their agents are all silent. */
@Tag("slow")
class FlatCostTest {
  private static final int AGENTS_PER_REGION = 4;
  private static final long COUNTED_MS = 4000;

  private record Cost(long messages, long bytes, long peers) {}

  @Test
  void aNodePaysLittleMoreInALargeCluster() {
    Cost ofThirty = costWith(10);
    Cost ofMany = costWith(100);

    assertThat(ofMany.messages()).isLessThan(ofThirty.messages() * 3 / 2);
    assertThat(ofMany.bytes()).isLessThan(ofThirty.bytes() * 3 / 2);
    assertThat(ofMany.peers()).isLessThan(ofThirty.peers() * 3 / 2);
  }

  private static Cost costWith(int regions) {
    World world = new World(1);
    Founding founding = found(regions);
    for (Configuration first : founding.regions()) {
      for (int node = 0; node < first.placement().nodes().size(); node++) {
        world
            .addMachine()
            .boot(
                host -> {
                  var _ =
                      new SimProcess(
                          host,
                          first,
                          first.placement(),
                          ControlSettings.DEFAULT,
                          new StoreSettings(8 << 10, 10_000_000));
                });
      }
    }
    world.runFor(COUNTED_MS);
    long[] messages = new long[world.machines().size()];
    long[] bytes = new long[messages.length];
    List<BitSet> peers = Stream.generate(BitSet::new).limit(messages.length).toList();
    world
        .network()
        .dropIf(
            (from, to, topic, message) -> {
              messages[from]++;
              bytes[from] += message.length;
              peers.get(from).set(to);
              return false;
            });
    world.runFor(COUNTED_MS);
    return new Cost(
        Arrays.stream(messages).max().orElseThrow(),
        Arrays.stream(bytes).max().orElseThrow(),
        peers.stream().mapToLong(BitSet::cardinality).max().orElseThrow());
  }

  /** In a row, 3 km apart, and out of each other's reach. */
  private static Founding found(int regions) {
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    List<AgentSpec> agents = new ArrayList<>();
    List<PlaceSpec> places = new ArrayList<>();
    for (int region = 0; region < regions; region++) {
      String name = "r" + region;
      nodes.put(
          name,
          IntStream.rangeClosed(3 * region + 1, 3 * region + 3)
              .mapToObj(ThreeRegions::at)
              .toList());
      for (int agent = 0; agent < AGENTS_PER_REGION; agent++) {
        agents.add(Borderland.agent(name + "-" + agent, name, region * Borderland.EAST_M, 300));
      }
      places.add(Borderland.place(name, region * Borderland.EAST_M, 3));
    }
    Mission mission = Borderland.mission();
    return Founding.of(
        mission
            .withAgents(agents)
            .withRules(mission.rules().stream().map(rule -> rule.withPlaces(places)).toList()),
        nodes,
        1);
  }
}
