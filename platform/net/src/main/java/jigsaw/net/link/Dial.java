package jigsaw.net.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.NameLookups;
import jigsaw.net.NettyLoop;
import jigsaw.net.PlacementStamp;
import jigsaw.net.Transport;
import org.jspecify.annotations.Nullable;

/** One attempt to connect to a node: TCP, TLS, a check of its name, and its greeting. */
final class Dial implements Link.Handler {
  /** What agents and peers do differently. The deadline covers the whole attempt. */
  record Terms(Supplier<SslContext> tls, int maxFrameBytes, int connectTimeoutMs, int deadlineMs) {}

  /**
   * The named node, or any whose certificate is from after that placement.
   *
   * @param relayed whether a {@link SquadRelay} lies between, which must be told the name
   */
  record Callee(String name, long orNewerThanPlacement, boolean relayed) {
    static Callee only(String name) {
      return new Callee(name, Long.MAX_VALUE, false);
    }

    boolean answersOn(Connection connection) {
      return Tls.isNode(connection, name)
          || PlacementStamp.ofPeer(connection.tlsDetails()) > orNewerThanPlacement;
    }
  }

  private final Terms terms;
  private final Callee callee;
  private final NettyLoop loop;
  private final Consumer<? super Connection> opened;
  private final Link.Handler handler;
  private @Nullable Connection connection;
  private Loop.Timer deadline = () -> {};
  private Runnable unanswered = () -> {};
  private boolean abandoned;

  private Dial(
      Terms terms,
      Callee callee,
      NettyLoop loop,
      Consumer<? super Connection> opened,
      Link.Handler handler) {
    this.terms = terms;
    this.callee = callee;
    this.loop = loop;
    this.opened = opened;
    this.handler = handler;
  }

  /** Behaves as {@code Dialer.dial}. Nothing is called before this returns. */
  static Runnable start(
      Terms terms,
      Callee callee,
      SocketAddress address,
      NettyLoop loop,
      Consumer<? super Connection> opened,
      Link.Handler handler) {
    Dial dial = new Dial(terms, callee, loop, opened, handler);
    CompletableFuture<?> _ =
        loop.names()
            .resolve(address)
            .whenComplete((found, _) -> loop.execute(() -> dial.connect(found)));
    return dial::abandon;
  }

  private void connect(NameLookups.@Nullable Found found) {
    if (abandoned) {
      return;
    }
    if (found == null) {
      handler.onClose();
      return;
    }
    SocketAddress address = found.address();
    unanswered = found.failed();
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.events())
            .channelFactory((ChannelFactory<Channel>) () -> Transport.newSocket(address))
            .option(ChannelOption.TCP_NODELAY, address instanceof InetSocketAddress ? true : null)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, terms.connectTimeoutMs)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    Channel channel = connecting.channel();
    if (connecting.isDone() && !connecting.isSuccess()) {
      onClose();
      return;
    }
    Connection attempt = new Connection(channel, loop, this);
    connection = attempt;
    deadline = loop.schedule(terms.deadlineMs * 1000L, attempt::breakOff);
    connecting.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            if (callee.relayed) {
              var _ =
                  channel.writeAndFlush(Unpooled.wrappedBuffer(SquadRelay.opening(callee.name)));
            }
            // Only now, so that redialling a dead node costs no TLS engine.
            attempt.start(terms.tls.get(), () -> {});
            if (!abandoned) {
              loop.run(handler::onReached);
            }
          } else {
            attempt.breakOff();
          }
        });
  }

  @Override
  public void onFrame(byte[] frame) {
    Connection greeted = Objects.requireNonNull(connection);
    if (!callee.answersOn(greeted)) {
      throw new MalformedException("it is another node than " + callee.name);
    }
    greeted.establish(Greeting.decode(frame), terms.maxFrameBytes);
    deadline.cancel();
    unanswered = () -> {};
    greeted.handOver(handler);
    opened.accept(greeted);
  }

  @Override
  public void onClose() {
    deadline.cancel();
    unanswered.run();
    handler.onClose();
  }

  private void abandon() {
    abandoned = true;
    unanswered.run();
    deadline.cancel();
    if (connection != null) {
      connection.close();
    }
  }
}
