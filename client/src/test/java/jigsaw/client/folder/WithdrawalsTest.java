package jigsaw.client.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;

class WithdrawalsTest {
  @Test
  void onlyOrdersThatEndTrustAreKeptEachWithItsLatestTime() {
    Withdrawals kept = Withdrawals.NONE;
    long atMs = 0;
    for (String order :
        List.of(
            "access-remove {'name':'ada'}",
            "node-revoke {'name':'n3','admin_sha256':'first'}",
            "access-remove {'name':'ada'}",
            "tokens-renew {'admin_sha256':'second'}",
            "access-oidc {}",
            "join-token {'agents':['a'],'sha256':'one'}",
            "join-token {'agents':['a','b'],'sha256':'both'}",
            "join-token {'agents':['b'],'sha256':'other'}",
            "node-revoke {'name':'drained'}",
            "access-oidc {'issuer':'another'}",
            "access-add {'name':'bo','sha256':'hers'}",
            "tokens-recall {'admin_sha256':'second','renewed_ms':4}")) {
      String[] parts = order.replace('\'', '"').split(" ", 2);
      kept =
          Withdrawals.decode(kept.after(parts[0], Json.MAPPER.readTree(parts[1]), ++atMs).encode());
    }

    assertThat(kept)
        .isEqualTo(
            new Withdrawals(
                Set.of("n3", "drained"),
                Map.of("ada", 3L, Withdrawals.PROVIDER, 5L),
                2,
                4,
                "second",
                List.of(
                    new Withdrawals.JoinToken("both", 7, List.of("a")),
                    new Withdrawals.JoinToken("other", 8, List.of("b")))));
  }

  @Test
  void anIncompleteOneIsRefused() {
    assertThatThrownBy(() -> Withdrawals.decode(new byte[] {'{', '}'}))
        .isInstanceOf(MalformedException.class);
  }
}
