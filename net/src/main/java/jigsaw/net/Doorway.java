package jigsaw.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A listening port. Handshakes run on its own loop, so a storm of them stalls no other. Until its
 * first frame, a connection is bounded in time and size, and such connections in number.
 */
final class Doorway {
  private static final int MAX_OPENING = 2_048;
  private static final int DEADLINE_S = 10;
  private static final int BACKLOG = 8_192;

  /** Takes a connection from its first frame on. */
  interface Admission {
    /**
     * Called on the doorway's loop. Moves the connection on, or throws {@link MalformedException}.
     *
     * @param arrival counts connections in the order of their arrival
     */
    void admit(Connection connection, long arrival, byte[] firstFrame);
  }

  private final NettyLoop loop;
  private final Supplier<SslContext> tls;
  private final int maxFrameBytes;
  private final Admission admission;
  private final SecureRandom random = new SecureRandom();
  private BooleanSupplier ready = () -> true;
  private int opening;
  private long arrivals;

  Doorway(NettyLoop loop, Supplier<SslContext> tls, int maxFrameBytes, Admission admission) {
    this.loop = loop;
    this.tls = tls;
    this.maxFrameBytes = maxFrameBytes;
    this.admission = admission;
  }

  /** Until this holds, callers are closed on before they have cost a handshake. */
  Doorway closedUntil(BooleanSupplier condition) {
    ready = condition;
    return this;
  }

  /** Listens until the loop stops, and returns the port. */
  int open(InetSocketAddress address) throws BindException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.events())
            .channelFactory((ChannelFactory<ServerChannel>) Transport::newServerSocket)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (ready.getAsBoolean()) {
                      new Visitor(channel).begin();
                    } else {
                      ChannelFuture _ = channel.close();
                    }
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new BindException("cannot listen on " + address + ": " + binding.cause().getMessage());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** A connection that has not yet sent its first frame. */
  private final class Visitor implements Link.Handler {
    private final Connection connection;
    private final Greeting greeting = Greeting.fresh(random);
    private final long arrival = ++arrivals;
    private Loop.@Nullable Timer deadline;

    Visitor(Channel channel) {
      connection = new Connection(channel, loop, this);
    }

    void begin() {
      deadline =
          loop.schedule(
              TimeUnit.SECONDS.toMicros(DEADLINE_S),
              () -> connection.refuse("it did not say who it is within " + DEADLINE_S + " s"));
      count(1);
      SslHandler handshake = Tls.newHandler(tls.get(), connection.channel());
      connection.channel().pipeline().addLast(handshake, connection);
      handshake
          .handshakeFuture()
          .addListener(
              outcome -> {
                if (outcome.isSuccess()) {
                  connection.append(greeting.encode());
                  connection.flush();
                }
              });
    }

    @Override
    public void onFrame(byte[] frame) {
      leave();
      connection.establish(greeting, maxFrameBytes);
      admission.admit(connection, arrival, frame);
    }

    @Override
    public void onClose() {
      leave();
    }

    private void leave() {
      if (deadline != null) {
        deadline.cancel();
        deadline = null;
        count(-1);
      }
    }

    /** While the doorway is full, newcomers wait in the kernel's backlog. */
    private void count(int change) {
      opening += change;
      connection.channel().parent().config().setAutoRead(opening < MAX_OPENING);
    }
  }
}
