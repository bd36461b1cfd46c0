package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.List;
import javax.net.ssl.SSLContext;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class RevokedNodeClientTest {
  @Test
  void aRenewedTokenIsNotSentToANodeThatOnlyItKnowsToBeRevoked() throws Exception {
    try (ServerSocket thief = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String host = thief.getInetAddress().getHostAddress();
      Placement.Node honest = new Placement.Node("n1", "", host, 0, 0, 0);
      Placement.Node stolen = new Placement.Node("n2", "", host, 0, 0, thief.getLocalPort());
      String token = OperatorTokens.newToken(List.of(honest, stolen.revoked()));
      NodeRequests stale =
          new NodeRequests(List.of(honest, stolen), SSLContext.getDefault(), token);

      assertThatThrownBy(() -> stale.get(1, "/v1/health")).hasMessage("it is revoked");
      assertThatThrownBy(() -> stale.get(0, "/v1/health")).hasMessageNotContaining("revoked");
      thief.setSoTimeout(1);
      assertThatThrownBy(thief::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }
}
