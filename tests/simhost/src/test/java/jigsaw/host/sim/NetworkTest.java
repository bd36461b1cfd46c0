package jigsaw.host.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private final World world = new World(1);
  private final Machine node = world.addMachine();
  private final Machine agent = world.addMachine();
  private final List<String> heard = new ArrayList<>();

  @Test
  void calmWeatherKeepsOrderAndAStormRepeatsForItsSeed() {
    assertThat(exchange(1, Network.Weather.CALM)).hasSize(100).isSorted();
    List<Integer> stormy = exchange(1, Network.Weather.STORMY);
    assertThat(stormy).isEqualTo(exchange(1, Network.Weather.STORMY));
    assertThat(stormy).isNotEqualTo(exchange(2, Network.Weather.STORMY));
    assertThat(stormy).isNotEqualTo(stormy.stream().sorted().toList());
    assertThat(Set.copyOf(stormy).size()).isLessThan(100).isLessThan(stormy.size());
  }

  @Test
  void aJamHoldsFramesAndADeafRadioOnlyTheAnswers() {
    Link link = connectToEcho();
    agent.radio().jam();
    link.send(new byte[] {1});
    world.runFor(1000);
    assertThat(heard).isEmpty();
    agent.radio().deafen();
    world.runFor(1000);
    assertThat(heard).containsExactly("node 1");
    agent.radio().up();
    world.runFor(10);
    agent.radio().reset();
    world.runFor(10);
    assertThat(heard).containsExactlyInAnyOrder("node 1", "agent 1", "node closed", "agent closed");
  }

  @Test
  void aCrashedNodeIsSilentUntilItReturns() {
    Link link = connectToEcho();
    node.crash();
    link.send(new byte[] {1});
    world.runFor(1000);
    assertThat(heard).isEmpty();
    node.restart();
    world.runFor(10);
    assertThat(heard).containsExactly("agent closed");
  }

  @Test
  void aPausedMachineHearsLaterAndAKilledOneResetsItsLinks() {
    Link link = connectToEcho();
    node.pause();
    link.send(new byte[] {1});
    world.runFor(1000);
    assertThat(heard).isEmpty();
    node.resume();
    world.runFor(10);
    node.kill();
    world.runFor(10);
    assertThat(heard).containsExactly("node 1", "agent 1", "agent closed");
  }

  @Test
  void aBugOnALoopFailsTheRun() {
    node.host().newLoop("l").execute(() -> heard.removeFirst());
    assertThatThrownBy(() -> world.runFor(1)).hasMessageContaining("seed 1: node 0 stopped");
    assertThat(node.up()).isFalse();
  }

  @Test
  void wallClocksDriftAndStep() {
    node.driftClock(1000);
    node.stepClock(-500);
    world.runFor(100_000);
    assertThat(node.host().newLoop("l").wallMs() - world.wallMs()).isBetween(-401L, -400L);
  }

  private Link connectToEcho() {
    node.boot(
        host -> {
          Loop loop = host.newLoop("links");
          host.acceptByFirstFrame(first -> loop, (link, first) -> handler("node", link::send));
        });
    List<Link> opened = new ArrayList<>();
    Loop loop = agent.host().newLoop("agent");
    agent.host().dialer().dial(0, loop, opened::add, handler("agent", frame -> {}));
    world.runFor(10);
    opened.getFirst().send(new byte[] {0});
    world.runFor(10);
    return opened.getFirst();
  }

  private Link.Handler handler(String who, Consumer<byte[]> then) {
    return new Link.Handler() {
      @Override
      public void onFrame(byte[] frame) {
        heard.add(who + " " + frame[0]);
        then.accept(frame);
      }

      @Override
      public void onClose() {
        heard.add(who + " closed");
      }
    };
  }

  private static List<Integer> exchange(long seed, Network.Weather weather) {
    World world = new World(seed);
    world.network().weather(weather);
    SimHost sender = world.addMachine().host();
    SimHost receiver = world.addMachine().host();
    List<Integer> got = new ArrayList<>();
    receiver.peers().listen("t", receiver.newLoop("l"), (from, run, m) -> got.add((int) m[0]));
    for (int i = 0; i < 100; i++) {
      sender.peers().send(1, "t", new byte[] {(byte) i});
    }
    world.runFor(2000);
    return got;
  }
}
