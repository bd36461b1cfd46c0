package jigsaw.net.link;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.NettyLoop;
import jigsaw.net.ResourceGuard;
import jigsaw.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A listening port. Handshakes run on its own loop, so a storm of them stalls no other. Until its
 * first frame, a connection is bounded in time and size, and such connections in number. A node
 * that has no room for a connection ({@link ResourceGuard}) closes it before the handshake.
 */
final class Acceptor {
  static final int DEADLINE_S = 10;

  private static final int MAX_OPENING = 2_048;

  /** From so many handshakes at once, the helpers take their share. */
  private static final int CROWD = 8;

  private static final int BACKLOG = 8_192;
  private static final long READY_POLL_MICROS = 20_000;

  /** Takes a connection from its first frame on. */
  interface Admission {
    /**
     * Called on the loop that made the handshake. Moves the connection on, or throws {@code
     * MalformedException}.
     *
     * @param arrival counts connections in the order of their arrival
     */
    void admit(Connection connection, long arrival, byte[] firstFrame);
  }

  private final NettyLoop loop;
  private final Supplier<SslContext> tls;
  private final ResourceGuard.Caller caller;
  private final int maxFrameBytes;
  private final Admission admission;
  private final SecureRandom random = new SecureRandom();

  /** The ports that accept nobody while the acceptor is full. */
  private final Set<Channel> paused = new HashSet<>();

  private List<NettyLoop> helpers = List.of();
  private int opening;
  private long arrivals;

  Acceptor(
      NettyLoop loop,
      Supplier<SslContext> tls,
      ResourceGuard.Caller caller,
      int maxFrameBytes,
      Admission admission) {
    this.caller = caller;
    this.loop = loop;
    this.tls = tls;
    this.maxFrameBytes = maxFrameBytes;
    this.admission = admission;
  }

  /** Listens until the loop stops, and returns the port. */
  int open(InetSocketAddress address) throws BindException {
    ChannelFuture binding = listen(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw cannotListen(address, binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /**
   * Takes the port now, and listens once the condition holds. Until then the kernel refuses
   * callers, at no cost to a node that is busy starting.
   */
  int openWhen(BooleanSupplier ready, InetSocketAddress address) throws BindException {
    if (ready.getAsBoolean()) {
      return open(address);
    }
    Socket reservation = new Socket();
    try {
      reservation.setReuseAddress(true);
      reservation.bind(address);
    } catch (IOException e) {
      throw cannotListen(address, e);
    }
    loop.execute(() -> awaitReady(ready, reservation));
    return reservation.getLocalPort();
  }

  /** Has these loops share the handshakes of a crowd. Call it before it listens. */
  Acceptor helpedBy(List<NettyLoop> loops) {
    helpers = loops;
    return this;
  }

  /** Also listens on these ports of the same host, for as long as they are named. */
  Acceptor alsoOn(InetSocketAddress address, Supplier<Set<Integer>> ports) {
    OtherPorts others =
        new OtherPorts(
            loop, ports, port -> listen(new InetSocketAddress(address.getAddress(), port)));
    loop.execute(others::look);
    return this;
  }

  private void awaitReady(BooleanSupplier ready, Socket reservation) {
    if (!ready.getAsBoolean()) {
      loop.schedule(READY_POLL_MICROS, () -> awaitReady(ready, reservation));
      return;
    }
    SocketAddress address = reservation.getLocalSocketAddress();
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    listen(address)
        .addListener(
            outcome -> {
              if (!outcome.isSuccess()) {
                loop.fail(cannotListen(address, outcome.cause()));
              }
            });
  }

  private ChannelFuture listen(SocketAddress address) {
    return new ServerBootstrap()
        .group(loop.events())
        .channelFactory((ChannelFactory<ServerChannel>) Transport::newServerSocket)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (ResourceGuard.ofProcess().admits(caller)) {
                  new Visitor(channel).begin();
                } else {
                  ChannelFuture _ = channel.close();
                }
              }
            })
        .bind(address);
  }

  private static BindException cannotListen(SocketAddress address, Throwable cause) {
    return new BindException("cannot listen on " + address + ": " + cause.getMessage());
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
      connection.start(tls.get(), () -> connection.send(greeting.encode()));
      int turn = (int) (arrival % (helpers.size() + 1));
      if (opening >= CROWD && turn < helpers.size()) {
        connection.moveTo(helpers.get(turn), () -> this);
      }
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
        loop.execute(() -> count(-1));
      }
    }

    /** While the acceptor is full, newcomers wait in the kernel's backlog. */
    private void count(int change) {
      opening += change;
      if (opening >= MAX_OPENING) {
        Channel port = connection.channel().parent();
        paused.add(port);
        port.config().setAutoRead(false);
      } else {
        paused.forEach(port -> port.config().setAutoRead(true));
        paused.clear();
      }
    }
  }
}
