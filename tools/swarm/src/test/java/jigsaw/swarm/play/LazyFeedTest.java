package jigsaw.swarm.play;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.FakeSquad;
import jigsaw.agent.mission.Member;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.summary.AgentMonitor;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays an agent of a generated trace twice, and compares every frame that it sends. */
class LazyFeedTest {
  private static final long LENGTH_MS = 40_000;
  private static final SigningKey KEY = new SigningKey(new byte[SigningKey.SEED_BYTES]);
  private static final Scenario SCENARIO =
      new Scenario(
          Preset.named("demo")
              .workload(5, World.START_MS)
              .withAgents(24)
              .withEventsPerS(20)
              .withDurationMs(LENGTH_MS));

  private enum Way {
    AT_ONCE,
    LAZILY,
    /** As if no event could be urgent. */
    WITHOUT_FORESIGHT
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18})
  void anAgentSendsTheSameBytesAtTheSameTimes(int agent) {
    Run lazy = new Run(agent, Way.LAZILY);

    assertThat(lazy.sent).hasSizeGreaterThan(50).isEqualTo(new Run(agent, Way.AT_ONCE).sent);
    assertThat(lazy.lateness.count()).isZero();
    assertThat(lazy.eventsThatWaited).isGreaterThan(lazy.lines.size() / 2);
  }

  @Test
  void anUrgentEventThatWaitedCountsAsLate() {
    Run careless = new Run(3, Way.WITHOUT_FORESIGHT);

    assertThat(careless.sent).isNotEqualTo(new Run(3, Way.AT_ONCE).sent);
    assertThat(careless.lateness.percentileMs(100)).isPositive();
  }

  /** One agent, a squad that acknowledges all, and hints that come and go at random. */
  private static final class Run {
    final List<String> sent = new ArrayList<>();
    final List<TraceLine> lines = new ArrayList<>();
    final Delays lateness = new Delays();
    int eventsThatWaited;

    private final World world = new World(1);
    private final SteppedLoop loop = new SteppedLoop(World.START_MS);
    private final RewindingLoop rewinding = new RewindingLoop(loop, loop::wallMs);
    private final LazyFeed feed = new LazyFeed(rewinding, lateness);
    private final List<Link.Handler> handlers = new ArrayList<>();
    private final SplittableRandom hints;
    private final Mission mission;
    private final Way way;
    private final Deque<Urgency> foreseen;
    private int played;

    Run(int agent, Way way) {
      this.way = way;
      hints = new SplittableRandom(agent);
      mission = missionOf(SCENARIO.mission().agents().get(agent));
      TraceSource trace = SCENARIO.trace(each -> each == agent);
      for (TraceLine line; (line = trace.next()) != null; ) {
        if (line instanceof TraceLine.Recorded && line.timeMs() > World.START_MS) {
          lines.add(line);
        }
      }
      Rulebook rulebook = new Rulebook(mission);
      foreseen =
          new ArrayDeque<>(List.of(new Foresight(_ -> new AgentMonitor(rulebook, 0)).of(lines)));
      FakeSquad squad = new FakeSquad(world, mission);
      Machine robot = world.addMachine();
      robot.radio().delay(100, 0);
      robot.disk().syncTime(100, 100);
      robot.boot(host -> start(host, rulebook));
      world.runFor(LENGTH_MS + 3000);
      assertThat(squad.events).hasSizeGreaterThanOrEqualTo(lines.size());
      squad.assertSealed();
    }

    private void start(SimHost host, Rulebook rulebook) {
      Loop simulated = host.newLoop("agent");
      Dialer dialer = recording(host.dialer(), simulated);
      Member member =
          way == Way.AT_ONCE
              ? new Member(0, KEY, dialer)
              : new Member(0, KEY, feed.watching(dialer), feed);
      AgentGroup group =
          new AgentGroup(
              host,
              rewinding,
              "spool",
              new AgentGroup.Setup(
                  rulebook, placement(), AgentSettings.DEFAULT, rewinding::clockMs),
              List.of(member),
              trouble -> sent.add(trouble.message()));
      feed.feed(group.agents().getFirst(), group::accepting);
      loop.execute(() -> group.start(0));
      stepEachMs(simulated);
    }

    private void stepEachMs(Loop simulated) {
      world.after(
          1,
          () -> {
            simulated.execute(() -> loop.step(world.wallMs(), this::play));
            stepEachMs(simulated);
          });
    }

    private void play() {
      Agent agent = feed.agent();
      if (loop.wallMs() % mission.windowMs() == 0) {
        (way == Way.AT_ONCE ? (Runnable) agent::alive : (Runnable) feed::alive).run();
      }
      while (played < lines.size()
          && lines.get(played) instanceof TraceLine.Recorded line
          && line.timeMs() <= loop.wallMs()) {
        played++;
        switch (way) {
          case AT_ONCE -> assertThat(agent.record(line.event())).isNotNull();
          case LAZILY -> feed.record(line.event(), foreseen.remove());
          case WITHOUT_FORESIGHT -> feed.record(line.event(), Urgency.LATER);
        }
        eventsThatWaited += feed.isEmpty() ? 0 : 1;
      }
      if (hints.nextInt(700) == 0 && !handlers.isEmpty()) {
        ToAgent word =
            hints.nextInt(3) == 0
                ? new ToAgent.Ease(hints.nextInt(8))
                : hints.nextInt(4) == 0 ? anyHint() : ToAgent.Hint.NONE;
        handlers.getFirst().onFrame(word.encode());
      }
    }

    private ToAgent.Hint anyHint() {
      return loop.wallMs() % 2 == 0
          ? new ToAgent.Hint(7)
          : new ToAgent.Hint(0, Map.of(1, 4L, 2, loop.wallMs()));
    }

    /** Its links write down what they send, and hand over what they hear at the next step. */
    private Dialer recording(Dialer dialer, Loop simulated) {
      return (node, _, opened, handler) -> {
        Consumer<Link> onOpen =
            link ->
                loop.execute(
                    () -> {
                      handlers.add(handler);
                      opened.accept(recording(link, node));
                    });
        return dialer.dial(
            node,
            simulated,
            onOpen,
            new Link.Handler() {
              @Override
              public void onFrame(byte[] frame) {
                loop.execute(() -> handler.onFrame(frame));
              }

              @Override
              public void onClose() {
                loop.execute(handler::onClose);
              }
            });
      };
    }

    private Link recording(Link link, int node) {
      return new Link() {
        @Override
        public void send(byte[] frame) {
          long atMs = loop.wallMs() - World.START_MS;
          sent.add("%d ms, to %d: %s".formatted(atMs, node, HexFormat.of().formatHex(frame)));
          link.send(frame);
        }

        @Override
        public long queuedBytes() {
          return link.queuedBytes();
        }

        @Override
        public byte[] binding() {
          return link.binding();
        }

        @Override
        public void close() {
          link.close();
        }
      };
    }
  }

  /** The scenario's rules, with this agent alone, under the name that the squad expects. */
  private static Mission missionOf(AgentSpec agent) {
    AgentSpec robot =
        new AgentSpec(
            "robot",
            agent.squad(),
            agent.region(),
            null,
            agent.maxSpeedMps(),
            agent.kinds(),
            agent.sensorRangeM(),
            agent.maxEmit(),
            agent.area(),
            KEY.publicBase64());
    return SCENARIO.mission().withAgents(List.of(robot));
  }

  private static Placement placement() {
    List<List<Integer>> all = List.of(List.of(0, 1, 2));
    List<Placement.Node> nodes =
        IntStream.range(0, 3).mapToObj(i -> new Placement.Node("n" + i, "", "", 0, 0, 0)).toList();
    return new Placement(1, nodes, 1, all, all, all.getFirst(), List.of(List.of(0)));
  }
}
