package jigsaw.squad;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;

/**
 * The frames of one lane that wait, undecoded: urgent events first, then the recent past that live
 * windows look back on, then the rest. Within a rank they keep their order of arrival, which is
 * fair because every link has the same credit.
 *
 * <p>A link's live frames wait together and are served as one. So the further behind a stripe is,
 * the larger its batches and the less each event costs.
 */
final class WaitingFrames<L> {
  private static final int URGENT = 0;
  private static final int RECENT = 1;
  private static final int OLD = 2;

  /** What the bookkeeping for a frame takes, besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 32;

  /** Frames of one link that are served together. Once served it is empty. */
  private static final class Turn<L> {
    final L link;
    List<byte[]> frames = new ArrayList<>(2);
    boolean urgent;

    Turn(L link) {
      this.link = link;
    }
  }

  private final Lane lane;
  private final RankedQueue<Turn<L>> turns = new RankedQueue<>(1, 4, 64);
  private final Map<L, Turn<L>> liveTurns = new HashMap<>();
  private long bytes;

  WaitingFrames(Lane lane) {
    this.lane = lane;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  boolean hasUrgent() {
    return turns.has(URGENT);
  }

  long bytes() {
    return bytes;
  }

  void add(L link, byte[] frame, long recentFromMs) {
    boolean live = lane == Lane.LIVE;
    Turn<L> turn = live ? liveTurns.computeIfAbsent(link, Turn::new) : new Turn<>(link);
    boolean urgent = FromAgent.isUrgent(frame);
    if (urgent && !turn.urgent) {
      turn.urgent = true;
      turns.add(URGENT, turn);
    } else if (turn.frames.isEmpty()) {
      turns.add(live || FromAgent.firstTimeMs(frame) >= recentFromMs ? RECENT : OLD, turn);
    }
    turn.frames.add(frame);
    bytes += frame.length + FRAME_OVERHEAD_BYTES;
  }

  /** Gives the next frames to {@code work}, and returns the entries that it found in them. */
  int serve(ToIntBiFunction<L, List<byte[]>> work) {
    return turns.serve(
        turn -> {
          List<byte[]> frames = turn.frames;
          turn.frames = List.of();
          liveTurns.remove(turn.link, turn);
          frames.forEach(frame -> bytes -= frame.length + FRAME_OVERHEAD_BYTES);
          return frames.isEmpty() ? 0 : work.applyAsInt(turn.link, frames);
        });
  }
}
