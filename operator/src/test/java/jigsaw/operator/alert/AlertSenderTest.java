package jigsaw.operator.alert;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.collected;
import static jigsaw.operator.ScriptedShift.crowded;
import static jigsaw.operator.ScriptedShift.lacking;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.Receiver;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a receiver on loopback is sent. The tests move the clock. */
class AlertSenderTest {
  private final ScriptedShift shift = new ScriptedShift();
  private final Deliveries deliveries = new Deliveries();
  private final NodeWatch nodes = new NodeWatch();
  private final List<JsonNode> accepted = new CopyOnWriteArrayList<>();
  private final List<String> credentials = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private volatile Predicate<String> refuses = _ -> false;
  private Configuration configuration =
      new Configuration(
          ScriptedShift.MISSION,
          new Placement(1, List.of(), 1, List.of(), List.of(), List.of(), List.of()));
  private long doubtSinceMs;
  private long restoredMs;
  private String loneNode = "";
  private final Map<Integer, Long> shards = new HashMap<>();
  private volatile String listed = "[]";

  AlertSenderTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          if (call.getRequestMethod().equals("GET")) {
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(listed.getBytes(StandardCharsets.UTF_8));
            call.close();
            return;
          }
          JsonNode body = Json.MAPPER.readTree(call.getRequestBody());
          boolean refused = refuses.test(body.toString());
          if (!refused) {
            (body.isArray() ? body.valueStream() : Stream.of(body)).forEach(accepted::add);
            credentials.addAll(call.getRequestHeaders().getOrDefault("Authorization", List.of()));
          }
          call.sendResponseHeaders(refused ? 400 : 204, -1);
          call.close();
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aShortBreachFiresUntilAlertmanagerHasLookedAndThenEndsInItsPast() {
    AlertSender alertSender = route("alertmanager", url(""));
    shift.hear(crowded(0, 1));
    round(alertSender, 0);
    shift.hear(clear(2));
    for (int second = 0; second < 330; second += 10) {
      round(alertSender, 10_000);
    }
    assertThat(accepted).hasSizeGreaterThan(4).allMatch(alert -> endOf(alert) > shift.nowMs);

    round(alertSender, 40_000);
    assertThat(endOf(accepted.getLast())).isLessThan(shift.nowMs - 60_000);
    assertThat(accepted)
        .map(alert -> alert.path("labels"))
        .containsOnly(accepted.getFirst().path("labels"));
  }

  @Test
  void theHoldGoesOnWhenAnotherNodeTakesOver() {
    AlertSender first = route("alertmanager", url(""));
    shift.hear(crowded(0, 1));
    round(first, 0);
    shift.hear(clear(2));
    round(first, 300_000);
    ObjectNode page = Json.MAPPER.createObjectNode();
    deliveries.describeAfter(0, page);
    Deliveries copied = new Deliveries();
    copied.addAll(page);
    Deliveries restarted = new Deliveries();
    restarted.restore(new ByteReader(copied.snapshot().toBytes()));
    AlertSender second =
        new AlertSender(AlertRoute.in(configuration).getFirst(), restarted, origin("n2"));

    round(second, 50_000);
    assertThat(endOf(accepted.getLast())).isGreaterThan(shift.nowMs);
    round(second, 10_000);
    assertThat(endOf(accepted.getLast())).isLessThan(shift.nowMs);
  }

  @Test
  void aFlickeringEdgeIsOneWarningOnceItIsOldAndABreachIsCritical() {
    AlertSender alertSender = route("webhook", url(""));
    long first = ScriptedShift.MISSION.windowOf(shift.nowMs);
    for (long window = first; window < first + 60; window++) {
      shift.hear(
          window % 4 == 0 && window < first + 40 ? ScriptedShift.tooClose(window) : clear(window));
      round(alertSender, 10_000);
      assertThat(accepted.isEmpty()).isEqualTo(window < first + 5);
    }
    String id = shift.only().id();
    shift.hear(crowded(1, first + 60));
    round(alertSender, 0);

    assertThat(told()).startsWith(id + " firing", id + " resolved");
    assertThat(accepted)
        .map(alert -> alert.path("severity").asString())
        .containsExactly("warning", "warning", "critical");
  }

