package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.client.reading.Polling;
import jigsaw.consensus.GroupStatus;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierLag;
import jigsaw.evidence.query.TierStatus;
import jigsaw.files.text.Json;
import jigsaw.host.WallClock;
import jigsaw.net.ResourceGuard;
import jigsaw.node.http.HttpApiTest;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.shard.ShardMember;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives what a node really exports to Prometheus's own rule tester, which must be installed. */
@Tag("slow")
class PrometheusRulesTest {
  private static final Path RULES = Path.of("../examples/prometheus/alerts.yml").toAbsolutePath();

  @Test
  void eachExampleRuleFiresForItsFaultAndNoneForASoundNode(@TempDir Path temp) throws Exception {
    AgentSpec robot = ScriptedCluster.MISSION.agents().getFirst();
    Mission withGateway = ScriptedCluster.MISSION.withAgents(List.of(robot.withGateway("dock")));
    try (ScriptedCluster cluster = new ScriptedCluster(temp);
        ScriptedCluster withSilentGateway = new ScriptedCluster(temp.resolve("g"), withGateway)) {
      ScriptedNode node = cluster.nodes.getFirst();
      node.groups =
          Stream.of(ControlSettings.GROUP_NAME, ShardMember.groupName(0))
              .map(
                  name ->
                      new GroupStatus(
                          name, true, 1, 7, 9, List.of(0, 1, 2), List.of(), "", false, List.of()))
              .toList();
      awaitShard(cluster, 1);
      assertFires(temp, scrape(cluster) + "up{job=\"jigsaw\"} 1");

      AgentProblem forged = new AgentProblem(AgentProblem.Cause.BAD_SIGNATURE, "", 0);
      AgentStatus forger = new AgentStatus(0, true, 1, 0, 7, List.of(forged));
      node.tier =
          new TierStatus(
              List.of(forger),
              List.of(new SquadStatus(0, false, 2, false)),
              true,
              Map.of(),
              List.of(new TierLag(TierLag.ofShard(0), 4000, 9000, TierLag.NEVER)));
      long ahead = node.clock.machineMs() - node.clock.monotonicMs() + 5000;
      node.clock.holdTo(new WallClock.Bounds(ahead, ahead, ahead, true));
      node.unheardShards = List.of(0);
      ResourceGuard.ofProcess().noteNoThread();
      awaitShard(cluster, 0);
      assertFires(
          temp,
          scrape(cluster) + gatewayLines(withSilentGateway) + "up{job=\"jigsaw\"} 0",
          Pattern.compile("alert: (\\w+)")
              .matcher(Files.readString(RULES))
              .results()
              .map(found -> found.group(1))
              .toArray(String[]::new));
    }
  }

  private static String gatewayLines(ScriptedCluster cluster) {
    return scrape(cluster)
        .lines()
        .filter(line -> line.startsWith("jigsaw_gateway_"))
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static void awaitShard(ScriptedCluster cluster, int available) {
    String line = "jigsaw_shard_available{shard=\"0\"} " + available;
    assertThat(Polling.until(Duration.ofSeconds(15), () -> scrape(cluster).contains(line)))
        .isTrue();
  }

  private static String scrape(ScriptedCluster cluster) {
    return HttpApiTest.send(cluster, "GET", "metrics", cluster.folder.readToken()).body();
  }

  /** Holds the metrics still for ten minutes. */
  private static void assertFires(Path temp, String metrics, String... alerts)
      throws IOException, InterruptedException {
    ObjectNode file = Json.MAPPER.createObjectNode();
    file.putArray("rule_files").add(RULES.toString());
    ObjectNode test = file.putArray("tests").addObject().put("interval", "1m");
    ArrayNode series = test.putArray("input_series");
    for (String line : metrics.lines().filter(one -> !one.startsWith("#")).toList()) {
      int space = line.lastIndexOf(' ');
      series
          .addObject()
          .put("series", line.substring(0, space))
          .put("values", line.substring(space + 1) + "+0x10");
    }
    ArrayNode expected =
        test.putArray("promql_expr_test")
            .addObject()
            .put("expr", "group by (alertname) (ALERTS{alertstate=\"firing\"})")
            .put("eval_time", "10m")
            .putArray("exp_samples");
    for (String alert : alerts) {
      expected.addObject().put("labels", "{alertname=\"" + alert + "\"}").put("value", 1);
    }
    Path written = Files.writeString(temp.resolve("test.yml"), file.toString());
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", written.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(promtool.waitFor()).as(output).isZero();
  }
}
