package jigsaw.net;

import static jigsaw.net.Sockets.LOOPBACK;
import static jigsaw.net.Sockets.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.link.AgentListener;
import jigsaw.net.link.Greeting;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AgentLinkTest {
  private static final byte[] CLOSED = {-1};

  @AutoClose private final Sockets sockets = new Sockets();
  private final NettyHost host = sockets.newHost();
  private final Loop stripe = host.newLoop("stripe");
  private final Loop agentLoop = host.newLoop("agent");
  private final BlockingQueue<byte[]> bindings = new LinkedBlockingQueue<>();
  private final AtomicReference<Link> dialled = new AtomicReference<>();
  private volatile Set<Integer> otherPorts = Set.of();
  private int port;
  private long knownPlacement = 7;

  /** The node answers the first frame with the binding, and echoes the rest. */
  @BeforeEach
  void listen() throws IOException {
    listen(0, () -> true);
  }

  private void listen(int at, BooleanSupplier ready) throws IOException {
    NodeIdentity identity = sockets.authority.issue("n1", LOOPBACK, 7);
    port =
        AgentListener.open(
            host,
            () -> identity,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), at),
            () -> otherPorts,
            ready,
            hello -> {
              new ByteReader(hello).version(1, "the hello");
              return stripe;
            },
            (link, _) -> {
              link.send(link.binding());
              return handler(
                  frame -> {
                    assertThat(Thread.currentThread().getName()).isEqualTo("stripe");
                    if (frame.length == 1) {
                      link.setPolled(frame[0] == 1);
                    }
                    link.send(frame);
                  },
                  () -> {});
            });
  }

  @Test
  void aStandInTakesTheIndexOfANodeWhoseAdditionWasLost() {
    TlsDialer dialer = new TlsDialer(sockets.authority.trust(), List.of());
    dialer.learn(3, "n7", "burnt", 1);
    dialer.learn(3, "n1@n4", "host", 2);

    assertThat(dialer.addressOf(3).getHostString()).isEqualTo("host");
  }

  @Test
  void aNodeIsReachedAtTheSecondAddressOfItsNameAndThatOneIsKept() throws Exception {
    InetAddress[] addresses = {
      InetAddress.getByName("127.0.0.2"), InetAddress.getLoopbackAddress()
    };
    Loop loop = sockets.newHost(_ -> addresses).newLoop("robot");
    TlsDialer dialer =
        new TlsDialer(
            sockets.authority.trust(), List.of(new Placement.Node("n1", "", "both", port, 0, 0)));
    List<String> outcomes = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      loop.execute(
          () ->
              dialer.dial(
                  0, loop, _ -> heard.add("open"), handler(_ -> {}, () -> heard.add("closed"))));
      outcomes.add(Sockets.next(heard));
    }
    assertThat(outcomes).containsExactly("closed", "open", "open");
  }

  @Test
  void framesSentRightBehindTheHelloSurviveTheMoveToTheStripe() throws Exception {
    List<byte[]> frames = new ArrayList<>(List.of(new byte[] {1}));
    Random random = new Random(7);
    for (int size : new int[] {0, 127, 128, 16_384, Link.MAX_FRAME_BYTES, 3}) {
      frames.add(new byte[size]);
      random.nextBytes(frames.getLast());
    }
    BlockingQueue<byte[]> heard = dial(sockets.authority.trust(), "n1", frames);

    assertThat(next(heard)).isEqualTo(next(bindings));
    for (byte[] frame : frames.subList(1, frames.size())) {
      assertThat(next(heard)).isEqualTo(frame);
    }
  }

  @Test
  void aPortIsTakenAtOnceAndAnswersOnlyOnceTheNodeIsReady() throws Exception {
    AtomicBoolean ready = new AtomicBoolean();
    assertThatExceptionOfType(BindException.class).isThrownBy(() -> listen(port, ready::get));
    listen(0, ready::get);
    assertThatExceptionOfType(ConnectException.class)
        .isThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());

    ready.set(true);
    Sockets.await(() -> Sockets.listens(port));
    assertThat(next(dialProperly())).isEqualTo(next(bindings));
  }

  @Test
  void aCrowdAtOnePortLeavesNoOtherPortDeaf() throws Exception {
    int other = sockets.freePort();
    otherPorts = Set.of(other);
    Sockets.await(() -> Sockets.listens(other));
    List<Socket> crowd = new ArrayList<>();
    for (int i = 0; i < 2048; i++) {
      crowd.add(new Socket(InetAddress.getLoopbackAddress(), other));
    }
    Thread.sleep(1500);
    assertThat(next(dialProperly())).isEqualTo(next(bindings));

    for (Socket caller : crowd) {
      caller.close();
    }

    assertThat(next(dialProperly())).isEqualTo(next(bindings));
  }

  @Test
  void eachOfACrowdThatCallsAtOnceReachesTheStripe() throws Exception {
    List<BlockingQueue<byte[]>> crowd = Stream.generate(this::dialProperly).limit(60).toList();
    for (BlockingQueue<byte[]> heard : crowd) {
      assertThat(next(heard)).isNotSameAs(CLOSED);
    }
  }

  @Test
  void aPolledLinkWaitsForThePollAndLosesNothingOnItsWayBack() throws Exception {
    byte[] large = new byte[Link.MAX_FRAME_BYTES];
    List<byte[]> frames =
        List.of(new byte[] {1}, large, new byte[] {1}, large, new byte[] {0}, large);
    BlockingQueue<byte[]> heard = dial(sockets.authority.trust(), "n1", frames.subList(0, 3));
    assertThat(next(heard)).isEqualTo(next(bindings));
    assertThat(next(heard)).isEqualTo(large);
    assertThat(next(heard)).isEqualTo(frames.get(2));

    agentLoop.execute(
        () -> frames.subList(3, 6).forEach(Objects.requireNonNull(dialled.get())::send));
    assertThat(heard.poll(100, TimeUnit.MILLISECONDS)).isNull();
    while (heard.size() < 2) {
      stripe.execute(stripe::pollLinks);
      Thread.sleep(1);
    }
    for (byte[] frame : frames.subList(3, 6)) {
      assertThat(next(heard)).isEqualTo(frame);
    }
  }

  @Test
  void everyLinkHasItsOwnBinding() throws Exception {
    assertThat(next(dialProperly())).isNotEqualTo(next(dialProperly()));
  }

  @Test
  void anAgentRefusesAnotherClustersNodeAndAnotherNode() throws Exception {
    assertThat(next(dial(Authority.create().trust(), "n1", List.of()))).isSameAs(CLOSED);
    assertThat(next(dial(sockets.authority.trust(), "n2", List.of()))).isSameAs(CLOSED);
    assertThat(bindings).isEmpty();
  }

  @Test
  void aNodeThatTheAgentCannotHaveHeardOfMayAnswerAtAnothersAddress() throws Exception {
    knownPlacement = 6;
    List<byte[]> hello = List.of(new byte[] {1});

    assertThat(next(dial(Authority.create().trust(), "n2", hello))).isSameAs(CLOSED);
    assertThat(next(dial(sockets.authority.trust(), "n2", hello))).isEqualTo(next(bindings));
  }

  @Test
  void badInputClosesOnlyItsOwnConnection() throws Exception {
    try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(plain.getInputStream().readAllBytes().length).isLessThan(100);
    }
    byte[] oversized = new byte[Greeting.MAX_FIRST_FRAME_BYTES + 1];
    oversized[0] = 1;
    for (byte[] hello : List.of(new byte[] {9}, oversized)) {
      assertThat(next(dial(sockets.authority.trust(), "n1", List.of(hello)))).isSameAs(CLOSED);
    }
    assertThat(next(dialProperly())).isNotSameAs(CLOSED);
  }

  @Test
  void diallingADeadNodeEndsInClose() throws Exception {
    port = sockets.freePort();
    assertThat(next(dialProperly())).isSameAs(CLOSED);
  }

  private BlockingQueue<byte[]> dialProperly() {
    return dial(sockets.authority.trust(), "n1", List.of(new byte[] {1}));
  }

  private BlockingQueue<byte[]> dial(ClusterTrust trust, String name, List<byte[]> frames) {
    BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
    new TlsDialer(trust, List.of(new Placement.Node(name, "", LOOPBACK, port, 0, 0)))
        .knowing(knownPlacement)
        .dial(
            0,
            agentLoop,
            link -> {
              dialled.set(link);
              bindings.add(link.binding());
              frames.forEach(link::send);
            },
            handler(heard::add, () -> heard.add(CLOSED)));
    return heard;
  }

  private static Link.Handler handler(Consumer<byte[]> onFrame, Runnable onClose) {
    return new Link.Handler() {
      @Override
      public void onFrame(byte[] frame) {
        onFrame.accept(frame);
      }

      @Override
      public void onClose() {
        onClose.run();
      }
    };
  }
}
