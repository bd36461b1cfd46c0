package jigsaw.client.reading;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnyAddressSocketsTest {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "127.0.0.1 127.0.0.2", "127.0.0.2 127.0.0.1"})
  void aNodeIsReachedAtWhicheverAddressItListensOn(String addresses) throws Exception {
    InetAddress[] all =
        Stream.of(addresses.split(" ", -1)).map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
    AnyAddressSockets sockets =
        new AnyAddressSockets(SSLContext.getDefault().getSocketFactory(), _ -> all);
    try (ServerSocket node = new ServerSocket(0, 4, InetAddress.ofLiteral("127.0.0.1"));
        Socket socket = sockets.createSocket()) {
      socket.connect(new InetSocketAddress(all[0], node.getLocalPort()), 2000);

      assertThat(socket.getRemoteSocketAddress()).isEqualTo(node.getLocalSocketAddress());
    }
  }
}
