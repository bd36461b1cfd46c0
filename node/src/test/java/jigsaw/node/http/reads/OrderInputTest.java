package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import jigsaw.api.configuration.Order;
import jigsaw.node.http.HttpApiTest;
import jigsaw.node.http.ScriptedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An order cannot be undone, so one that is not exactly understood is not carried out. */
class OrderInputTest {
  private static final String AGENT = ScriptedCluster.MISSION.agents().getFirst().name();

  private record Refused(String target, String fields, String cause) {}

  private static final List<Refused> REFUSED =
      List.of(
          new Refused("admin/retention-set", "'keep':'30d','dry_run':'True'", "true or false"),
          new Refused("admin/retention-set", "'keep':'30d','dry_run':'yes'", "true or false"),
          new Refused("admin/retention-set", "'keep':'30d','dry_run':null", "true or false"),
          new Refused("admin/retention-set?dry_run=true", "'keep':'30d'", "'dry_run'"),
          new Refused(
              "admin/retention-set", "'keep':'9d','dry_run':true,'dry_run':false", "dry_run"),
          new Refused("admin/retention-set", "'keep':'1M'", "months"),
          new Refused("admin/retention-set", "'keep':'1.000d'", "two readings"),
          new Refused("admin/node-add", "'name':'n4','host':'h','port':7000.5", "'port'"),
          new Refused("admin/key-rotate", "'keys':{},'grace_s':0.5", "'grace_s'"),
          new Refused(
              "admin/agent-lose", "'agent':'" + AGENT + "','from':1799128800", "milliseconds"),
          new Refused("gate/override", "'dry_run':true", "dry_run"),
          new Refused("gate/override?dry_run=true", "'id':'a'", "dry_run"));

  @Test
  void whatHasAnotherReadingIsRefusedWithTheCause(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertSoftly(
          softly -> {
            for (Refused order : REFUSED) {
              HttpResponse<String> answer = post(cluster, order.target, order.fields);
              softly.assertThat(answer.statusCode()).as("%s", order).isEqualTo(400);
              softly.assertThat(answer.body()).as("%s", order).contains(order.cause);
            }
          });
    }
  }

  @Test
  void aPlainOrderIsRehearsedOrCarriedOutAsItSays(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertThat(post(cluster, "admin/retention-set", "'keep':'30d','dry_run':true").body())
          .contains("\"dry_run\":true")
          .doesNotContain("revision");
      assertThat(post(cluster, "admin/retention-set", "'keep':'30d','dry_run':false").body())
          .contains("revision");
    }
  }

  @Test
  void anOrderIsTheSameOnlyIfAllItsFieldsAre(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String from = "'from':'2100-01-01T00:00:00Z'";
      String agent = "'agent':'" + AGENT + "'";
      post(cluster, "admin/agent-lose", "'id':'7'," + agent + "," + from);
      post(cluster, "admin/agent-lose", from + "," + agent + ",'id':'7','now':'1799128800000'");
      post(cluster, "admin/agent-lose", "'id':'7','agent':'another'," + from);

      List<Order> given = cluster.nodes.getFirst().orders;
      assertThat(given.get(0)).isEqualTo(given.get(1)).isNotEqualTo(given.get(2));
    }
  }

  @Test
  void afterARestoreAnOrderMustSayFromWhen(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.nodes.getFirst().commitSetting("restore-doubt-since", "1");
      String order = "'dry_run':true,'agent':'" + AGENT + "'";

      assertThat(post(cluster, "admin/agent-retire", order).body()).contains("--from");
      assertThat(
              post(cluster, "admin/agent-retire", order + ",'from':'2100-01-01T00:00:00Z'").body())
          .contains("retired from");
    }
  }

  private static HttpResponse<String> post(ScriptedCluster cluster, String target, String fields) {
    String body = "{'who':'me','reason':'a test'," + fields + "}";
    return HttpApiTest.send(
        cluster, "POST", target, cluster.folder.adminToken(), body.replace('\'', '"'));
  }
}
