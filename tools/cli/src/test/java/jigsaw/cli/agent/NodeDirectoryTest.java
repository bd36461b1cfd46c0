package jigsaw.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.client.ClusterFolder;
import jigsaw.client.LocalCluster;
import jigsaw.core.sample.Field;
import jigsaw.host.Link;
import jigsaw.net.AgentListener;
import jigsaw.net.NettyHost;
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
      AgentListener.open(
          host,
          folder.node(0)::identity,
          new InetSocketAddress(first.host(), first.agentPort()),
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
      assertThat(new NodeDirectory(folder, host.newLoop("relay"), notes::add).addressOf("n4"))
          .contains(added);
    }
    try (NettyHost host = new NettyHost(scratch)) {
      assertThat(new NodeDirectory(folder, host.newLoop("relay"), notes::add).addressOf("n4"))
          .contains(added);
    }
    assertThat(notes).isEmpty();
  }
}
