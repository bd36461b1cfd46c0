package jigsaw.net.link;

import static jigsaw.net.Sockets.LOOPBACK;
import static jigsaw.net.Sockets.await;
import static jigsaw.net.Sockets.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.host.FarPeers;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.net.Authority;
import jigsaw.net.ClusterTrust;
import jigsaw.net.NettyHost;
import jigsaw.net.NettyLoop;
import jigsaw.net.NodeIdentity;
import jigsaw.net.ResourceGuard;
import jigsaw.net.Sockets;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TlsPeersTest {
  private record Heard(int node, long incarnation, int bytes, String thread) {}

  private record Running(NettyHost host, TlsPeers peers) {}

  @AutoClose private final Sockets sockets = new Sockets();
  private final List<Placement.Node> nodes = new ArrayList<>();
  private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();

  @BeforeEach
  void placeNodes() {
    for (String name : List.of("n1", "n2", "n3")) {
      nodes.add(new Placement.Node(name, "", LOOPBACK, 0, sockets.freePort(), 0));
    }
  }

  @Test
  void messagesReachLoopsWorkersAndTheSenderItself() throws Exception {
    Running a = start(0);
    Running b = start(1);
    b.peers.listen("live", b.host.newLoop("stripe"), this::hear);
    b.peers.listen("raft", b.host.newWorker("raft"), this::hear);
    await(() -> a.peers.reaches(1));

    assertThat(a.peers.send(1, "live", new byte[Peers.MAX_MESSAGE_BYTES])).isTrue();
    assertThat(next(heard))
        .isEqualTo(new Heard(0, a.peers.incarnation(), Peers.MAX_MESSAGE_BYTES, "stripe"));
    a.peers.send(1, "raft", new byte[2]);
    assertThat(next(heard)).isEqualTo(new Heard(0, a.peers.incarnation(), 2, "raft"));
    b.peers.send(1, "live", new byte[3]);
    assertThat(next(heard)).isEqualTo(new Heard(1, b.peers.incarnation(), 3, "stripe"));
    assertThat(a.peers.send(2, "live", new byte[1])).as("to a node that is away").isFalse();
  }

  @Test
  void aLinkToAnotherRegionOpensWhenItIsUsed() throws Exception {
    List<Placement.Node> all = List.copyOf(nodes);
    nodes.retainAll(all.subList(0, 1));
    Running a = start(0);
    nodes.set(0, all.get(1));
    Running b = start(0);
    BlockingQueue<String> callers = new LinkedBlockingQueue<>();
    b.peers.far().listen("news", b.host.newLoop("regions"), (name, _, _) -> callers.add(name));
    FarPeers.Address address = new FarPeers.Address("n2", LOOPBACK, all.get(1).peerPort());
    await(() -> a.peers.far().send(address, "news", new byte[1]));
    assertThat(next(callers)).isEqualTo("n1");
  }

  @Test
  void aNodeWithAnOldListHearsOneThatHasJoinedSinceOnlyIfItMay() throws Exception {
    Running newcomer = start(2);
    List<Placement.Node> all = List.copyOf(nodes);
    nodes.retainAll(all.subList(0, 1));
    Running old = start(0);
    newcomer.peers.listen("live", newcomer.host.newLoop("stripe"), this::hear);
    BlockingQueue<String> refused = new LinkedBlockingQueue<>();
    old.peers.learnFromCallers(name -> !refused.add(name));

    assertThat(List.of(next(refused), next(refused))).containsOnly("n3");
    assertThat(newcomer.peers.reaches(0)).isFalse();

    old.peers.learnFromCallers(_ -> true);
    await(() -> old.peers.send(2, "live", new byte[1]));
    assertThat(next(heard).node).isZero();

    old.peers.include(
        List.of(all.get(0), all.get(1), new Placement.Node("n9", "", "", 0, 0, 0).revoked()));
    await(() -> !newcomer.peers.reaches(0));
  }

  @Test
  void aRestartedPeerIsReachedAgain() throws Exception {
    Running a = start(0);
    Running first = start(1);
    await(() -> a.peers.send(1, "live", new byte[1]));
    first.host.close();
    await(() -> !a.peers.reaches(1));

    Running second = start(1);
    second.peers.listen("live", second.host.newLoop("stripe"), this::hear);
    await(() -> a.peers.send(1, "live", new byte[2]) && !heard.isEmpty());
  }

  @Test
  void aPeerThatFallsSilentWithoutClosingIsDialledAfresh() throws Exception {
    BlockingQueue<Connection> calls = new LinkedBlockingQueue<>();
    new Acceptor(
            NettyLoop.requireSockets(sockets.newHost().newLoop("silent")),
            () -> Tls.fromPeers(sockets.authority.issue("n2", LOOPBACK)),
            ResourceGuard.Caller.PEER,
            16,
            (connection, _, _) -> {
              connection.send(new byte[0]);
              calls.add(connection);
            })
        .open(new InetSocketAddress(InetAddress.getLoopbackAddress(), nodes.get(1).peerPort()));
    start(0);

    Connection first = next(calls);
    assertThat(next(calls)).isNotSameAs(first);
    await(() -> !first.channel().isOpen());
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "only epoll shows that a connection is sound")
  void aPeerThatWasOnlySlowKeepsItsConnections() throws Exception {
    NettyLoop busy = NettyLoop.requireSockets(sockets.newHost().newLoop("busy"));
    PeerInbox inbox =
        new PeerInbox(0, "n1", Map.of("live", new PeerInbox.Listener(busy, this::hear)));
    BlockingQueue<String> calls = new LinkedBlockingQueue<>();
    new Acceptor(
            busy,
            () -> Tls.fromPeers(sockets.authority.issue("n2", LOOPBACK)),
            ResourceGuard.Caller.PEER,
            16,
            (connection, arrival, frame) -> {
              PeerHello hello = PeerHello.decode(frame);
              calls.add(hello.topic());
              inbox.admit(hello.incarnation(), arrival);
              connection.handOver(inbox.attach(hello, connection));
            })
        .open(new InetSocketAddress(InetAddress.getLoopbackAddress(), nodes.get(1).peerPort()));
    Running a = start(0);
    await(() -> a.peers.send(1, "live", new byte[1]));
    assertThat(next(heard).bytes).isEqualTo(1);

    Semaphore stall = new Semaphore(0);
    busy.execute(stall::acquireUninterruptibly);
    await(() -> !a.peers.reaches(1));
    stall.release();
    await(() -> a.peers.send(1, "live", new byte[2]));

    assertThat(next(heard).bytes).isEqualTo(2);
    assertThat(calls).containsExactly(PeerHello.PULSE, "live");
  }

  @Test
  void callersThatWaitAtTheDoorStopNoHeartbeat() throws Exception {
    start(2);
    nodes.removeLast();
    Running a = start(0);
    Running b = start(1);
    await(() -> a.peers.reaches(1));

    Semaphore stall = new Semaphore(0);
    b.peers.learnFromCallers(
        _ -> {
          stall.acquireUninterruptibly();
          return true;
        });
    try {
      await(stall::hasQueuedThreads);
      Thread.sleep(1200);
      await(() -> a.peers.reaches(1));
    } finally {
      stall.release();
    }
  }

  @Test
  void aPeerWhoseEveryHandshakeTakesSecondsIsReached() throws Exception {
    start(1);
    int port = nodes.get(1).peerPort();
    try (ServerSocket queue = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> forwardLate(queue, port));
      nodes.set(1, new Placement.Node("n2", "", LOOPBACK, 0, queue.getLocalPort(), 0));
      Running a = start(0);

      await(() -> a.peers.reaches(1));
    }
  }

  private static void forwardLate(ServerSocket queue, int port) {
    try (Socket caller = queue.accept()) {
      Thread.startVirtualThread(() -> forwardLate(queue, port));
      Thread.sleep(3200);
      try (Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
        Thread.startVirtualThread(
            new FutureTask<>(() -> callee.getInputStream().transferTo(caller.getOutputStream())));
        caller.getInputStream().transferTo(callee.getOutputStream());
      }
    } catch (IOException | InterruptedException _) {
      // One end has hung up.
    }
  }

  @Test
  void aStalledTopicIsBoundedAndHoldsUpNoOther() throws Exception {
    Running a = start(0);
    Running b = start(1);
    Semaphore stall = new Semaphore(0);
    b.peers.listen("bulk", b.host.newLoop("bulk"), (_, _, _) -> stall.acquireUninterruptibly());
    b.peers.listen("live", b.host.newLoop("stripe"), this::hear);
    await(() -> a.peers.reaches(1));

    byte[] megabyte = new byte[1 << 20];
    long taken = IntStream.range(0, 500).filter(_ -> a.peers.send(1, "bulk", megabyte)).count();
    a.peers.send(1, "live", new byte[5]);

    assertThat(taken).isLessThan(64);
    assertThat(next(heard).bytes).isEqualTo(5);
    stall.release(500);
  }

  @Test
  void aBusyLoopHoldsUpNoOtherOnTheSameTopic() throws Exception {
    Running a = start(0);
    Running b = start(1);
    b.peers.listen("live", b.host.newLoop("shard"), this::hear);
    await(() -> a.peers.reaches(1));
    Loop first = a.host.newLoop("stripe-0");
    first.execute(() -> a.peers.send(1, "live", new byte[1]));
    assertThat(next(heard).bytes).isEqualTo(1);

    Semaphore stall = new Semaphore(0);
    first.execute(stall::acquireUninterruptibly);
    a.host.newLoop("stripe-1").execute(() -> a.peers.send(1, "live", new byte[2]));

    assertThat(next(heard).bytes).isEqualTo(2);
    stall.release();
  }

  @Test
  void aConnectionFollowsItsListenerToAnotherLoop() throws Exception {
    Running a = start(0);
    Running b = start(1);
    Loop earlier = b.host.newLoop("earlier");
    b.peers.listen("live", earlier, this::hear);
    await(() -> a.peers.send(1, "live", new byte[1]));
    assertThat(next(heard).thread).isEqualTo("earlier");
    b.peers.listen("live", b.host.newLoop("stripe"), this::hear);
    a.peers.send(1, "live", new byte[2]);
    assertThat(next(heard).thread).isEqualTo("stripe");
    a.peers.send(1, "live", new byte[3]);
    assertThat(next(heard).bytes).isEqualTo(3);

    Semaphore stall = new Semaphore(0);
    earlier.schedule(1000, stall::acquireUninterruptibly);
    await(stall::hasQueuedThreads);
    a.peers.send(1, "live", new byte[4]);

    assertThat(next(heard).bytes).isEqualTo(4);
    stall.release();
  }

  @Test
  void aMalformedMessageIsDroppedAndTheNextIsHeard() throws Exception {
    Running a = start(0);
    Running b = start(1);
    b.peers.listen(
        "live",
        b.host.newLoop("stripe"),
        (node, incarnation, message) -> {
          new ByteReader(message).u8();
          hear(node, incarnation, message);
        });
    await(() -> a.peers.send(1, "live", new byte[0]));
    a.peers.send(1, "live", new byte[4]);

    assertThat(next(heard).bytes).isEqualTo(4);
  }

  @Test
  void onlyTheNamedNodeOfThisClusterIsAdmitted() throws Exception {
    start(0);
    NodeIdentity foreign = Authority.create().issue("n2", LOOPBACK);
    ClusterTrust trust = sockets.authority.trust();

    assertThat(getsPulse(Tls.toPeers(sockets.authority.issue("n2", LOOPBACK)))).isTrue();
    assertThat(getsPulse(Tls.toPeers(sockets.authority.issue("n3", LOOPBACK)))).isFalse();
    assertThat(
            getsPulse(Tls.toPeers(new NodeIdentity(trust, foreign.certificate(), foreign.key()))))
        .isFalse();
    assertThat(getsPulse(Tls.toNodes(trust).get())).isFalse();
  }

  @Test
  void aRevokedNodeIsCutOffBothWaysAndNotAdmittedAgain() throws Exception {
    Running a = start(0);
    Running thief = start(1);
    await(() -> a.peers.reaches(1) && thief.peers.reaches(0));

    a.peers.shutOutRevoked(List.of(nodes.get(0), nodes.get(1).revoked()));

    assertThat(a.peers.send(1, "live", new byte[1])).isFalse();
    await(() -> !thief.peers.reaches(0));
    assertThat(getsPulse(Tls.toPeers(sockets.authority.issue("n2", LOOPBACK)))).isFalse();
  }

  @Test
  void anEarlierIncarnationIsNotHeardOnceALaterOneHasArrived() {
    Loop loop = sockets.newHost().newLoop("stripe");
    PeerInbox inbox =
        new PeerInbox(1, "n2", Map.of("live", new PeerInbox.Listener(loop, this::hear)));
    assertThat(inbox.admit(111, 1)).isTrue();
    assertThat(inbox.admit(333, 3)).isTrue();
    assertThat(inbox.admit(222, 2)).as("a hello that was held up").isFalse();

    for (long incarnation : new long[] {111, 222, 333}) {
      inbox.deliver("live", incarnation, new byte[0], loop);
    }
    assertThat(heard).extracting(Heard::incarnation).containsExactly(333L);
  }

  /** Introduces itself to n1 as n2. */
  private boolean getsPulse(SslContext tls) throws InterruptedException {
    BlockingQueue<Boolean> outcome = new LinkedBlockingQueue<>();
    Dial.start(
        new Dial.Terms(() -> tls, 16, 20_000, 20_000),
        Dial.Callee.only("n1"),
        TlsPeers.directAddress(nodes.getFirst()),
        NettyLoop.requireSockets(sockets.newHost().newLoop("caller")),
        connection -> connection.send(new PeerHello(1, 5, PeerHello.PULSE, "").encode()),
        new Link.Handler() {
          @Override
          public void onFrame(byte[] pulse) {
            outcome.add(true);
          }

          @Override
          public void onClose() {
            outcome.add(false);
          }
        });
    return next(outcome);
  }

  private Running start(int node) throws IOException {
    NettyHost host = sockets.newHost();
    NodeIdentity identity = sockets.authority.issue(nodes.get(node).name(), LOOPBACK);
    TlsPeers peers = new TlsPeers(host, () -> identity, node, nodes, TlsPeers::directAddress);
    peers.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), nodes.get(node).peerPort()));
    return new Running(host, peers);
  }

  private void hear(int node, long incarnation, byte[] message) {
    heard.add(new Heard(node, incarnation, message.length, Thread.currentThread().getName()));
  }
}
