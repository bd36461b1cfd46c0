package jigsaw.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.client.ClusterFolder;
import jigsaw.core.sample.Field;
import jigsaw.host.Link;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.AgentListener;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoryTest {
  @TempDir private Path scratch;

  @Test
  void aRelayStillKnowsANewNodeAfterItsRestart() throws Exception {
    ClusterFolder folder =
        LocalCluster.create(scratch.resolve("c"), Field.mission(Field.agent("a", 0)), 3, 0)
            .folder();
    Placement.Node first = folder.placement().nodes().getFirst();
    InetSocketAddress added = InetSocketAddress.createUnresolved(first.host(), first.peerPort());
    ToAgent.Nodes told =
        new ToAgent.Nodes(2, List.of(new ToAgent.Address(3, "n4", first.host(), added.getPort())));
    List<String> notes = new ArrayList<>();

    try (NettyHost host = new NettyHost(scratch)) {
      answerAs(0, folder, host, told);

      assertThat(new NodeDirectory(folder, host.newLoop("relay"), notes::add).addressOf("n4"))
          .contains(added);
    }
    try (NettyHost host = new NettyHost(scratch)) {
      assertThat(new NodeDirectory(folder, host.newLoop("relay"), notes::add).addressOf("n4"))
          .contains(added);
    }
    assertThat(notes).isEmpty();
  }

  @Test
  void anAgentThatKnowsOnlyNodesThatAreGoneIsPassedToOneThatAnswers() throws Exception {
    ClusterFolder folder =
        LocalCluster.create(scratch.resolve("c"), Field.mission(Field.agent("a", 0)), 3, 0)
            .folder();
    List<Placement.Node> nodes = folder.placement().nodes();
    List<InetSocketAddress> addresses =
        nodes.stream()
            .map(at -> InetSocketAddress.createUnresolved(at.host(), at.agentPort()))
            .toList();
    try (NettyHost host = new NettyHost(scratch)) {
      answerAs(2, folder, host, ToAgent.Nodes.of(0, nodes.subList(1, 3)));
      NodeDirectory directory = new NodeDirectory(folder, host.newLoop("relay"), _ -> {});

      assertThat(directory.addressOf("n0")).contains(addresses.get(2));
      assertThat(directory.addressOf("n1")).contains(addresses.get(2));
      assertThat(directory.addressOf("n2")).contains(addresses.get(1));
    }
  }

  private static void answerAs(int node, ClusterFolder folder, NettyHost host, ToAgent.Nodes told)
      throws Exception {
    Placement.Node at = folder.placement().nodes().get(node);
    AgentListener.open(
        host,
        folder.node(node)::identity,
        new InetSocketAddress(at.host(), at.agentPort()),
        Set::of,
        () -> true,
        _ -> host.newLoop("node"),
        (link, _) -> {
          link.send(told.encode());
          return new Link.Handler() {
            @Override
            public void onFrame(byte[] frame) {}

            @Override
            public void onClose() {}
          };
        });
  }
}