  @Test
  void aRegionHearsOfABreachThatItsAgentJoinsAndNoLabelChanges() {
    ObjectNode order = Json.MAPPER.createObjectNode().put("name", "south").put("url", url(""));
    order.putArray("regions").add("south");
    AlertRoute route =
        AlertRoute.in(AlertRoute.adding(order).applyTo(configuration, 1).next()).getFirst();
    AlertSender south = new AlertSender(route, deliveries, origin("n1"));
    shift.hear(crowded(0, 1));
    round(south, 0);
    assertThat(accepted).isEmpty();
    JsonNode labels = labels();

    List<EventRange> southern = List.of(new EventRange(3, 1, 1));
    shift.hear(
        Verdict.violation(
            ScriptedShift.window(ScriptedShift.CELLS, 0, 2),
            Evidence.COMPLETE,
            southern,
            List.of()));
    round(south, 0);

    assertThat(told()).containsExactly(shift.only().id() + "-2 firing");
    assertThat(labels()).isEqualTo(labels);
  }

  @Test
  void aLongBreachAlsoEndsWellInAlertmanagersPast() {
    AlertSender alertSender = route("alertmanager", url(""));
    shift.hear(crowded(0, 1));
    round(alertSender, 0);
    round(alertSender, 1000);
    round(alertSender, 3_600_000);
    shift.hear(clear(2));
    round(alertSender, 0);

    assertThat(endOf(accepted.getLast())).isLessThan(shift.nowMs - 60_000);
  }

  @Test
  void aWholeNewCollectionAfterAnAcknowledgementPagesAgain() {
    AlertSender alertSender = route("webhook", url(""));
    shift.hear(collected(1, 1, 1), collected(2, 2, 2));
    round(alertSender, 0);
    String id = shift.only().id();
    shift.acknowledge(id, "day");
    shift.hear(collected(3, 2, 2), collected(4, 3, 2));
    round(alertSender, 0);
    assertThat(told()).containsExactly(id + " firing");

    shift.hear(collected(5, 3, 3));
    round(alertSender, 0);
    assertThat(told()).containsExactly(id + " firing", id + "-3 firing");
    assertThat(accepted.getLast().path("agents").toString()).isEqualTo("[\"a0\",\"a2\"]");
    assertThat(shift.notes().describe(shift.only()).has("acknowledged")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"webhook", "alertmanager"})
  void aRefusedAlertHoldsBackNoOther(String format) {
    AlertSender alertSender = route(format, url(""));
    refuses = body -> body.contains("\"place\":\"p\"");
    shift.hear(crowded(0, 1), crowded(1, 1));
    round(alertSender, 0);
    round(alertSender, 2000);
    assertThat(accepted).map(alert -> alert.findValue("place").asString()).containsExactly("q");
    assertThat(alertSender.failure()).contains("400");

    refuses = _ -> false;
    round(alertSender, 2000);
    assertThat(accepted).hasSize(2);
    assertThat(alertSender.failure()).isEmpty();
  }

  @Test
  void aClosedPortIsToldInWords() throws IOException {
    // A socket that is bound and does not listen keeps the port from anybody else.
    try (Socket closed = new Socket()) {
      closed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      AlertSender alertSender = route("webhook", "http://127.0.0.1:" + closed.getLocalPort());
      shift.hear(crowded(0, 1));
      round(alertSender, 0);
      assertThat(alertSender.failure()).isEqualTo("it accepts no connection");
    }
  }

  @Test
  void aWarningThatIsNotAnsweredHoldsBackNoBreach() {
    AlertSender alertSender = route("webhook", url(""));
    CountDownLatch hanging = new CountDownLatch(1);
    CountDownLatch paged = new CountDownLatch(1);
    refuses =
        body -> {
          boolean warning = body.contains("warning");
          (warning ? hanging : paged).countDown();
          return warning && !opens(paged);
        };
    shift.hear(ScriptedShift.tooClose(1));
    shift.hear(crowded(1, 1));
    round(alertSender, 0);

    assertThat(hanging.getCount()).isZero();
    assertThat(accepted).as("the warning is answered only after the page").hasSize(2);
  }

