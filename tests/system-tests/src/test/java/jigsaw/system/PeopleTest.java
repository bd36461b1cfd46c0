package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.FeedSubscription;
import jigsaw.client.RefusedException;
import jigsaw.client.reading.Polling;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.files.text.Json;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Every route and order with every role, on a cluster with regions and on one without. */
@Tag("slow")
class PeopleTest {
  private static final Mission MISSION = mission();
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Set<String> OF_OPERATORS =
      Set.of("acknowledge", "agent-lose", "agent-resume", "agent-stand-down");
  private static final Set<String> OF_NODES = Set.of("contacts", "gate", "metrics");
  private static final Set<String> OF_A_HOME = Set.of("alerts", "audit", "plans");

  /** What each route needs to answer about east. */
  private static final Map<String, String> QUERIES =
      Map.of(
          "agent",
          "?name=e-1",
          "evidence",
          "?agent=e-1",
          "log",
          "?agent=e-1",
          "explain",
          "?rule=crowding&place=east&at=" + Field.START_MS,
          "clears",
          "?rule=crowding&place=east&fingerprint=" + "0".repeat(64));

  private final Path temp;
  private final Path dir;
  private final Map<String, String> tokens = new HashMap<>();

  PeopleTest(@TempDir Path temp) {
    this.temp = temp;
    dir = temp.resolve("c");
  }

  /** Anyone may learn the regions' names, so the other regions' places get names of their own. */
  private static Mission mission() {
    Mission plain = Borderland.mission().endingAt(Field.START_MS + 20_000);
    UnaryOperator<PlaceSpec> rename =
        place ->
            Set.of("west", "far").contains(place.name())
                ? new PlaceSpec("in-" + place.name(), place.shape(), place.limit())
                : place;
    return plain
        .withAgents(plain.agents().stream().map(PeopleTest::posted).toList())
        .withRules(plain.rules().stream().map(rule -> rule.withEachPlace(rename)).toList());
  }

  private static AgentSpec posted(AgentSpec row) {
    double eastM = Borderland.BORDER_M + (row.region().equals("west") ? -2 : 5);
    return row.name().endsWith("2") ? row.withStart(Field.agent("", eastM).start()) : row;
  }

  @AfterEach
  void stop() {
    new LocalCluster(ClusterFolder.open(dir)).down();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachNameGetsWhatItHoldsAndNoMore(boolean regional) throws Exception {
    int port = Ports.next();
    ClusterFolder folder =
        regional
            ? NewFolders.ofCluster(dir, MISSION, Layout.localRegions(Borderland.REGIONS, port), 1)
            : NewFolders.ofCluster(dir, MISSION, Layout.local(MISSION, 3, port, 1));
    Jigsaw.succeed("cluster", "up", dir);
    add("vera", "--role", "viewer");
    add("otto", "--role", "operator");
    add("wes", "--role", "viewer", "--region", "west", "--region", "east");
    add("edda", "--role", "admin", "--region", "east");
    Jigsaw.succeed("swarm", Files.write(temp.resolve("trace.jsonl"), trace()), "--cluster", dir);
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(folder.trust().sslContext()).build()) {
      Api api = new Api(http, URI.create(folder.placement().nodes().getFirst().consoleAddress()));
      assertThat(
              Polling.until(
                  PATIENCE,
                  () -> api.json("vera", "incidents?kind=breach").path("total").asInt(0) == 5))
          .isTrue();
      JsonNode paths = api.json("vera", "openapi").path("paths");
      assertThat(paths.size()).isGreaterThan(50);
      paths.forEachEntry(
          (path, methods) -> {
            if (methods.has("get")) {
              read(api, path.substring("/v1/".length()), regional);
            } else if (path.equals("/v1/gateway-report")) {
              reportAsGateway(api);
            } else if (!path.equals("/v1/join")) {
              order(api, path.substring("/v1/".length()));
            }
          });
      for (String region : folder.regions()) {
        requireNoOtherNames("slice", api.send("edda", "slice?of=" + region, "").body());
      }
      for (Placement.Node node : folder.placement().nodes()) {
        Api other = new Api(http, URI.create(node.consoleAddress()));
        requireNoOtherNames("configuration", other.send("edda", "configuration", "").body());
      }
      try (Stream<Path> files = Files.walk(temp.resolve("edda.folder"))) {
        for (Path file : files.filter(one -> one.toString().endsWith(".bin")).toList()) {
          requireNoOtherNames("slice", Files.readString(file, StandardCharsets.ISO_8859_1));
        }
      }
      stayInEast(api);
      watchAsText();
      readInPages(api);
      if (regional) {
        changeEast();
      }
      useTheCommands(api);
    }
  }

