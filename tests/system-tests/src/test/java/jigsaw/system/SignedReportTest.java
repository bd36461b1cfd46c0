package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.Json;
import jigsaw.operator.proof.ReportSignatures;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class SignedReportTest {
  @TempDir private Path temp;

  @Test
  void twoNodesSignAPageThatNobodyCanAlter() throws Exception {
    Jigsaw.succeed("generate", temp.resolve("w"), "--duration", "60s", "--start", "past");
    try (RunningCluster cluster =
        new RunningCluster(temp.resolve("c"), temp.resolve("w/mission.yaml"))) {
      cluster.up();
      Jigsaw.succeed("swarm", temp.resolve("w/trace.jsonl"), "--cluster", cluster.dir());
      cluster.verdictsOnce(lines -> lines.contains("violation"));
      PublicKey authority = ClusterFolder.open(cluster.dir()).trust().certificate().getPublicKey();
      String key = ReportSignatures.keyOf(authority);

      assertThat(report().err()).contains(key);
      assertThat(page()).contains("<td>Violation<td>", "<td>Clear<td>");
      assertThat(verify(page().replace("\n", "\r\n"), key).out()).contains("cluster's word");
      assertThat(verify(page().replaceFirst("<td>Violation<", "<td>Clear<"), key).status())
          .isEqualTo(1);
      assertThat(verify(page() + "<p>All was well.", key).status()).isEqualTo(1);
      assertThat(verify(page(), "0".repeat(64)).err()).contains("another key");
      assertThat(verify(signedTwiceByOne(authority), key).err()).contains("fewer than 2");
      assertThat(report("--place", "nowhere").status()).isEqualTo(2);

      cluster.kill("n1");
      cluster.verdictsOnce(lines -> lines.contains("violation"));
      assertThat(report("--place", "site-2", "--place", "site-3").status()).isZero();
      assertThat(page()).contains("<td>site-2<", "<td>site-3<").doesNotContain("site-1", "zone-");
      assertThat(verify(page(), key).out()).contains("nodes n2, n3");
      Path copy = temp.resolve("copy.html");
      Jigsaw.succeed("verify", copy, "--key", key, "--revoked", "n1");
      assertThat(Jigsaw.run("verify", copy, "--key", key, "--revoked", "n1,n4 n9@N3").status())
          .isOne();
      cluster.kill("n2");
      assertThat(report().status()).isEqualTo(4);
    }
  }

  private String signedTwiceByOne(PublicKey authority) throws IOException {
    List<String> lines = page().lines().toList();
    JsonNode first =
        Json.MAPPER
            .readTree(Base64.getDecoder().decode(lines.getLast().split(" ", -1)[3]))
            .at("/signatures/0");
    return page()
        .replace(lines.getLast(), ReportSignatures.lastLine(authority, List.of(first, first)));
  }

  private String page() throws IOException {
    return Files.readString(temp.resolve("report.html"));
  }

  private Jigsaw.Outcome report(Object... options) throws Exception {
    return Jigsaw.run(
        Stream.concat(
                Stream.of(
                    "report",
                    "--signed",
                    "--out",
                    temp.resolve("report.html"),
                    "--cluster",
                    temp.resolve("c")),
                Stream.of(options))
            .toArray());
  }

  private Jigsaw.Outcome verify(String page, String key) throws Exception {
    return Jigsaw.run("verify", Files.writeString(temp.resolve("copy.html"), page), "--key", key);
  }
}
