package jigsaw.swarm.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import jigsaw.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class MemoryChannelTest {
  private final EventLoop loop =
      new SingleThreadIoEventLoop(null, new DefaultThreadFactory("test"), Transport.ioHandlers());
  private final FaultProxy proxy = new FaultProxy(1, loop);
  private final ProxyLink link = proxy.newLink();
  private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final InetSocketAddress target = (InetSocketAddress) server.getLocalSocketAddress();
  private final Channel caller =
      new Bootstrap()
          .group(loop)
          .channelFactory(
              (ChannelFactory<Channel>)
                  () -> new MemoryChannel(target, end -> link.add(end, target)))
          .handler(new ChannelInboundHandlerAdapter())
          .connect(target)
          .syncUninterruptibly()
          .channel();

  MemoryChannelTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    server.close();
    proxy.close();
  }

  @Test
  void aJamHoldsUpTheWriterAndLosesNothing() throws IOException, InterruptedException {
    byte[] sent = new byte[1 << 20];
    new Random(1).nextBytes(sent);
    try (Socket callee = server.accept()) {
      link.set(Conditions.JAM).join();
      ChannelFuture last = caller.newSucceededFuture();
      for (int at = 0; at < sent.length; at += 4096) {
        last = caller.writeAndFlush(Unpooled.wrappedBuffer(sent, at, 4096));
      }
      last.addListener(ChannelFutureListener.CLOSE);
      assertThat(last.await(100)).isFalse();

      link.set(Conditions.UP).join();
      assertThat(callee.getInputStream().readAllBytes()).isEqualTo(sent);
    }
  }

  @Test
  void theTargetsCloseReachesTheCallerOnlyOverAnOpenLink() throws Exception {
    Socket callee = server.accept();
    link.set(Conditions.JAM).join();
    callee.close();
    assertThat(caller.closeFuture().await(100)).isFalse();

    link.set(Conditions.UP).join();
    assertThat(caller.closeFuture().await(5000)).isTrue();
  }
}