  private void read(Api api, String route, boolean regional) {
    if (route.equals("feed")) {
      for (String format : List.of("json", "brief", "packed")) {
        String feed = api.feed("edda", format);
        assertThat(decoded(feed)).as(format).contains("e-1", "border");
        requireNoOtherNames(format, feed);
      }
      return;
    } else if (route.equals("reconstruction")) {
      reconstruct(api);
      return;
    }
    String target = route + QUERIES.getOrDefault(route, "");
    assertThat(api.send("nobody", target, "").statusCode()).as(route).isEqualTo(401);
    assertThat(api.send("vera", target, "").statusCode()).as(route).isEqualTo(200);
    assertThat(api.send("otto", target, "").statusCode()).as(route).isEqualTo(200);
    HttpResponse<String> confined = api.send("edda", target, "");
    assertThat(confined.statusCode())
        .as("%s: %s", route, confined.body())
        .isEqualTo(
            OF_NODES.contains(route) || (OF_A_HOME.contains(route) && !regional) ? 403 : 200);
    requireNoOtherNames(route, confined.body());
    if (route.equals("node")) {
      assertThat(Json.MAPPER.readTree(confined.body()).propertyNames())
          .as("only what commands need to give her orders")
          .isSubsetOf("node", "state", "history", "restore_doubt", "restore_doubt_since");
    }
    if (QUERIES.containsKey(route)) {
      assertThat(
              api.send("edda", target.replace("e-1", "f-1").replace("east", "far"), "")
                  .statusCode())
          .as(route)
          .isEqualTo(403);
    }
    if (route.equals("configuration") || route.equals("slice")) {
      Mission told =
          MissionCodec.decode(Json.MAPPER.readTree(confined.body()).path("mission").binaryValue());
      assertThat(told.agents())
          .filteredOn(row -> row.start() != null)
          .isNotEmpty()
          .allMatch(row -> row.region().equals("east"));
    }
  }

  /** Of the border's breach, east gets the other side's piece and not its track. */
  private void reconstruct(Api api) {
    String shared = "reconstruction?incident=" + breachAt(api, "border");
    assertThat(api.send("nobody", shared, "").statusCode()).isEqualTo(401);
    for (String name : List.of("vera", "otto", "wes", "edda")) {
      JsonNode told = api.json(name, shared);
      assertThat(agentsIn(told, "piece")).as(name).containsExactlyInAnyOrder("w-2", "e-2");
      assertThat(agentsIn(told, "track"))
          .as(name)
          .hasSameElementsAs(name.equals("edda") ? List.of("e-2") : List.of("w-2", "e-2"));
    }
    assertThat(api.json("vera", shared).path("omitted")).isEmpty();
    assertThat(api.json("edda", shared).findValuesAsString("why")).containsExactly("withheld");
    requireNoOtherNames(shared, api.send("edda", shared, "").body());
    for (String other :
        List.of(shared + "&region=west", "reconstruction?incident=" + breachAt(api, "in-west"))) {
      assertThat(api.send("edda", other, "").statusCode()).as(other).isEqualTo(403);
    }
  }

  private static String breachAt(Api api, String place) {
    return api.json("vera", "incidents?rule=radio&place=" + place).at("/incidents/0/id").asString();
  }

  private static List<String> agentsIn(JsonNode reconstruction, String feature) {
    return reconstruction.findValues("properties").stream()
        .filter(said -> said.path("feature").asString().equals(feature))
        .map(said -> said.path("agent").asString())
        .toList();
  }

