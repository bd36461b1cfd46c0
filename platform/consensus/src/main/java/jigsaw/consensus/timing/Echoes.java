package jigsaw.consensus.timing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * Times the links between a group's voters, on a thread that neither work nor a disk holds. It
 * counts in its own rounds, so a pause of this node makes no link look slow.
 */
public final class Echoes {
  private static final int FORMAT = 1;
  private static final long ROUND_MICROS = 200_000;
  private static final int QUICK_ROUNDS = 2;
  private static final int SLOW_ROUNDS = 5;

  /**
   * A voter's answer to the ping of that round, when it came, and whether it had a quick link to a
   * third.
   */
  private record Echo(long round, long heardRound, boolean hasQuickPartner) {
    /** A voter that has died says nothing any more. */
    boolean offersALeader(long nowRound) {
      return hasQuickPartner && nowRound - heardRound <= QUICK_ROUNDS;
    }
  }

  private final Peers peers;
  private final String topic;
  private final Loop thread;
  private final Map<Integer, Echo> latest = new HashMap<>();
  private volatile List<Integer> voters = List.of();
  private volatile boolean outpaced;
  private volatile boolean stopped;
  private long round;

  public Echoes(Peers peers, String topic, Loop thread) {
    this.peers = peers;
    this.topic = topic;
    this.thread = thread;
  }

  public void start() {
    peers.listen(topic, thread, (node, _, message) -> receive(node, new ByteReader(message)));
    thread.execute(this::ping);
  }

  public void stop() {
    stopped = true;
  }

  /** Takes the other voters. True if they are all far from this one, and some near each other. */
  public boolean isOutpacedBy(List<Integer> others) {
    voters = others;
    return outpaced;
  }

  private void ping() {
    if (stopped) {
      return;
    }
    List<Integer> others = voters;
    latest.keySet().retainAll(others);
    others.forEach(node -> latest.putIfAbsent(node, new Echo(round, round, false)));
    outpaced =
        latest.values().stream().allMatch(echo -> round - echo.round >= SLOW_ROUNDS)
            && latest.values().stream().anyMatch(echo -> echo.offersALeader(round));
    byte[] ping = new ByteWriter().u8(FORMAT).varint(++round).bool(true).toBytes();
    others.forEach(node -> peers.send(node, topic, ping));
    thread.schedule(ROUND_MICROS, this::ping);
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "an echo");
    long sentRound = in.varint();
    if (in.bool()) {
      ByteWriter echo = new ByteWriter().u8(FORMAT).varint(sentRound).bool(false);
      peers.send(node, topic, echo.bool(hasQuickLinkBeside(node)).toBytes());
    } else if (sentRound <= round) {
      Echo heard = new Echo(sentRound, round, in.bool());
      latest.computeIfPresent(node, (_, held) -> held.round <= sentRound ? heard : held);
    }
  }

  private boolean hasQuickLinkBeside(int asker) {
    return latest.entrySet().stream()
        .anyMatch(
            other -> other.getKey() != asker && round - other.getValue().round < QUICK_ROUNDS);
  }
}
