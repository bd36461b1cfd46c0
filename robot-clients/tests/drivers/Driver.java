import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.Line;
import jigsaw.agent.Receipt;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterFolder;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.wire.keys.SigningKey;

/**
 * Calls the Java library as it is told. program.py describes the commands.
 *
 * <p>The library is the agent, so a program needs numbers only to record first, and those may begin
 * again at each start. With the concerns "library" it has none, and uses the library's own act.
 */
final class Driver {
  private final RobotAgent agent;
  private final Concerns concerns;
  private final boolean recordsFirst;
  private final boolean usesAct;
  private final long toleranceMs;
  private long number;

  private Driver(RobotAgent agent, String[] args) {
    this.agent = agent;
    usesAct = args[1].equals("library");
    concerns = usesAct ? Concerns.ALL : Concerns.of(List.of(args[1].split(" ")));
    recordsFirst = args[2].equals("1") && !usesAct;
    toleranceMs = Long.parseLong(args[3]);
  }

  public static void main(String[] args) throws Exception {
    var cluster = ClusterFolder.open(Path.of(args[5]));
    var mission = cluster.latestMission();
    var self = mission.agents().get(new Roster(mission).agentNamed(args[0]));
    var key = SigningKey.fromBase64(cluster.agentSecrets(List.of(self)).getFirst());
    var enrolment =
        new RobotAgent.Enrolment(mission, cluster.latestPlacement(), cluster.trust(), args[0], key);
    try (var agent = new RobotAgent(enrolment, Path.of(args[6]), AgentSettings.DEFAULT, _ -> {})) {
      var driver = new Driver(agent, args);
      if (driver.usesAct) {
        agent.recordFirst();
      } else {
        driver.signOfLife(Line.Kind.VOUCH);
      }
      System.out.println("ok");
      var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line; (line = in.readLine()) != null; ) {
        System.out.println(driver.run(line.split("\t")) ? "ok" : "error");
      }
    }
  }

  private boolean run(String[] words) throws InterruptedException {
    return switch (words[0]) {
      case "record" -> submit(Line.of(event(words)));
      case "act" -> act(words);
      case "idle" -> idle(Long.parseLong(words[1]));
      case "flush" -> agent.awaitAcknowledged(Duration.ofMillis(Long.parseLong(words[1])));
      case "recovered" ->
          submit(Line.recovered(Long.parseLong(words[1]), Long.parseLong(words[2]), concerns));
      default -> throw new IllegalArgumentException(words[0]);
    };
  }

  private boolean act(String[] words) {
    Event event = event(words);
    if (usesAct) {
      return agent.act(event, () -> shoot(words));
    }
    if (!submit(Line.of(event)) || System.currentTimeMillis() - event.timeMs() > toleranceMs / 2) {
      return false;
    }
    shoot(words);
    return true;
  }

  private static void shoot(String[] words) {
    LockSupport.parkNanos(Long.parseLong(words[9]) * 1_000_000);
    System.out.println("did " + words[8] + " " + System.currentTimeMillis());
  }

  private boolean idle(long ms) throws InterruptedException {
    for (long leftMs = ms; leftMs > 0; leftMs -= 250) {
      signOfLife(Line.Kind.ALIVE);
      Thread.sleep(Math.min(leftMs, 250));
    }
    return true;
  }

  private void signOfLife(Line.Kind kind) {
    if (usesAct) {
      agent.alive();
      return;
    }
    Line line = Line.of(kind, System.currentTimeMillis()).concerning(concerns);
    agent.tell(recordsFirst ? line.numbered("main", number).recordingFirst() : line);
  }

  private boolean submit(Line line) {
    Receipt receipt = agent.submit(recordsFirst ? line.numbered("main", ++number) : line).join();
    return receipt.refusal() == null;
  }

  private static int e7(String degrees) {
    return degrees.equals("nan") ? 0 : (int) Math.round(Double.parseDouble(degrees) * 1e7);
  }

  private static Event event(String[] words) {
    EventType type =
        switch (words[1]) {
          case "position" -> EventType.POSITION;
          case "collect" -> EventType.COLLECT;
          case "emit" -> EventType.EMIT;
          case "blind" -> EventType.BLIND;
          default -> EventType.OTHER;
        };
    String note = new String(HexFormat.of().parseHex(words[8]), StandardCharsets.UTF_8);
    return new Event(
        0,
        words[6].equals("0") ? System.currentTimeMillis() : Long.parseLong(words[6]),
        type,
        e7(words[2]),
        e7(words[3]),
        Long.parseLong(words[type == EventType.BLIND ? 7 : 5]),
        type == EventType.OTHER ? words[1] : words[4],
        "",
        Json.MAPPER.writeValueAsString(Map.of("note", note)));
  }
}
