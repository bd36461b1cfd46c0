package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * West takes every kind of order while a robot works, loses them all, and is given the commands
 * that they printed.
 */
@Tag("slow")
class RepeatedOrdersTest {
  private static final String REPEAT = "To repeat it after a restore: jigsaw ";
  private static final long WINDOW_MS = 2000;

  /** These are about machines, only go on record, or are given by the recovery itself. */
  private static final String NOT_REPEATED =
      "node-.*|region-add|rebalance|shards-add|places-move|certificate-renew|finalize"
          + "|acknowledge|agent-import|take-over|restore-resume|access-confirm|.*-recall|tokens-renew";

  private final List<List<String>> repeats = new ArrayList<>();
  private final List<Process> started = new ArrayList<>();
  private final MockOAuth2Server provider = new MockOAuth2Server();

  @TempDir Path scratch;

  @AfterEach
  void stopWhatWasStarted() {
    started.forEach(Process::destroyForcibly);
    provider.shutdown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachMeansWhatItFirstMeant(boolean takenOver) throws Exception {
    try (RunningRegions regions = new RunningRegions(dir(), mission(), List.of("west", "east"));
        Webhook webhook = new Webhook(Duration.ZERO)) {
      regions.up();
      provider.start(InetAddress.getLoopbackAddress(), 0);
      Writer robot = startRobot();
      if (takenOver) {
        regions.awaitMirrored("west");
        regions.cutOff("west");
      } else {
        order("cluster backup " + scratch.resolve("backup"));
      }
      giveEveryOrder(robot, webhook.url());
      long dueMs = System.currentTimeMillis() + 40_000;
      apply(
          "passed", " --from " + Times.format(dueMs), mission -> withLimit(mission, "crowding", 6));
      order(
          "mission cancel " + jsonOf("mission plans --json").toList().getFirst().path("revision"));
      List<String> cancellation = repeats.removeLast();
      List<String> passedPlan = repeats.removeLast();
      String period = "verdicts --json --rule radio --place west --to " + lastEdge();
      List<String> verdicts = settled(period);
      List<String> state = stateOf(regions);
      assertThat(verdicts).contains("clear", "violation");
      assertThat(jsonOf("audit --json").map(entry -> entry.path("action").asString()))
          .containsAll(kindsOfOrder());

      regions.processes("west").down();
      if (takenOver) {
        Jigsaw.succeed("cluster", "take-over", "west", "--reason", "test", "--cluster", dir());
        assertThat(run("report --signed --place west --out " + scratch.resolve("page.html")).err())
            .contains("are unavailable");
      } else {
        restore();
        regions.up();
      }
      SoftAssertions softly = new SoftAssertions();
      for (List<String> command : repeats) {
        Jigsaw.Outcome again = Jigsaw.run(command.toArray());
        // A restored region gets people's names back from its neighbour.
        if (!(command.getFirst().equals("access") && again.err().contains("is in use"))) {
          softly.assertThat(again.status()).as("%s: %s", command, again.err()).isZero();
        }
      }
      Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
      softly
          .assertThat(Jigsaw.run(passedPlan.toArray()).err())
          .contains("If it was cancelled, skip it");
      softly.assertThat(Jigsaw.run(cancellation.toArray()).err()).contains("skip this too");
      Stream<String> uncancelled =
          passedPlan.stream().map(word -> word.equals("--planned") ? "--dry-run" : word);
      softly.assertThat(Jigsaw.run(uncancelled.toArray()).out()).contains("crowding");
      order("cluster resume");

      softly.assertThat(stateOf(regions)).containsExactlyElementsOf(state);
      softly.assertThat(settled(period)).isEqualTo(verdicts);
      softly.assertAll();
    }
  }

  private void giveEveryOrder(Writer robot, String webhook) throws Exception {
    apply("stricter", "", mission -> withLimit(mission, "radio", 50));
    apply(
        "joined",
        "",
        mission ->
            mission.withAgents(
                Stream.concat(mission.agents().stream(), Stream.of(idle("added"))).toList()));
    order("agent stand-down carried --unheard");
    order("agent lose lost --from now");
    order("agent retire retired");
    order("agent reenrol wiped --at " + Field.lat(0) / 1e7 + "," + Field.lon(-3000) / 1e7);
    emit(robot);
    order("permit add work --rule radio --place west --agents w-1 --from now --to +1h");
    order("key rotate rotated");
    order("key revoke stolen --stolen -5s");
    // With another base it could have been anywhere, and would leave the lost time Unknown.
    order("agent resume carried --at " + Field.lat(0) / 1e7 + "," + Field.lon(-3000) / 1e7);
    emit(robot);
    order("permit end work");
    emit(robot);
    apply("kept", " --from +1h", mission -> withLimit(mission, "radio", 70));
    apply("cancelled", " --from +2h", mission -> withLimit(mission, "crowding", 5));
    order("mission cancel " + jsonOf("mission plans --json").toList().getLast().path("revision"));
    order("gateway reenrol dock");
    order("agent join-token added");
    order("access add ada --role viewer");
    order("access add bob --role viewer");
    order("access remove bob");
    order("access oidc " + provider.issuerUrl("field") + " --client-id field");
    order("access grant --group crew --role viewer");
    order("alerts add day " + webhook);
    order("alerts add night " + webhook);
    order("alerts remove night");
    order("retention 30d");
    order("cluster tiles " + webhook + "/{z}/{x}/{y}.png --attribution us");
  }

  private Path dir() {
    return scratch.resolve("cluster");
  }

  private Mission mission() throws IOException {
    List<AgentSpec> roster =
        Stream.concat(
                Stream.of(
                    Borderland.agent("w-1", "west", 0, 300),
                    Borderland.agent("e-1", "east", Borderland.EAST_M, 300),
                    idle("docked").withGateway("dock")),
                Stream.of("carried", "lost", "retired", "wiped", "rotated", "stolen")
                    .map(RepeatedOrdersTest::idle))
            .toList();
    Path file =
        MissionFiles.write(Borderland.mission().withAgents(roster), scratch.resolve("first"));
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + lastEdge())
            .replaceFirst("window: .*", "window: " + WINDOW_MS + "ms"));
    return MissionFiles.read(file);
  }

  /** It never runs, and reaches no place. */
  private static AgentSpec idle(String name) {
    return Borderland.agent(name, "west", -3000, 100);
  }

  private static Mission withLimit(Mission mission, String ofRule, long under) {
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    rules.replaceAll(
        rule ->
            rule.name().equals(ofRule)
                ? rule.withEachPlace(
                    place -> place.name().equals("west") ? place.withLimit(under) : place)
                : rule);
    return mission.withRules(rules);
  }

  private void apply(String name, String options, UnaryOperator<Mission> edit) throws Exception {
    run("mission export " + scratch.resolve(name));
    Mission edited = edit.apply(MissionFiles.read(scratch.resolve(name).resolve("mission.yaml")));
    order("mission apply " + MissionFiles.write(edited, scratch.resolve(name)) + options);
  }

  private Writer startRobot() throws IOException {
    started.add(
        new ProcessBuilder(Jigsaw.command("agent", "run", "w-1", "--cluster", dir()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start());
    Writer robot = started.getLast().outputWriter();
    Thread.ofVirtual().start(() -> giveFixes(robot));
    return robot;
  }

  private static void giveFixes(Writer robot) {
    try {
      while (true) {
        record(robot, "\"type\":\"position\"");
        Thread.sleep(WINDOW_MS / 4);
      }
    } catch (IOException | InterruptedException _) {
      // The agent has been stopped.
    }
  }

  /** Once the last order applies. The amount breaks only the stricter budget. */
  private static void emit(Writer robot) throws Exception {
    Thread.sleep(4 * WINDOW_MS);
    record(robot, "\"type\":\"emit\",\"amount\":60");
  }

  private static void record(Writer robot, String fields) throws IOException {
    robot.write(
        "{%s,\"lat\":%s,\"lon\":%s}\n".formatted(fields, Field.lat(0) / 1e7, Field.lon(0) / 1e7));
    robot.flush();
  }

  private Jigsaw.Outcome run(String command) throws Exception {
    return Jigsaw.run(wordsOf(command).toArray());
  }

  private List<String> wordsOf(String command) {
    return List.of((command + " --region west --cluster " + dir()).split(" "));
  }

  private Stream<JsonNode> jsonOf(String command) throws Exception {
    return run(command).out().lines().map(Json.MAPPER::readTree);
  }

  /** One that prints no command is repeated as it was typed. */
  private void order(String command) throws Exception {
    Jigsaw.Outcome outcome = run(command + " --reason test");
    assertThat(outcome.status()).as("%s: %s", command, outcome.err()).isZero();
    if (!command.matches("cluster (backup|resume).*")) {
      repeats.add(
          outcome
              .err()
              .lines()
              .filter(line -> line.startsWith(REPEAT))
              .map(line -> List.of(line.substring(REPEAT.length()).split(" ")))
              .findFirst()
              .orElse(wordsOf(command + " --reason test")));
    }
  }

  private void restore() throws Exception {
    for (String node : List.of("n1", "n2", "n3")) {
      Path home = dir().resolve("nodes").resolve(node);
      Files.move(home.resolve("data"), scratch.resolve("lost-" + node));
      Jigsaw.succeed("cluster", "restore", scratch.resolve("backup").resolve(node), home);
    }
  }

  /** Each window's answer, once none awaits evidence. */
  private List<String> settled(String query) throws Exception {
    List<JsonNode> runs = List.of();
    for (int tries = 0;
        tries < 30 && (runs.isEmpty() || runs.toString().matches(".*(incomplete|unavailable).*"));
        tries++) {
      Thread.sleep(WINDOW_MS);
      runs = jsonOf(query).toList();
    }
    assertThat(runs.toString()).doesNotContain("incomplete", "unavailable");
    List<String> answers = new ArrayList<>();
    for (JsonNode run : runs) {
      long lengthMs =
          Times.parse(run.path("to").asString()) - Times.parse(run.path("from").asString());
      answers.addAll(
          Collections.nCopies((int) (lengthMs / WINDOW_MS), run.path("answer").asString()));
    }
    return answers;
  }

  /** All that the orders have set, without the numbers of versions. */
  private List<String> stateOf(RunningRegions regions) throws Exception {
    ClusterClient west = ClusterClient.connect(regions.folder().region("west"));
    Mission mission = west.mission();
    List<String> state = new ArrayList<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      state.add(mission.rosterHistory(agent) + " trusted until " + mission.trustedUntilMs(agent));
      state.add(mission.agents().get(agent).name() + " " + west.allKeys().of(mission, agent));
    }
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        state.add(
            rule.name()
                + " "
                + place.during(new Span(0, place.span().fromMs(), place.span().toMs())));
      }
    }
    jsonOf("mission plans --json")
        .forEach(
            plan -> state.add(plan.path("changes").toString().replaceAll("plan \\d+", "plan")));
    Stream.concat(jsonOf("access list --json"), jsonOf("alerts list --json"))
        .forEach(
            one ->
                state.add(
                    Stream.of("name", "role", "group", "issuer", "url")
                        .map(one::path)
                        .toList()
                        .toString()));
    return state;
  }

  private static Set<String> kindsOfOrder() throws IOException {
    Pattern action = Pattern.compile("actions\\.put\\(\\s*\"([a-z-]+)\"");
    Set<String> kinds = new TreeSet<>();
    try (Stream<Path> files =
        Files.walk(Path.of("../../node/src/main/java/jigsaw/node/http"))
            .filter(Files::isRegularFile)) {
      for (Path file : files.toList()) {
        action
            .matcher(Files.readString(file))
            .results()
            .forEach(found -> kinds.add(found.group(1)));
      }
    }
    assertThat(kinds).contains("mission-apply");
    kinds.removeIf(kind -> kind.matches(NOT_REPEATED));
    return kinds;
  }

  private static String lastEdge() {
    return Times.format(System.currentTimeMillis() / WINDOW_MS * WINDOW_MS);
  }
}
