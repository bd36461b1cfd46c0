package jigsaw.system;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;

/** Makes an agent send well-formed, well-signed input with extreme values. */
final class Rogue {
  private static final long HIGHEST_SEQ = 1L << 56;
  private static final List<String> TEXTS =
      List.of(
          "",
          "",
          "",
          "",
          "a",
          "d",
          "post-0",
          "post-1",
          "\n\0\033[2J",
          "\"",
          "€".repeat(1300),
          "[".repeat(1300),
          "{\"x\":1e99999999999}",
          "{\"x\":1e-999999999}",
          "{\"\\ud800\":\"\\ud800\"}",
          "{\"seq\":1}",
          "{\"site\":1}",
          "{\"x\":1,\"x\":2}",
          "{} {}",
          "{\"x\":\"\\n\"}",
          "null",
          " ");

  private final ScriptedAgent agent;
  private final Mission mission;
  private final World world;
  private final RandomGenerator random;
  private final boolean tellsTwoAccounts;

  Rogue(ScriptedAgent agent, SimulatedCluster cluster) {
    this.agent = agent;
    this.mission = cluster.mission;
    this.world = cluster.world;
    this.random = world.random();
    this.tellsTwoAccounts = random.nextInt(4) == 0;
  }

  void act() {
    if (!agent.isLinked() || random.nextInt(50) == 0) {
      agent.connect(random.nextInt(3));
    }
    long ended = Math.min(mission.windowOf(world.wallMs()) - 1, mission.lastWindow());
    switch (random.nextInt(10)) {
      case 0 -> agent.mark(ended);
      case 1 -> {
        long window =
            tellsTwoAccounts
                ? oneOf(0, mission.firstWindow(), ended, ended + 9, Long.MAX_VALUE)
                : random.nextLong(mission.firstWindow(), ended);
        Marker honest = agent.account(Math.min(window, ended));
        agent.send(
            agent.signed(
                new Marker(
                    agent.index,
                    window,
                    oneOf(0, honest.lastSeq(), farSeq()),
                    honest.digest(),
                    false,
                    new byte[0])));
      }
      case 2 -> {
        long seq = farSeq();
        agent.send(event().stamped(seq, timeMs()), event().stamped(seq + 1, timeMs()));
      }
      default ->
          agent.send(
              Stream.generate(() -> agent.record(event()))
                  .limit(random.nextInt(1, 4))
                  .toArray(Event[]::new));
    }
  }

  private long farSeq() {
    return tellsTwoAccounts
        ? oneOf(
            1,
            random.nextLong(1, 50),
            Integer.MAX_VALUE,
            HIGHEST_SEQ - 1,
            HIGHEST_SEQ,
            Long.MAX_VALUE)
        : random.nextLong(1L << 20, HIGHEST_SEQ >> random.nextInt(30));
  }

  private long timeMs() {
    long nowMs = world.wallMs();
    return random.nextBoolean()
        ? nowMs
        : oneOf(
            0,
            1,
            mission.startsMs() - 1,
            mission.startsMs(),
            random.nextLong(nowMs),
            random.nextLong(mission.startsMs(), nowMs),
            mission.startOf(mission.windowOf(nowMs)),
            nowMs + 50);
  }

  private Event event() {
    EventType type = EventType.values()[random.nextInt(EventType.values().length)];
    boolean near = random.nextInt(3) > 0;
    long latE7 =
        near
            ? Posts.latE7(random.nextInt(2)) + oneOf(0, 1000, 1001)
            : oneOf(0, 0, 900_000_000, -900_000_000, -Posts.latE7(0));
    long lonE7 =
        near
            ? Posts.LON_E7
            : oneOf(0, 0, 1_800_000_000, -1_800_000_000, Posts.LON_E7 - 1_800_000_000);
    long most =
        type == EventType.BLIND || type == EventType.OFF ? Event.MAX_TIME_MS : Long.MAX_VALUE;
    long value = oneOf(0, 1, 60, most, most - 1, timeMs(), timeMs() + 15_000);
    return new Event(0, timeMs(), type, (int) latE7, (int) lonE7, value, text(), text(), text());
  }

  private String text() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }

  private long oneOf(long... values) {
    return values[random.nextInt(values.length)];
  }
}