  /** Only w-2 shares a place with east. A verdict there may name it, but no mission may. */
  private static void requireNoOtherNames(String route, String answer) {
    String told = decoded(answer);
    assertThat(told).as(route).doesNotContain("f-1", "w-1", "far-squad", "in-far", "in-west");
    for (String site : List.of("in-far", "in-west")) {
      byte[] hash =
          new ByteWriter().int64(FarSite.hashOf(MISSION.rules().getFirst().name(), site)).toBytes();
      assertThat(told).as(route).doesNotContain(new String(hash, StandardCharsets.ISO_8859_1));
    }
    if (route.startsWith("slice") || route.equals("configuration")) {
      assertThat(told).as(route).doesNotContain("w-2", "west-squad");
    }
  }

  /** With the bytes of whatever may be base64, and without cursors, whose text is random. */
  private static String decoded(String answer) {
    return Pattern.compile("\"([A-Za-z0-9+/]{16,})={0,2}\"")
        .matcher(answer)
        .results()
        .map(found -> found.group(1))
        .filter(text -> text.length() % 4 != 1)
        .map(text -> new String(Base64.getDecoder().decode(text), StandardCharsets.ISO_8859_1))
        .collect(
            Collectors.joining("\n", answer.replaceAll("\"(cursor|stamp)\":\"[^\"]*", ""), ""));
  }

  /** It is no order: only a robot's signature opens it, and nobody's token stands for that. */
  private static void reportAsGateway(Api api) {
    String unsigned = "{\"agent\":\"f-1\",\"report\":\"{}\",\"signature\":\"\"}";
    for (String name : List.of("vera", "otto", "wes", "edda")) {
      assertThat(api.send(name, "gateway-report", unsigned).statusCode()).as(name).isEqualTo(401);
    }
  }

  /** A body that makes no sense gets 400 only from a caller who may give the order. */
  private void order(Api api, String route) {
    String name = route.replace("admin/", "");
    assertThat(api.send("vera", route, "[]").statusCode()).as(route).isEqualTo(403);
    assertThat(api.send("otto", route, "[]").statusCode())
        .as(route)
        .isEqualTo(OF_OPERATORS.contains(name) ? 400 : 403);
    JsonNode fields =
        api.json("vera", "openapi")
            .path("paths")
            .path("/v1/" + route)
            .at("/post/requestBody/content/application~1json/schema/properties");
    ObjectNode body = Json.MAPPER.createObjectNode().put("reason", "a trial");
    Map.of(
            "agent",
            "\"f-1\"",
            "agents",
            "[\"f-1\"]",
            "keys",
            "{\"f-1\":\"\"}",
            "name",
            "\"otto\"",
            "names",
            "[\"otto\"]",
            "role",
            "\"viewer\"",
            "incident",
            api.json("vera", "incidents?place=in-far").at("/incidents/0/id").toString())
        .forEach(
            (field, value) -> {
              if (fields.has(field)) {
                body.set(field, Json.MAPPER.readTree(value));
              }
            });
    assertThat(api.send("edda", route, body.toString()).statusCode()).as(route).isEqualTo(403);
  }

  private void stayInEast(Api api) {
    for (String target :
        List.of(
            "verdicts?region=far",
            "verdicts?place=in-far",
            "verdicts?place=in-fa",
            "regions?place=in-far",
            "slice?region=far",
            "feed?region=west",
            "agents?squad=far-squat")) {
      HttpResponse<String> answer = api.send("edda", target, "");
      assertThat(answer.statusCode()).as(target).isEqualTo(403);
      assertThat(answer.body()).doesNotContain("did you mean");
    }
    assertThat(
            api.send("wes", "verdicts?rule=crowding", "")
                .body()
                .lines()
                .filter(line -> line.contains("crowding"))
                .map(line -> Json.MAPPER.readTree(line).path("place").asString())
                .distinct())
        .containsExactlyInAnyOrder("in-west", "border", "east");
    assertThat(api.json("wes", "overview").at("/rules/2/clear").asInt()).isEqualTo(2);
    assertThat(api.json("wes", "overview").at("/rules/2/violation").asInt()).isEqualTo(1);
    assertThat(api.send("edda", "verdicts?rollup=agent", "").body())
        .contains("e-1")
        .doesNotContain("f-1", "w-");
    assertThat(api.json("edda", "incidents?kind=breach").path("total").asInt()).isEqualTo(3);
  }

