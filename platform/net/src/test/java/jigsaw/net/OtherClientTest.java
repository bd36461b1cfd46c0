package jigsaw.net;

import static jigsaw.net.Sockets.LOOPBACK;
import static jigsaw.net.Sockets.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.link.AgentListener;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A robot may have any TLS library, and its radio cuts the stream anywhere. */
class OtherClientTest {
  @AutoClose private final Sockets sockets = new Sockets();
  private final NettyHost host = sockets.newHost();
  private final Loop stripe = host.newLoop("stripe");
  private final Random random = new Random(11);
  private final BlockingQueue<Link> accepted = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> ends = new LinkedBlockingQueue<>();
  private boolean garbles;
  private int port;

  /** The node echoes every frame after the first. */
  @BeforeEach
  void listen() throws IOException {
    NodeIdentity identity = sockets.authority.issue("n1", LOOPBACK, 7);
    port =
        AgentListener.open(
            host,
            () -> identity,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Set::of,
            () -> true,
            _ -> stripe,
            (link, _) -> {
              accepted.add(link);
              return new Link.Handler() {
                @Override
                public void onFrame(byte[] frame) {
                  heard.add(frame);
                  link.send(frame);
                }

                @Override
                public void onClose() {
                  ends.add("closed");
                }
              };
            });
  }

  @Test
  void framesSurviveRecordsThatArriveInPiecesAndNewKeys() throws Exception {
    try (SSLSocket client = connect()) {
      for (int size : new int[] {0, 1, 127, 128, 16_381, 16_382, 16_384, 40_000, 5}) {
        byte[] frame = randomBytes(size);
        send(client, frame);
        assertThat(receive(client)).isEqualTo(frame);
        // In TLS 1.3 this updates the keys of both ends.
        client.startHandshake();
      }
    }
    assertThat(next(ends)).isEqualTo("closed");
  }

  @Test
  void linksThatShareALoopKeepTheirHalfReadFramesApart() throws Exception {
    try (SSLSocket one = connect();
        SSLSocket other = connect()) {
      byte[] frame = randomBytes(40_000);
      byte[] framed = new ByteWriter().blob(frame).toBytes();
      // The first piece ends within the frame's length.
      for (int at = 0, piece = 1; at < framed.length; at += piece, piece *= 3) {
        one.getOutputStream().write(framed, at, Math.min(piece, framed.length - at));
        byte[] between = randomBytes(piece);
        send(other, between);
        assertThat(receive(other)).isEqualTo(between);
      }

      assertThat(receive(one)).isEqualTo(frame);
    }
  }

  @Test
  void aClientThatClosesOnlyItsOwnHalfIsHeardToTheEndAndThenClosed() throws Exception {
    try (SSLSocket client = connect()) {
      next(accepted);
      byte[] frame = randomBytes(100);
      send(client, frame);
      client.shutdownOutput();

      assertThat(next(heard)).isEqualTo(frame);
      assertThat(next(ends)).isEqualTo("closed");
    }
  }

  @Test
  void aGarbledRecordEndsTheLink() throws Exception {
    try (SSLSocket client = connect()) {
      next(accepted);
      garbles = true;
      send(client, randomBytes(100));

      assertThat(next(ends)).isEqualTo("closed");
    }
  }

  @Test
  void whatASlowReaderHasLeftIsCountedAndStillArrivesAfterTheClose() throws Exception {
    try (SSLSocket client = connect()) {
      Link link = next(accepted);
      byte[] frame = randomBytes(Link.MAX_FRAME_BYTES);
      BlockingQueue<Integer> counts = new LinkedBlockingQueue<>();
      stripe.execute(
          () -> {
            link.setPolled(true);
            int count = 0;
            for (; link.queuedBytes() < Link.MAX_FRAME_BYTES; count++) {
              link.send(frame);
            }
            link.close();
            counts.add(count);
          });

      for (int left = next(counts); left > 0; left--) {
        assertThat(receive(client)).isEqualTo(frame);
      }
      assertThat(client.getInputStream().read()).isEqualTo(-1);
      assertThat(ends).isEmpty();
    }
  }

  @Test
  void aReaderThatHasStoppedLosesTheLink() throws Exception {
    try (SSLSocket _ = connect()) {
      Link link = next(accepted);
      byte[] frame = new byte[Link.MAX_FRAME_BYTES];
      for (int i = 0; i < 200; i++) {
        stripe.execute(() -> link.send(frame));
      }

      assertThat(next(ends)).isEqualTo("closed");
    }
  }

  private SSLSocket connect() throws IOException {
    Socket radio =
        new Socket(InetAddress.getLoopbackAddress(), port) {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return inPieces(super.getOutputStream());
          }
        };
    radio.setTcpNoDelay(true);
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(sockets.authority.trust().certificate())
                .build();
    SSLSocket client =
        (SSLSocket) tls.context().getSocketFactory().createSocket(radio, LOOPBACK, port, true);
    byte[] _ = receive(client);
    send(client, new byte[] {1});
    return client;
  }

  private OutputStream inPieces(OutputStream socket) {
    return new FilterOutputStream(socket) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        bytes[offset + length - 1] ^= (byte) (garbles ? 1 : 0);
        for (int at = 0, piece; at < length; at += piece) {
          piece = Math.min(length - at, 1 + random.nextInt(at < 8 ? 3 : 300));
          out.write(bytes, offset + at, piece);
        }
      }
    };
  }

  private byte[] randomBytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  private static void send(SSLSocket client, byte[] frame) throws IOException {
    client.getOutputStream().write(new ByteWriter().blob(frame).toBytes());
  }

  private static byte[] receive(SSLSocket client) throws IOException {
    InputStream in = client.getInputStream();
    int length = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = in.read();
      assertThat(next).as("the next byte of a length").isNotNegative();
      length |= (next & 0x7F) << shift;
    }
    return in.readNBytes(length);
  }
}
