package jigsaw.evidence.intake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import jigsaw.evidence.context.RankedQueue;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;

/**
 * The frames of one lane that wait, undecoded: urgent events first, then the recent past that live
 * windows look back on, then the rest. Within a rank they keep their order of arrival, which is
 * fair because every link has the same credit.
 *
 * <p>A link's live frames wait together and are served as one, up to a bound. So the further behind
 * a stripe is, the larger its batches and the less each event costs.
 */
final class WaitingFrames<L> {
  private static final int URGENT = 0;
  private static final int RECENT = 1;
  private static final int OLD = 2;

  /** What the bookkeeping for a frame takes, besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 32;

  /** Enough to make a batch cheap. With more, a round of all links would take many seconds. */
  private static final int TURN_BYTES = 2 << 10;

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
    enqueue(link, frame, lane == Lane.LIVE || FromAgent.firstTimeMs(frame) >= recentFromMs);
    bytes += frame.length + FRAME_OVERHEAD_BYTES;
  }

  private void enqueue(L link, byte[] frame, boolean recent) {
    Turn<L> turn =
        lane == Lane.LIVE ? liveTurns.computeIfAbsent(link, Turn::new) : new Turn<>(link);
    if (FromAgent.isUrgent(frame) && !turn.urgent) {
      turn.urgent = true;
      turns.add(URGENT, turn);
    } else if (turn.frames.isEmpty()) {
      turns.add(recent ? RECENT : OLD, turn);
    }
    turn.frames.add(frame);
  }

  /** Gives the next frames to {@code work}, and returns the entries that it found in them. */
  int serve(ToIntBiFunction<L, List<byte[]>> work) {
    return turns.serve(
        turn -> {
          List<byte[]> frames = turn.frames;
          turn.frames = List.of();
          liveTurns.remove(turn.link, turn);
          int taken = 0;
          for (int takenBytes = 0; taken < frames.size() && takenBytes < TURN_BYTES; taken++) {
            takenBytes += frames.get(taken).length;
            bytes -= frames.get(taken).length + FRAME_OVERHEAD_BYTES;
          }
          frames.subList(taken, frames.size()).forEach(frame -> enqueue(turn.link, frame, true));
          return taken == 0 ? 0 : work.applyAsInt(turn.link, frames.subList(0, taken));
        });
  }
}