  /** Each region numbers its places from 0. */
  private void watchAsText() {
    ClusterClient client = ClusterClient.connect(ClusterFolder.open(temp.resolve("vera.folder")));
    Set<String> told = ConcurrentHashMap.newKeySet();
    Cursor head = client.now();
    try (FeedSubscription feed = client.watch(client.start(), record -> told.add(record.text()))) {
      assertThat(Polling.until(PATIENCE, () -> feed.cursor().covers(head))).isTrue();
    }
    assertThat(told)
        .anyMatch(text -> text.contains("radio at in-far") && text.contains("f-1 #3"))
        .anyMatch(text -> text.contains("radio at in-west") && text.contains("w-1 #3"));
  }

  private static void readInPages(Api api) {
    for (String route : List.of("agents", "situation")) {
      List<String> agents = new ArrayList<>();
      for (int offset = 0; offset < 5; offset += 2) {
        JsonNode page = api.json("vera", route + "?limit=2&offset=" + offset);
        assertThat(page.path("total").asInt()).isEqualTo(5);
        assertThat(page.hasNonNull("next_offset")).isEqualTo(offset < 4);
        page.path("agents").forEach(row -> agents.add(row.path("agent").asString()));
      }
      assertThat(agents).as(route).containsExactlyInAnyOrder("w-1", "w-2", "e-1", "e-2", "f-1");
    }
    JsonNode status = api.json("vera", "cluster?limit=1");
    assertThat(status.path("clock_offsets_ms").size()).isEqualTo(1);
    assertThat(status.path("clock_offsets_ms_total").asInt()).isEqualTo(5);
  }

  private void changeEast() throws Exception {
    Path files = temp.resolve("east");
    assertThat(as("edda", "mission", "export", files, "--region", "east").status()).isZero();
    assertThat(files.resolve("roster.csv")).content().contains("e-2").doesNotContain("withheld");
    Jigsaw.Outcome rotated =
        as("edda", "key", "rotate", "e-1", "--region", "east", "--reason", "due");
    assertThat(rotated.status()).as(rotated.toString()).isZero();
  }

  private void useTheCommands(Api api) throws Exception {
    assertThat(as("edda", "verdicts", "--place", "border").out()).contains("w-2 #3", "e-2 #3");
    assertThat(as("edda", "explain", "radio", "border", Field.START_MS).out()).contains("w-2 #3");
    assertThat(as("edda", "verdicts").out())
        .contains("radio at east", "at border")
        .doesNotContain("in-far", "in-west");
    assertThat(as("edda", "report").out()).contains("radio,east").doesNotContain("far");
    assertThat(as("edda", "evidence", "--json").out().lines()).hasSize(40);
    String export = as("edda", "incidents", breachAt(api, "east"), "--export", "geojson").out();
    assertThat(agentsIn(Json.MAPPER.readTree(export), "track")).containsExactly("e-1");
    assertThat(as("edda", "status").out()).contains("Now in east");
    assertThat(as("edda", "mission", "export", temp.resolve("files")).status()).isEqualTo(2);
    assertThat(as("edda", "agent", "retire", "f-1", "--reason", "no").status()).isEqualTo(2);
    assertThat(as("vera", "agent", "lose", "e-1", "--reason", "no").status()).isEqualTo(2);
    String own = api.json("edda", "incidents?kind=breach").at("/incidents/0/latest").asString();
    assertThat(as("edda", "acknowledge", own, "--who", "otto", "--reason", "seen").out())
        .contains("acknowledge by edda");
    assertThat(
            as(
                    "edda",
                    "access",
                    "add",
                    "emil",
                    "--role",
                    "viewer",
                    "--region",
                    "east",
                    "--reason",
                    "new")
                .status())
        .isZero();
    assertThat(as("edda", "access", "list").out()).contains("edda", "emil").doesNotContain("otto");

    ClusterClient client =
        ClusterClient.connect(
            ClusterFolder.open(dir).withToken(Credential.of(tokens.getOrDefault("edda", ""))));
    Set<String> places = ConcurrentHashMap.newKeySet();
    Cursor head = client.now();
    try (FeedSubscription feed =
        client.watch(
            client.start(),
            record -> places.add(Json.MAPPER.readTree(record.json()).path("place").asString()))) {
      assertThat(Polling.until(PATIENCE, () -> feed.cursor().covers(head))).isTrue();
      assertThat(places).containsExactlyInAnyOrder("east", "border");
      Jigsaw.succeed(
          "access", "remove", "edda", "--reason", "left", "--region", "far", "--cluster", dir);
      assertThat(feed.ended())
          .failsWithin(Duration.ofSeconds(5))
          .withThrowableThat()
          .withCauseInstanceOf(RefusedException.class);
    }
  }

