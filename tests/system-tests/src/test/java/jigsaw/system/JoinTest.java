package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.JoinToken;
import jigsaw.client.NodeRequests;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Json;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Robots join by a token, with keys of their own, and reach the cluster through a relay. */
@Tag("slow")
class JoinTest {
  private static final String POSITION = "{\"type\":\"position\",\"lat\":53.992,\"lon\":-1.542}\n";

  private final List<Process> started = new ArrayList<>();
  private Path temp = Path.of("");
  private Path cluster = Path.of("");

  @AfterEach
  void stopWhatWasStarted() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void aTokenWorksOnceForEachNamedRobotAndARelayCarriesItsLog(@TempDir Path folder)
      throws Exception {
    temp = folder;
    cluster = temp.resolve("cluster");
    Jigsaw.succeed("init", temp.resolve("first"));
    try (RunningCluster running = new RunningCluster(cluster, temp.resolve("first/mission.yaml"))) {
      running.up();
      String token = token("d-1", "d-2");
      assertRefused("d-3", token, "other", "not the latest join token");
      assertRefused("d-1", token.substring(0, 200), "other", "no join token");
      assertThat(
              enrol("d-1", "@" + Files.writeString(temp.resolve("token"), token), "one").status())
          .isZero();
      assertThat(ClusterFolder.open(temp.resolve("one")).latestMission().agents()).hasSize(1);
      assertThat(enrol("d-1", token, "one").status()).as("a repeat after a lost answer").isZero();
      assertRefused("d-1", token, "thief", "already joined");
      Path card = Files.writeString(temp.resolve("card.csv"), "time,lat,lon\n");
      assertThat(Jigsaw.run("agent", "import", "d-1", card, "--cluster", temp.resolve("one")).err())
          .contains("add --from and --until");
      assertThat(temp.resolve("one/secrets").toFile().list())
          .containsOnly("agents.keys", "joining");
      assertThat(Files.readString(cluster.resolve("secrets/agents.keys")))
          .doesNotContain(Files.readString(temp.resolve("one/secrets/agents.keys")).strip());

      String expired = token("d-2", "--valid", "0s");
      assertRefused("d-2", token, "two", "not the latest join token");
      assertRefused("d-2", expired, "two", "expired");
      String onStolenRobot = token("d-2", "d-3");
      Jigsaw.succeed(
          "key", "revoke", "d-3", "--stolen", "now", "--cluster", cluster, "--reason", "Stolen");
      assertRefused("d-3", onStolenRobot, "thief", "revoked");
      assertRefused("d-2", onStolenRobot, "thief", "revoked");
      String ofFormerOperator = token("d-2");
      Jigsaw.succeed("key", "renew-tokens", "--cluster", cluster, "--reason", "An operator left");
      assertRefused("d-2", ofFormerOperator, "thief", "expired");
      running.kill("n1");
      assertThat(enrol("d-2", token("--squad", "squad-1"), "two").status()).isZero();

      Process relay = start("relay", "--cluster", temp.resolve("two"), "--listen", "127.0.0.1:0");
      int port = portOf(relay);
      assertPassesNothingTo("localhost", port);
      Process agent =
          start(
              "agent",
              "run",
              "d-1",
              "--cluster",
              temp.resolve("one"),
              "--via",
              "127.0.0.1:" + port);
      tell(agent);
      running.verdictsOnce(_ -> storedOf("d-1") > 0);
      relay.destroyForcibly().waitFor();
      long stored = storedOf("d-1");
      tell(agent);
      agent.getOutputStream().close();
      assertThat(agent.waitFor(3, TimeUnit.SECONDS))
          .as("it has no other way to the nodes")
          .isFalse();
      assertThat(storedOf("d-1")).isEqualTo(stored);
      portOf(start("relay", "--cluster", temp.resolve("two"), "--listen", "127.0.0.1:" + port));
      assertThat(agent.waitFor()).isZero();
      assertThat(storedOf("d-1")).isGreaterThan(stored);

      String again = token("d-1");
      assertRefused("d-1", again, "spare", "reenrol");
      assertThat(enrol("d-1", again, "one").status())
          .as("with its spool, the log goes on")
          .isZero();
      agent = start("agent", "run", "d-1", "--cluster", temp.resolve("one"));
      tell(agent);
      agent.getOutputStream().close();
      assertThat(agent.waitFor()).isZero();
      assertThat(Jigsaw.succeed("verdicts", "--cluster", cluster, "--json"))
          .doesNotContain("violation");
    }
  }

