package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.bytes.Release;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An operator's commands on two regions of real processes, connected and cut apart. */
@Tag("slow")
class RegionalOrdersTest {
  @TempDir Path scratch;

  @Test
  void ordersFindTheirHomesAndOnlySharedOnesNeedTheOtherRegion() throws Exception {
    Mission borderland = Borderland.mission();
    Path first = MissionFiles.write(borderland, scratch.resolve("first"));
    edit(first, "starts: .*", "starts: " + Times.format(System.currentTimeMillis() - 60_000));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(first), List.of("west", "east"))) {
      regions.up();
      Path trace = scratch.resolve("trace.jsonl");
      Files.write(trace, standingStill(MissionFiles.read(first)));
      read("swarm", trace);
      assertThat(read("key", "clears", "e-2", "--from", "0", "--json"))
          .contains("\"place\":\"border\"");

      Path files = scratch.resolve("files");
      Path mission = files.resolve("mission.yaml");
      read("mission", "export", files);

      edit(mission, "under: 100", "under: 70");
      edit(files.resolve("roster.csv"), "(?m)^e-2(,.*,)[^,\\n]*$", "$0\ne-3$1");
      assertThat(order("mission", "apply", mission).out())
          .contains("west: ~ place border of radio: 100 -> 70", "east: + agent e-3");
      assertThat(order("key", "rotate", "w-1", "f-1").out()).contains("west: ", "east: ");
      String token = order("agent", "join-token", "w-2", "e-3").out().strip();
      Jigsaw.succeed(
          "agent", "enrol", "e-3", "--join-token", token, "--cluster", scratch.resolve("robot"));

      assertThat(order("cluster", "finalize").out()).contains("west: ", "east: ", "format");
      assertThat(Jigsaw.run("status", "--cluster", regions.dir()).out())
          .contains("release " + Release.NAME);

      regions.cutOff("east");
      edit(files.resolve("roster.csv"), "(?m)^e-1(,.*,)[^,\\n]*$", "$0\ne-4$1");
      assertThat(order("mission", "apply", mission, "--region", "east").out())
          .contains("+ agent e-4");
      assertThat(order("key", "revoke", "e-2", "--stolen", "0", "--region", "east").status())
          .isZero();
      assertThat(order("agent", "retire", "e-2", "--region", "east").status()).isZero();
      assertThat(order("key", "renew-tokens", "--region", "east").status()).isZero();
      edit(files.resolve("roster.csv"), "(?m)^(e-1,.*),300,", "$1,3000,");
      Jigsaw.Outcome widening = order("mission", "apply", mission, "--region", "east");
      assertThat(widening.status()).isEqualTo(4);
      assertThat(widening.err()).contains("region west is away");

      assertThat(order("cluster", "finalize", "--region", "east").status()).isEqualTo(4);

      regions.heal();
      assertThat(order("mission", "apply", mission, "--region", "east").out())
          .contains("~ agent e-1");
      assertThat(read("audit"))
          .containsPattern("west #.* tokens-renew by the cluster")
          .contains("+ guest e-1");
      read("mission", "export", scratch.resolve("last"));
      Mission last = MissionFiles.read(scratch.resolve("last/mission.yaml"));
      assertThat(last.agents())
          .extracting(AgentSpec::name)
          .containsExactly("w-1", "w-2", "e-1", "f-1", "e-3", "e-4");
      assertThat(last.rules().get(1).places())
          .hasSize(4)
          .extracting(PlaceSpec::limit)
          .containsOnly(70L);
    }
  }

  @Test
  void anOrderForOneOfTwoNamesakesMustNameItsRegion() throws Exception {
    Path first = MissionFiles.write(Borderland.mission(), scratch.resolve("first"));
    edit(first, "starts: .*", "starts: " + Times.format(System.currentTimeMillis() - 60_000));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(first), List.of("west", "far"))) {
      regions.up();
      regions.cutOff("far");
      addSpare("west", "w-1");
      addSpare("far", "f-1");
      regions.heal();
      Object[] export = {"mission", "export", scratch.resolve("all"), "--cluster", regions.dir()};
      assertThat(Jigsaw.run(export).err()).contains("their own agent spare");

      Object[] retire = {"agent", "retire", "spare", "--dry-run", "--cluster", regions.dir()};
      Jigsaw.Outcome unaddressed = Jigsaw.run(retire);
      // A node looks at another region each second.
      for (int tries = 0; tries < 5 && unaddressed.status() == 0; tries++) {
        unaddressed = Jigsaw.run(retire);
      }
      assertThat(unaddressed.err()).contains("west and far", "--region");
      for (String command :
          List.of("agent show", "evidence --agent", "agent run", "key rotate --reason x")) {
        assertThat(about(command, regions.dir()).err()).as(command).contains("west and far");
      }
      assertThat(about("agent show --region far", regions.dir()).out()).contains("far-squad");
      tellNamesakesApart(regions);
      Jigsaw.succeed("evidence", "--cluster", regions.dir());
      assertThat(order("key", "rotate", "spare", "--region", "far").status()).isZero();
      assertThat(order("agent", "retire", "spare", "--region", "far").status()).isZero();
      Jigsaw.succeed(export);
      assertThat(Files.readAllLines(scratch.resolve("all/roster.csv")))
          .filteredOn(row -> row.startsWith("spare"))
          .singleElement()
          .asString()
          .contains("west");
      edit(scratch.resolve("all/roster.csv"), "spare,west-squad", "spare,reserve");
      assertThat(
              order("mission", "apply", scratch.resolve("all/mission.yaml"), "--region", "west")
                  .out())
          .contains("reserve");
    }
  }

  /** Neither has been heard, so each is named in its squad's incident. */
  private void tellNamesakesApart(RunningRegions regions) throws Exception {
    Path dir = regions.dir();
    ClusterClient client = new ClusterClient(regions.folder());
    Supplier<JsonNode> id =
        () ->
            client
                .document("incidents", "agent", "spare", "place", "west-squad")
                .at("/incidents/0/id");
    ScriptedAgent.await(() -> id.get().isString());
    String incident = id.get().asString();
    assertThat(Jigsaw.run("incidents", incident, "--export", "geojson", "--cluster", dir).err())
        .contains("west and far", "--region");
    assertThat(read("incidents", incident, "--export", "geojson", "--region", "west"))
        .contains("FeatureCollection");

    assertThat(about("key clears --from 0", dir).err()).contains("west and far");
    assertThat(about("key clears --from 0 --region far", dir).status()).isZero();
    assertThat(Jigsaw.run("agent", "run", "w-1", "--region", "far", "--cluster", dir).err())
        .contains("far has no agent of that name");
    Path line =
        Files.writeString(
            scratch.resolve("line"), "{\"type\":\"position\",\"lat\":54,\"lon\":-1.04}\n");
    Process agent =
        new ProcessBuilder(
                Jigsaw.command("agent", "run", "spare", "--region", "far", "--cluster", dir))
            .redirectInput(line.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(agent.waitFor(60, TimeUnit.SECONDS)).isTrue();
    } finally {
      agent.destroyForcibly();
    }
    assertThat(about("evidence --json --region far --agent", dir).out()).contains("position");
    assertThat(about("evidence --json --region west --agent", dir).out()).isEmpty();
  }

  private static Jigsaw.Outcome about(String command, Path cluster) throws Exception {
    return Jigsaw.run(
        Stream.concat(Stream.of(command.split(" ")), Stream.of("spare", "--cluster", cluster))
            .toArray());
  }

  private void addSpare(String region, String like) throws IOException, InterruptedException {
    Path files = scratch.resolve(region);
    read("mission", "export", files, "--region", region);
    Mission own = MissionFiles.read(files.resolve("mission.yaml"));
    String key = own.agents().get(new Roster(own).agentNamed(like)).key();
    edit(
        files.resolve("roster.csv"),
        "(?m)^" + like + "(,.*)" + Pattern.quote(key) + "(.*)$",
        "$0\nspare$1$2");
    assertThat(
            order("mission", "apply", files.resolve("mission.yaml"), "--region", region).status())
        .isZero();
  }

  @Test
  void noRegionIsLeftOutOfASquadOrOfALaterRule() throws Exception {
    Mission borderland = Borderland.mission();
    Mission running = borderland.withRules(borderland.rules().subList(0, 2));
    Path first = MissionFiles.write(running, scratch.resolve("first"));
    String starts = "starts: " + Times.format(System.currentTimeMillis() - 60_000);
    edit(first, "starts: .*", starts);
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(first), List.of("west", "far"))) {
      regions.up();
      edit(first.resolveSibling("roster.csv"), "far-squad", "west-squad");
      assertThat(order("mission", "apply", first, "--overwrite").status()).isZero();
      assertThat(order("agent", "stand-down", "--squad", "west-squad", "--unheard").out())
          .contains("w-1", "f-1");

      RuleSpec cells = borderland.rules().getLast();
      Path next =
          MissionFiles.write(
              running.withRules(
                  Stream.concat(
                          running.rules().stream(),
                          Stream.of(cells.withPlaces(cells.places().subList(0, 1))))
                      .toList()),
              scratch.resolve("next"));
      edit(next, "starts: .*", starts);
      assertThat(order("mission", "apply", next, "--overwrite").status()).isZero();
      regions.cutOff("far");
      Object[] rollUp = {
        "verdicts", "--rule", cells.name(), "--rollup", "rule", "--json", "--cluster", regions.dir()
      };
      Jigsaw.Outcome rolledUp = Jigsaw.run(rollUp);
      // There is no record before the rule's first window.
      for (int tries = 0; tries < 60 && rolledUp.out().isBlank(); tries++) {
        rolledUp = Jigsaw.run(rollUp);
      }
      assertThat(rolledUp.out()).contains("\"answer\":\"unavailable\"");
      assertThat(rolledUp.status()).isEqualTo(4);
      assertThat(order("agent", "stand-down", "--squad", "east-squad", "--unheard").out())
          .contains("e-1", "far: away");
    }
  }

  @Test
  void twoRegionsCountAnOrderOnceAndListAPermitOnce() throws Exception {
    Path first = MissionFiles.write(Borderland.mission(), scratch.resolve("first"));
    edit(first, "starts: .*", "starts: " + Times.format(System.currentTimeMillis() - 60_000));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(first), List.of("west", "east"))) {
      regions.up();
      assertThat(order("agent", "stand-down", "e-1", "--unheard").status()).isZero();
      assertThat(standDownBoth(regions.folder())).contains("w-1").doesNotContain("e-1");
      assertThat(order("agent", "resume", "e-1").status()).isZero();
      String again = standDownBoth(regions.folder());

      String grant = "permit add job --rule radio --place border --agents w-2,e-2";
      assertThat(order((Object[]) (grant + " --from +1h --to +2h").split(" ")).status()).isZero();
      List<String> permits = read("permit", "list").lines().toList();

      assertSoftly(
          softly -> {
            softly.assertThat(again).contains("w-1").doesNotContain("e-1");
            softly.assertThat(permits).hasSize(1).allMatch(line -> line.contains("for e-2 w-2,"));
          });
    }
  }

  @Test
  void theEndOfAPermitReachesARegionThatHasItOnlyInAPlan() throws Exception {
    Path first = MissionFiles.write(Borderland.mission(), scratch.resolve("first"));
    edit(first, "starts: .*", "starts: " + Times.format(System.currentTimeMillis() - 60_000));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(first), List.of("west", "east"))) {
      regions.up();
      for (String permit : List.of("job --rule radio", "shift --rule jigsaw")) {
        String grant = "permit add " + permit + " --from now --to +9h --place ";
        give(grant + "west --agents w-1");
        give(grant + "east --agents e-1 --as-of +2h");
      }

      assertThat(give("permit end job"))
          .contains("west: ~ place west of radio")
          .containsPattern("east: ~ plan \\d+: without permit job");
      assertThat(give("permit end shift --as-of +4h"))
          .contains("west: ~ place west of jigsaw", "east: ~ place east of jigsaw");
    }
  }

  private String give(String command) throws IOException, InterruptedException {
    return read((Object[]) (command + " --reason test").split(" "));
  }

  private static String standDownBoth(ClusterFolder folder) throws Exception {
    Placement.Node node = folder.parts().getFirst().placement().nodes().getFirst();
    String body = "{'id':'7','who':'ann','reason':'a test','agents':['w-1','e-1'],'unheard':true}";
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "https://%s:%d/v1/admin/agent-stand-down"
                        .formatted(node.host(), node.httpPort())))
            .header("Authorization", "Bearer " + folder.adminToken())
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(folder.trust().sslContext()).build()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private Jigsaw.Outcome order(Object... words) throws IOException, InterruptedException {
    Jigsaw.Outcome outcome =
        Jigsaw.run(
            Stream.concat(
                    Stream.of(words),
                    Stream.of("--cluster", scratch.resolve("cluster"), "--reason", "a test"))
                .toArray());
    assertThat(outcome.status()).as(outcome.err()).isIn(0, 4);
    return outcome;
  }

  private String read(Object... words) throws IOException, InterruptedException {
    return Jigsaw.succeed(
        Stream.concat(Stream.of(words), Stream.of("--cluster", scratch.resolve("cluster")))
            .toArray());
  }

  static List<String> standingStill(Mission mission) {
    List<String> lines = new ArrayList<>();
    for (long timeMs = mission.startsMs(); timeMs < mission.startsMs() + 60_000; timeMs += 1000) {
      for (AgentSpec row : mission.agents()) {
        Fix at = Objects.requireNonNull(row.start());
        lines.add(
            Json.MAPPER
                .createObjectNode()
                .put("agent", row.name())
                .put("t", timeMs)
                .put("type", "position")
                .put("lat", at.latE7() / 1e7)
                .put("lon", at.lonE7() / 1e7)
                .toString());
      }
    }
    return lines;
  }

  private static void edit(Path file, String pattern, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }
}
