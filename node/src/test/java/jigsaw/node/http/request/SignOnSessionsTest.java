package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignOnSessionsTest {
  private static final Instant UNTIL = Instant.ofEpochSecond(100);

  @Test
  void aSignOutAtAnotherNodeEndsTheUsersSessionThroughRestarts(@TempDir Path node) {
    new SignOnSessions(node, () -> 0).begin("hers", UNTIL, "ada");
    new SignOnSessions(node, () -> 0).begin("his", UNTIL, "bob");
    new SignOnSessions(node, () -> 0).end(new UUID(1, 1), "ada");
    SignOnSessions later = new SignOnSessions(node, () -> 0);
    later.begin("hers", UNTIL.plusSeconds(1), "eve");
    assertThat(later.goesOn("hers", UNTIL)).isFalse();
    assertThat(later.goesOn("his", UNTIL)).isTrue();
  }
}