  @Test
  void aRobotOfTheLastReleaseIsGivenOnlyRulesThatItCanRead(@TempDir Path folder) throws Exception {
    temp = folder;
    cluster = temp.resolve("cluster");
    Jigsaw.succeed("init", temp.resolve("first"));
    Path mission = temp.resolve("first/mission.yaml");
    Files.writeString(
        mission,
        Files.readString(mission).replaceFirst("(?ms)^rules:.*", "")
            + """
            rules:
              - name: leak
                type: sequence
                places: zones.geojson
                within: 5s
                steps: [{type: handover}, {type: upload}]
            """);
    try (RunningCluster running = new RunningCluster(cluster, mission)) {
      running.up();
      String text = token("d-1", "d-2");
      JoinToken token = JoinToken.parse(text);
      String key = SigningKey.generate(new SecureRandom()).publicBase64();
      byte[] briefing =
          new NodeRequests(token.nodes(), token.trust().sslContext(), Credential.of(token.secret()))
              .post(
                  0,
                  NodeRequests.target("join", "agent", "d-1"),
                  Json.MAPPER.createObjectNode().put("key", key))
              .path("mission")
              .binaryValue();

      Mission told = MissionCodec.decode(briefing);
      assertThat(told.rules()).map(RuleSpec::type).containsOnly("budget");
      assertThat(told.ownActions()).containsOnly("handover", "upload");
      assertThat(enrol("d-2", text, "two").status()).isZero();
      assertThat(ClusterFolder.open(temp.resolve("two")).latestMission().rules())
          .map(RuleSpec::type)
          .containsExactly("sequence");
    }
  }

  private static void assertPassesNothingTo(String name, int port) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write((name + "\n").getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  private long storedOf(String agent) {
    try {
      return Jigsaw.run("evidence", "--cluster", cluster, "--agent", agent, "--json")
          .out()
          .lines()
          .count();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private String token(Object... whom) throws Exception {
    List<Object> command =
        new ArrayList<>(
            List.of("agent", "join-token", "--cluster", cluster, "--reason", "New robots"));
    command.addAll(List.of(whom));
    return Jigsaw.succeed(command.toArray()).strip();
  }

  private Jigsaw.Outcome enrol(String agent, String token, String robot) throws Exception {
    return Jigsaw.run(
        "agent", "enrol", agent, "--join-token", token, "--cluster", temp.resolve(robot));
  }

  private void assertRefused(String agent, String token, String robot, String cause)
      throws Exception {
    Jigsaw.Outcome outcome = enrol(agent, token, robot);
    assertThat(outcome.err()).contains(cause);
    assertThat(outcome.status()).isEqualTo(2);
    assertThat(temp.resolve(robot).resolve("mission.bin")).doesNotExist();
  }

  private Process start(Object... arguments) throws IOException {
    started.add(new ProcessBuilder(Jigsaw.command(arguments)).start());
    return started.getLast();
  }

  private static int portOf(Process relay) throws IOException {
    BufferedReader said = relay.errorReader();
    String line = said.readLine();
    assertThat(line).startsWith("Relaying");
    return Integer.parseInt(line.replaceAll("\\D", ""));
  }

  private static void tell(Process agent) throws IOException {
    agent.getOutputStream().write(POSITION.getBytes(StandardCharsets.UTF_8));
    agent.getOutputStream().flush();
    assertThat(agent.inputReader().readLine()).contains("recorded");
  }
}
