package jigsaw.shard.state;

import java.util.List;
import jigsaw.control.Start;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.HistoryStamp;

/**
 * One member's side of {@linkplain HistoryStamp#isProgressToken progress tokens}. No progress token
 * is given for a time in which the shard was away, so one that is shown for such a time proves that
 * it has gone back. The shard's loop owns it.
 */
public final class ProgressTokens {
  private final ShardHead state;
  private final Start start;

  /** The latest that was shown and lies ahead of this member, which may only be behind. */
  private HistoryStamp ahead = HistoryStamp.NONE;

  private volatile long latestMs;

  public ProgressTokens(Peers peers, int shard, Loop loop, ShardHead state, Start start) {
    this.state = state;
    this.start = start;
    peers.listen(
        topic(shard), loop, (_, _, message) -> hear(HistoryStamp.read(new ByteReader(message))));
  }

  /** Passes a progress token, whose seal has been checked, to the members of its shard. */
  public static void show(
      HistoryStamp progressToken, int shard, List<Integer> members, Peers peers) {
    byte[] message = progressToken.write(new ByteWriter()).toBytes();
    members.forEach(node -> peers.send(node, topic(shard), message));
  }

  private static String topic(int shard) {
    return "pulses-" + shard;
  }

  private void hear(HistoryStamp progressToken) {
    long timeMs = progressToken.givenMs();
    if (timeMs > state.timeMs()) {
      ahead = timeMs > ahead.givenMs() ? progressToken : ahead;
    } else if (state.absences().hold(timeMs) && !state.lostTimes().contains(timeMs)) {
      // Its windows may have been decided meanwhile, and must be marked.
      start.hasGoneBack(progressToken);
    }
  }

  public void beat() {
    if (!ahead.equals(HistoryStamp.NONE) && !lieAhead()) {
      hear(ahead);
      ahead = HistoryStamp.NONE;
    }
    long secondMs = state.timeMs() / 1000 * 1000;
    if (!state.absences().hold(secondMs)) {
      latestMs = secondMs;
    }
  }

  /** For a leader whose next entry commits, this means that the shard has gone back. */
  public boolean lieAhead() {
    return ahead.givenMs() > state.timeMs();
  }

  /** The time for the next progress token, or 0. Any thread may ask. */
  public long latestMs() {
    return latestMs;
  }
}
