package jigsaw.consensus.log;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * A group's messages. Each names the run of its sender and of its receiver, and passes only between
 * the latest runs. So an answer is never older than the start of the member that asked, and a
 * delayed vote request cannot speak for a log that its sender has since lost.
 *
 * <p>Runs are random numbers, without order. A run becomes a peer's latest by echoing a nonce that
 * was drawn after the previous one was accepted.
 */
public final class Channel {
  /** The size at which logs and snapshots are cut. */
  public static final int CHUNK_BYTES = 1 << 20;

  private static final int FORMAT = 7;
  private static final long NO_RUN = 0;

  public enum Kind {
    CHALLENGE,
    PROOF,
    PROBE,
    SUMMARY,
    FETCH,
    HISTORY,
    RAFT,
    READ,
    READ_INDEX,
    READY,
    RESIGNED,
    CALL,
    CALL_ANSWER,
    BEACON_AHEAD,
    BEACON_BEHIND,
    /** Says nothing, but makes a peer that still addresses an earlier run send a challenge. */
    RESTARTED
  }

  public interface Handler {
    void handle(int node, ByteReader message);
  }

  private static final Kind[] KINDS = Kind.values();

  private final class Session {
    long run = NO_RUN;
    long nonce = random.nextLong();
    long heardNanos;
  }

  private final Peers peers;
  private final String topic;

  /** Calls must not queue behind a snapshot, or a member on a slow link would seem silent. */
  private final String callTopic;

  private final Loop loop;
  private final RandomGenerator random;
  private final long run;
  private final Map<Integer, Session> sessions = new HashMap<>();
  private final Set<Integer> shutOut = new HashSet<>();
  private final Map<Kind, Handler> handlers = new EnumMap<>(Kind.class);
  private IntConsumer onNewRun = _ -> {};

  public Channel(Peers peers, String topic, Loop loop, RandomGenerator random) {
    this.peers = peers;
    this.topic = topic;
    callTopic = topic + "-calls";
    this.loop = loop;
    this.random = random;
    run = random.nextLong(1, Long.MAX_VALUE);
  }

  public void listen() {
    peers.listen(topic, loop, (node, _, message) -> receive(node, message));
    peers.listen(callTopic, loop, (node, _, message) -> receive(node, message));
  }

  public void on(Kind kind, Handler handler) {
    handlers.put(kind, handler);
  }

  /** The listener hears of a peer's run before any message of that run is handled. */
  public void onNewRun(IntConsumer listener) {
    onNewRun = listener;
  }

  /** From now on nothing passes to or from that node. */
  public void shutOut(int node) {
    shutOut.add(node);
  }

  public boolean isShutOut(int node) {
    return shutOut.contains(node);
  }

  public String nameOf(int node) {
    return peers.nameOf(node);
  }

  public int self() {
    return peers.self();
  }

  /** May lose the message, and always does while the peer's run is unknown. */
  public void send(int node, Kind kind, Consumer<ByteWriter> body) {
    long toRun = session(node).run;
    if (toRun == NO_RUN) {
      challenge(node);
    } else {
      transmit(node, toRun, kind, body);
    }
  }

  public boolean heardWithin(int node, long spanMs) {
    Session session = session(node);
    return session.run != NO_RUN && loop.monotonicNanos() - session.heardNanos < spanMs * 1_000_000;
  }

  private void receive(int node, byte[] message) {
    if (isShutOut(node)) {
      return;
    }
    ByteReader in = new ByteReader(message);
    in.version(FORMAT, "a message on " + topic);
    long fromRun = in.int64();
    long toRun = in.int64();
    Kind kind = in.choice(KINDS);
    Session session = session(node);
    if (kind == Kind.CHALLENGE) {
      long nonce = in.int64();
      transmit(node, fromRun, Kind.PROOF, out -> out.int64(nonce));
    } else if (kind == Kind.PROOF) {
      if (in.int64() == session.nonce) {
        boolean isNew = session.run != fromRun;
        session.run = fromRun;
        session.nonce = random.nextLong();
        session.heardNanos = loop.monotonicNanos();
        if (isNew) {
          onNewRun.accept(node);
        }
      }
    } else if (fromRun != session.run) {
      challenge(node);
    } else if (toRun != run) {
      transmit(node, fromRun, Kind.RESTARTED, _ -> {});
    } else {
      session.heardNanos = loop.monotonicNanos();
      Handler handler = handlers.get(kind);
      if (handler != null) {
        handler.handle(node, in);
      }
    }
  }

  private void challenge(int node) {
    transmit(node, NO_RUN, Kind.CHALLENGE, out -> out.int64(session(node).nonce));
  }

  private void transmit(int node, long toRun, Kind kind, Consumer<ByteWriter> body) {
    if (isShutOut(node)) {
      return;
    }
    ByteWriter out = new ByteWriter().u8(FORMAT).int64(run).int64(toRun).choice(kind);
    body.accept(out);
    boolean overtakes = kind == Kind.CALL || kind == Kind.CALL_ANSWER || kind == Kind.BEACON_AHEAD;
    peers.send(node, overtakes ? callTopic : topic, out.toBytes());
  }

  private Session session(int node) {
    return sessions.computeIfAbsent(node, _ -> new Session());
  }
}
