package jigsaw.control.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.region.RegionMap;
import jigsaw.core.scope.Territory;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.RegionalPeers;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class RegionCallsTest {
  private static final RegionMap REGION_MAP =
      new RegionMap(List.of(region("west", 1), region("east", 4)), Territory.NONE);

  private final World world = new World(7);
  private final List<RegionCalls> calls = new ArrayList<>();
  private final List<Integer> served = new ArrayList<>();

  RegionCallsTest() {
    for (int machine = 0; machine < 6; machine++) {
      RegionMap.Region own = REGION_MAP.regions().get(machine / 3);
      world
          .addMachine()
          .boot(
              host -> {
                RegionalPeers peers =
                    RegionalPeers.among(
                        host.peers(), own.nodes().stream().map(Placement.Node::name).toList());
                Loop loop = host.newLoop("regions");
                calls.add(
                    RegionCalls.overAnyLink(
                        new RegionLinks(peers.far(), own.name(), peers.self(), () -> REGION_MAP),
                        loop,
                        host.newRandom()));
                calls
                    .getLast()
                    .serve(
                        "echo",
                        loop,
                        (_, request) -> {
                          served.add(peers.self());
                          return CompletableFuture.completedFuture(request);
                        });
              });
    }
  }

  @Test
  void aCallLargerThanAMessageSurvivesLossAndADeadNode() {
    world.network().weather(Network.Weather.STORMY);
    world.network().isolate(3);
    byte[] request = new byte[Peers.MAX_MESSAGE_BYTES + 1];
    new SplittableRandom(1).nextBytes(request);
    CompletableFuture<byte[]> answer = calls.getFirst().call("east", "echo", request, 20_000);
    world.runFor(20_000);
    assertThat(Arrays.equals(answer.resultNow(), request)).isTrue();
    assertThat(served).doesNotHaveDuplicates();
  }

  @Test
  void aRegionThatIsCutOffIsAwayWithinTwoSeconds() {
    world.network().isolate(0);
    CompletableFuture<byte[]> answer = calls.getFirst().call("east", "echo", new byte[0], 20_000);
    CompletableFuture<byte[]> own = calls.getFirst().call("west", "echo", new byte[1], 20_000);
    world.runFor(2000);
    assertThat(answer.exceptionNow()).isInstanceOf(RegionAwayException.class);
    assertThat(own.resultNow()).hasSize(1);
  }

  @Test
  void aCallThatTwoNodesCarryIsServedOnce() {
    for (int far = 3; far < 6; far++) {
      world.network().cut(0, far);
      world.network().noticeCuts(0, far);
    }
    CompletableFuture<byte[]> answer = calls.getFirst().call("east", "echo", new byte[1], 20_000);
    world.runFor(2000);
    assertThat(answer.resultNow()).hasSize(1);
    assertThat(served).doesNotHaveDuplicates();
  }

  private static RegionMap.Region region(String name, int first) {
    List<Placement.Node> nodes =
        IntStream.range(first, first + 3)
            .mapToObj(n -> new Placement.Node("n" + n, name, "h" + n, 1, 2, 3))
            .toList();
    return new RegionMap.Region(name, nodes, 1, "", 0, name);
  }
}