  private void add(String name, String... rights) throws Exception {
    String entry =
        Jigsaw.succeed(
            Stream.concat(
                    Stream.of(
                        "access",
                        "add",
                        name,
                        "--json",
                        "--reason",
                        "hired",
                        "--cluster",
                        dir,
                        "--folder",
                        temp.resolve(name + ".folder")),
                    Stream.of(rights))
                .toArray());
    tokens.put(name, Json.MAPPER.readTree(entry).path("token").asString());
    Files.writeString(temp.resolve(name), tokens.get(name) + "\n");
  }

  private Jigsaw.Outcome as(String name, Object... command) throws Exception {
    return Jigsaw.run(
        Stream.concat(
                Stream.of(command),
                name.equals("edda")
                    ? Stream.of("--cluster", temp.resolve("edda.folder"))
                    : Stream.of("--cluster", dir, "--token-file", temp.resolve(name)))
            .toArray());
  }

  /**
   * The first agent of each region breaks its own zone's budget, and the others that of the border.
   */
  private static List<String> trace() {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      for (AgentSpec agent : MISSION.agents()) {
        ObjectNode line =
            Json.MAPPER
                .createObjectNode()
                .put("agent", agent.name())
                .put("t", Field.START_MS + second * 1000L)
                .put("type", "position");
        line.put("lat", 54).put("lon", Objects.requireNonNull(agent.start()).lonE7() / 1e7);
        lines.add(
            (second == 2
                    ? line.put("type", "emit").put("amount", agent.name().endsWith("1") ? 100 : 50)
                    : line)
                .toString());
      }
    }
    return lines;
  }

  /** The first node's, which on the regional cluster is in west. */
  private final class Api {
    private final HttpClient http;
    private final URI node;

    Api(HttpClient http, URI node) {
      this.http = http;
      this.node = node;
    }

    JsonNode json(String name, String target) {
      return Json.MAPPER.readTree(send(name, target, "").body());
    }

    /** From the start, until it has told of east and of the border, and then been idle. */
    String feed(String name, String format) {
      String start = json(name, "cursor?at=start").path("cursor").asString();
      HttpRequest request =
          HttpRequest.newBuilder(node.resolve("/v1/feed?format=" + format + "&cursor=" + start))
              .header("Authorization", "Bearer " + tokens.get(name))
              .build();
      StringBuilder read = new StringBuilder();
      try (Stream<String> lines =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()).join().body()) {
        lines
            .limit(500)
            .takeWhile(
                line ->
                    !line.contains("heartbeat")
                        || !Stream.of("w-2", "e-1").allMatch(decoded(read.toString())::contains))
            .forEach(line -> read.append(line).append('\n'));
      }
      return read.toString();
    }

    HttpResponse<String> send(String name, String target, String body) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(node.resolve("/v1/" + target))
              .header("Authorization", "Bearer " + tokens.getOrDefault(name, "none"));
      return http.sendAsync(
              (body.isEmpty() ? request : request.POST(HttpRequest.BodyPublishers.ofString(body)))
                  .build(),
              HttpResponse.BodyHandlers.ofString())
          .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
          .join();
    }
  }
}
