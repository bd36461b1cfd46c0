package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** Node 0 talks, and node 1 only listens. */
class ChannelTest {
  private final World world = new World(1);
  private final Map<Integer, Channel> channels = new HashMap<>();
  private final List<Integer> heard = new ArrayList<>();
  private final Machine talker = world.addMachine().boot(this::open);
  private final Machine listener = world.addMachine().boot(this::open);

  @Test
  void aListenerThatRestartsIsReachedAgain() {
    repeat(1);
    listener.restart();
    repeat(2);
    assertThat(heard).contains(1, 2);
  }

  @Test
  void aDelayedMessageOfAnEarlierRunIsDropped() {
    List<byte[]> sent = new ArrayList<>();
    world.network().dropIf((from, _, _, message) -> from == 0 && !sent.add(message));
    repeat(1);
    List<byte[]> delayed = List.copyOf(sent);
    talker.restart();
    repeat(2);
    heard.clear();

    delayed.forEach(message -> talker.host().peers().send(1, "t", message));
    repeat(3);
    assertThat(heard).containsOnly(3);
  }

  private void repeat(int value) {
    for (int attempt = 0; attempt < 5; attempt++) {
      Objects.requireNonNull(channels.get(0)).send(1, Channel.Kind.PROBE, out -> out.u8(value));
      world.runFor(10);
    }
  }

  private void open(SimHost host) {
    Channel channel = new Channel(host.peers(), "t", host.newLoop("l"), host.newRandom());
    channel.on(Channel.Kind.PROBE, (_, message) -> heard.add(message.u8()));
    channel.listen();
    channels.put(channel.self(), channel);
  }
}
