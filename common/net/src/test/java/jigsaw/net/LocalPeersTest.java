package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LocalPeersTest {
  /** Stays connected to the socket that it is given until that is closed. */
  static final class Client {
    private Client() {}

    public static void main(String[] args) throws IOException {
      try (SocketChannel link = SocketChannel.open(UnixDomainSocketAddress.of(args[0]))) {
        link.read(ByteBuffer.allocate(1));
      }
    }
  }

  @Test
  void aProgramIsKnownAgainByItsCommandLine(@TempDir Path folder) throws Exception {
    Path path = folder.resolve("s");
    List<Long> programs = new ArrayList<>();
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(path));
      LocalPeers peers = new LocalPeers();
      for (String job : List.of("camera", "radio", "camera")) {
        Process client = start(path, job);
        try (SocketChannel _ = server.accept()) {
          programs.add(peers.programOfNewest().orElseThrow());
        }
        assertThat(client.waitFor()).isZero();
      }
    }

    assertThat(programs.get(0)).isEqualTo(programs.get(2)).isNotEqualTo(programs.get(1));
  }

  private static Process start(Path socket, String job) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Client.class.getName(),
            socket.toString(),
            job)
        .start();
  }
}
