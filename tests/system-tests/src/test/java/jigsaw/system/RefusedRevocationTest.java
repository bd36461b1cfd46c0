package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A {@code cluster revoke} that is refused leaves the node's stand-ins in service. */
@Tag("slow")
class RefusedRevocationTest {
  @TempDir Path scratch;

  @Test
  void itRevokesNoStandIn() throws Exception {
    BorderlandCommands operator = new BorderlandCommands(scratch.resolve("c"));
    try (RunningRegions regions = operator.inTwoRegions()) {
      regions.up();
      regions.awaitMirrored("west");
      regions.processes("west").down();
      operator.give("cluster take-over west");
      operator.give("cluster resume");
      Path token =
          Files.writeString(scratch.resolve("token"), operator.give("access add ada --role admin"));
      operator.read("cluster ready");

      assertThat(operator.attempt("cluster revoke n4 --token-file " + token).err())
          .contains("the folder's admin token");
      assertThat(operator.read("audit")).doesNotContain("node-revoke");

      regions.processes("east").kill(2);
      Jigsaw.Outcome refused = operator.attempt("cluster revoke n4");
      assertThat(refused.status()).isEqualTo(2);
      assertThat(refused.err()).contains("until n6 serves", "If n4 is stolen");
      assertThat(operator.read("audit")).doesNotContain("node-revoke");
    }
  }
}