  private static boolean opens(CountDownLatch latch) {
    try {
      return latch.await(4, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void anotherReceiverUnderAnOldNameGetsWhatIsOpen() {
    shift.hear(crowded(0, 1));
    round(route("webhook", url("")), 0);
    round(route("webhook", url("")), 0);
    assertThat(accepted).hasSize(1);

    round(route("webhook", url("") + "other"), 0);
    assertThat(accepted).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"webhook", "alertmanager"})
  void aPasswordInTheUrlIsSentAndNeverShown(String format) {
    shift.hear(crowded(0, 1));
    round(route(format, url("pager:p%40ss+w@")), 0);

    assertThat(credentials).containsExactly("Basic cGFnZXI6cEBzcyt3");
    assertThat(AlertRoute.in(configuration).getFirst().describe().toString())
        .doesNotContain("ss+w");
    assertThatThrownBy(() -> route(format, url("pager:p ss+w@")))
        .hasMessageContaining("percent-encode")
        .hasMessageNotContaining("ss+w");
  }

  @Test
  void aHostMayHaveAnUnderscoreUnlessItNeedsACertificate() {
    assertThat(new Receiver("http://u:p@alert_manager_1:9093/").under("/x").host())
        .isEqualTo("alert_manager_1");
    assertThatThrownBy(() -> new Receiver("https://alert_manager_1/"))
        .hasMessageContaining("'alert_manager_1' has an underscore");
  }

  @Test
  void aRestoreThatKeepsTheClusterFromDecidingPagesUntilItIsResumed() {
    AlertSender alertSender = route("webhook", url(""));
    doubtSinceMs = shift.nowMs;
    round(alertSender, 1000);
    round(alertSender, 1000);
    doubtSinceMs = 0;
    round(alertSender, 1000);

    String id = "restore-" + AlertRoute.in(configuration).getFirst().serial() + "-1";
    assertThat(told()).containsExactly(id + " firing", id + " resolved");
    assertThat(accepted.getFirst().path("severity").asString()).isEqualTo("critical");
  }

  @Test
  void aShardThatIsDownPagesUntilItDecidesAgain() {
    AlertSender alertSender = route("webhook", url(""));
    shards.put(1, shift.nowMs);
    round(alertSender, 1000);
    assertThat(accepted.getFirst().path("severity").asString()).isEqualTo("critical");
    shards.put(1, 0L);
    round(alertSender, 1000);

    String id = "shard-1-" + AlertRoute.in(configuration).getFirst().serial() + "-1";
    assertThat(told().stream().filter(one -> one.startsWith("shard")))
        .containsExactly(id + " firing", id + " resolved");
  }

  @Test
  void aNodeThatMayBeCutOffSendsOnlyTheAlertThatTheOthersSendOfIt() {
    AlertSender alertSender = route("webhook", url(""));
    loneNode = "n1";
    List.of("n1", "n2", "n3").forEach(node -> nodes.note(node, false, shift.nowMs));
    shards.putAll(Map.of(0, shift.nowMs, 1, shift.nowMs));

    round(alertSender, NodeWatch.DOWN_AFTER_MS);
    loneNode = "";
    List.of("n1", "n2", "n3").forEach(node -> nodes.note(node, true, shift.nowMs));
    shards.replaceAll((_, _) -> 0L);
    round(alertSender, 1000);

    String id = "node-n1-" + AlertRoute.in(configuration).getFirst().serial() + "-1";
    assertThat(told()).containsExactly(id + " firing", id + " resolved");
    assertThat(accepted.getFirst().path("severity").asString()).isEqualTo("critical");
  }

  @Test
  void aWebhookIsToldOnceWhichAlertsHaveOutlivedARestore() {
    AlertSender alertSender = route("webhook", url(""));
    restoredMs = shift.nowMs;
    doubtSinceMs = restoredMs;
    round(alertSender, 600_000);
    round(alertSender, 600_000);
    doubtSinceMs = 0;
    round(alertSender, 0);
    shift.hear(crowded(0, 1));
    round(alertSender, 1000);
    assertThat(told()).noneMatch(one -> one.startsWith("reset"));

    round(alertSender, ResetPause.PAUSE_MS);
    round(alertSender, ResetPause.PAUSE_MS);
    assertThat(accepted.stream().filter(one -> one.path("kind").asString().equals("reset")))
        .map(one -> one.path("still_firing").toString())
        .containsExactly("[\"" + shift.only().id() + "\"]");
  }

  @Test
  void anOutageAfterARestoreHasANewIdAndEndsWithThatOfTheBackup() {
    nodes.note("n2", false, shift.nowMs);
    AlertSender alertSender = route("webhook", url(""));
    round(alertSender, NodeWatch.DOWN_AFTER_MS);
    restoredMs = shift.nowMs;
    round(alertSender, 1000);
    nodes.note("n2", true, shift.nowMs);
    round(alertSender, 1000);

    String stem = "node-n2-" + AlertRoute.in(configuration).getFirst().serial();
    String after = stem + "-r" + restoredMs + "-1";
    assertThat(told().stream().filter(one -> one.startsWith(stem)))
        .containsExactlyInAnyOrder(
            stem + "-1 firing", after + " firing", stem + "-1 resolved", after + " resolved");
  }

  @Test
  void alertsThatARestoreHasForgottenAreEndedAndNoOthers() {
    AlertSender alertSender = route("alertmanager", url(""));
    shift.hear(crowded(0, 1));
    round(alertSender, 0);
    ObjectNode known = (ObjectNode) accepted.getFirst();
    ObjectNode forgotten = relabelled(known, "id", "0123456789ab");
    ObjectNode ofEarlierRelease = annotated(relabelled(known, "id", "ours"), null);
    restoredMs = shift.nowMs + 1000;
    listed =
        List.of(
                known,
                forgotten,
                relabelled(forgotten, "mission", "another"),
                relabelled(forgotten, "alertname", "DiskFull"),
                annotated(relabelled(forgotten, "id", "theirs"), "another cluster"),
                annotated(relabelled(forgotten, "id", "old"), null)
                    .put("generatorURL", "https://x/"),
                ofEarlierRelease,
                relabelled(known, "id", "new").put("startsAt", Times.format(restoredMs)))
            .toString();
    doubtSinceMs = 1;
    round(alertSender, 600_000);
    round(alertSender, 600_000);
    doubtSinceMs = 0;
    round(alertSender, 0);
    assertThat(accepted).noneMatch(alert -> alert.get("labels").equals(forgotten.get("labels")));

    accepted.clear();
    round(alertSender, ResetPause.PAUSE_MS);
    round(alertSender, ResetPause.PAUSE_MS);
    assertThat(accepted.stream().filter(alert -> endOf(alert) < shift.nowMs - 60_000))
        .map(alert -> alert.get("labels"))
        .containsExactly(forgotten.get("labels"), ofEarlierRelease.get("labels"));
  }

  @Test
  void aSilentAgentKeepsOnlyTheForgottenAlertsThatItCouldBearOn() {
    AlertSender alertSender = route("alertmanager", url(""));
    shift.hear(crowded(0, 1), lacking(2, Missing.Cause.SILENT));
    round(alertSender, 0);
    ObjectNode breach = relabelled((ObjectNode) accepted.getFirst(), "id", "0123456789ab");
    ObjectNode outage = relabelled(relabelled(breach, "id", "node-n3"), "alertname", "jigsaw_node");
    restoredMs = shift.nowMs + 1000;
    listed = List.of(breach, outage).toString();
    accepted.clear();
    for (int pause = 0; pause < 5; pause++) {
      round(alertSender, 600_000);
    }
    assertThat(accepted)
        .map(alert -> alert.get("labels"))
        .containsOnlyOnce(outage.get("labels"))
        .doesNotContain(breach.get("labels"));
  }

  static AlertOrigin origin(String node) {
    return new AlertOrigin(
        "m",
        "ours",
        SendingRegion.NONE,
        "https://" + node + "/",
        List.of("https://n1/", "https://n2/"));
  }

  private static ObjectNode annotated(ObjectNode alert, @Nullable String cluster) {
    ObjectNode annotations = alert.withObject("annotations").without("cluster");
    if (cluster != null) {
      annotations.put("cluster", cluster);
    }
    return alert;
  }

  private static ObjectNode relabelled(ObjectNode alert, String label, String value) {
    ObjectNode copy = alert.deepCopy();
    copy.withObject("labels").put(label, value);
    return copy;
  }

  @Test
  void eachOutageOfANodeIsOneAlertWhoeverSendsIt() {
    for (int outage = 0; outage < 2; outage++) {
      nodes.note("n2", false, shift.nowMs);
      round(route("webhook", url("")), NodeWatch.DOWN_AFTER_MS - 1000);
      assertThat(accepted).hasSize(2 * outage);
      round(route("webhook", url("")), 1000);
      round(route("webhook", url("")), 1);
      nodes.note("n2", true, shift.nowMs);
      round(route("webhook", url("")), 1);
    }
    String id = "node-n2-" + AlertRoute.in(configuration).getFirst().serial();
    assertThat(told())
        .containsExactly(
            id + "-1 firing", id + "-1 resolved", id + "-2 firing", id + "-2 resolved");
  }

  @Test
  void anOutageOfANodeIsToldThoughItEndsWhileTheReceiverIsDown() {
    AlertSender alertSender = route("webhook", url(""));
    refuses = _ -> true;
    nodes.note("n2", false, shift.nowMs);
    round(alertSender, NodeWatch.DOWN_AFTER_MS);
    nodes.note("n2", true, shift.nowMs);
    refuses = _ -> false;
    round(alertSender, 2000);
    round(alertSender, 2000);

    assertThat(accepted)
        .map(one -> one.path("state").asString())
        .containsExactly("firing", "resolved");
  }

  @Test
  void aPageGoesThroughTheProxyWithItsHeadersAndASignature() {
    ObjectNode order =
        Json.MAPPER.createObjectNode().put("name", "pager").put("url", url("") + "hook");
    order
        .put("proxy", url(""))
        .put("secret", "hush-hush-hush-hush")
        .putObject("headers")
        .put("Authorization", "Bearer hush");
    configuration = AlertRoute.adding(order).applyTo(configuration, ++shift.nowMs).next();
    AlertRoute route = AlertRoute.in(configuration).getFirst();
    List<String> calls = new CopyOnWriteArrayList<>();
    server.createContext(
        "/hook",
        call -> {
          calls.add(call.getRequestURI().toString());
          Stream.of("Authorization", "Jigsaw-Timestamp")
              .map(call.getRequestHeaders()::getFirst)
              .forEach(calls::add);
          call.sendResponseHeaders(204, -1);
          call.close();
        });
    shift.hear(crowded(0, 1));
    round(new AlertSender(route, deliveries, origin("n1")), 0);

    // Only a proxy is asked for a whole URL.
    assertThat(calls).containsExactly(route.url(), "Bearer hush", "" + shift.nowMs / 1000);
    assertThat(route.describe().toString()).contains("Authorization").doesNotContain("hush");
    assertThat(
            AlertRoute.removing(order)
                .applyTo(configuration, ++shift.nowMs)
                .next()
                .settings()
                .toString())
        .doesNotContain("hush");
  }

  @Test
  void aRouteThatAnEarlierReleaseStoredKeepsItsDeliveries() {
    String stored =
        """
        {"name":"pager","format":"ALERTMANAGER","url":"%s","rules":[],"regions":[],
         "unknownAfterMs":60000,"heartbeatMs":60000,"addedMs":5}"""
            .formatted(url(""));
    AlertRoute route =
        AlertRoute.in(configuration.withSetting("alert-route-1/pager", stored)).getFirst();
    shift.hear(crowded(0, 1), crowded(1, 1));
    deliveries.add(shift.incidents().getLast().id() + "+pager", Deliveries.UNDATED);
    round(new AlertSender(route, deliveries, origin("n1")), 0);

    // The first is only refreshed, under the labels that it has had.
    assertThat(accepted)
        .map(alert -> alert.path("labels").has("severity"))
        .containsExactly(false, true);
    assertThat(route.holdMs()).isEqualTo(360_000);
  }

  private AlertSender route(String format, String url) {
    ObjectNode order = Json.MAPPER.createObjectNode().put("name", "pager").put("url", url);
    configuration =
        AlertRoute.adding(order.put("format", format)).applyTo(configuration, ++shift.nowMs).next();
    return new AlertSender(AlertRoute.in(configuration).getFirst(), deliveries, origin("n1"));
  }

  private String url(String userInfo) {
    return "http://" + userInfo + "127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  private void round(AlertSender alertSender, long afterMs) {
    long nowMs = shift.nowMs += afterMs;
    AlertInputs news =
        new AlertInputs(
            shift.book().incidents(nowMs),
            shift::toDo,
            shift.notes(),
            nodes.nodes(nowMs),
            shards,
            Map.of(),
            loneNode,
            shards.keySet().stream().filter(shard -> shards.getOrDefault(shard, 0L) != 0).toList(),
            restoredMs != 0 && doubtSinceMs == 0,
            doubtSinceMs,
            SendersHistory.restoredAt(restoredMs),
            List.of(),
            shift.mission,
            NearWatch.Seen.NOTHING,
            nowMs);
    for (Thread sending : alertSender.deliver(news)) {
      assertThatCode(sending::join).doesNotThrowAnyException();
    }
  }

  private JsonNode labels() {
    return Alert.firing(shift.only(), 1).forAlertmanager(origin("n1"), 0).path("labels");
  }

  private List<String> told() {
    return accepted.stream()
        .map(alert -> alert.path("id").asString() + " " + alert.path("state").asString())
        .toList();
  }

  private static long endOf(JsonNode alert) {
    return Times.parse(alert.path("endsAt").asString());
  }
}
