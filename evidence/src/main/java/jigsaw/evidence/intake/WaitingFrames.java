package jigsaw.evidence.intake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventReader;
import jigsaw.core.log.EventType;
import jigsaw.evidence.context.RankedQueue;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;

/**
 * The frames of one lane that wait, undecoded. Urgent events go first. Then comes the recent past
 * that live windows look back on: first the frames that collect or emit, since any of them may
 * complete a breach, and then the others. Within a rank they keep their order of arrival, which is
 * fair because every link has the same credit.
 *
 * <p>A link's live frames wait together and are served as one, up to a bound. So the further behind
 * a stripe is, the larger its batches and the less each event costs.
 */
final class WaitingFrames<L> {
  private static final int URGENT = 0;
  private static final int RECENT_PIECES = 1;
  private static final int RECENT = 2;
  private static final int OLD = 3;

  /** What the bookkeeping for a frame takes, besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 32;

  /** Enough to make a batch cheap. With more, a round of all links would take many seconds. */
  private static final int TURN_BYTES = 2 << 10;

  /** Frames of one link that are served together. Once served it is empty. */
  private static final class Turn<L> {
    final L link;
    List<byte[]> frames = new ArrayList<>(2);

    /** The best rank in which it is queued. */
    int rank = Integer.MAX_VALUE;

    Turn(L link) {
      this.link = link;
    }
  }

  private final Lane lane;
  private final RankedQueue<Turn<L>> turns = new RankedQueue<>(1, 2, 4, 64);
  private final Map<L, Turn<L>> liveTurns = new HashMap<>();
  private final EventReader reader = new EventReader();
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
    int rank = rankOf(frame, recent);
    if (rank < turn.rank) {
      turn.rank = rank;
      turns.add(rank, turn);
    }
    turn.frames.add(frame);
  }

  /** Live frames are not searched: a link's next turn comes soon, and takes several at once. */
  private int rankOf(byte[] frame, boolean recent) {
    if (FromAgent.isUrgent(frame)) {
      return URGENT;
    }
    if (!recent) {
      return OLD;
    }
    return lane == Lane.REPLAY && collectsOrEmits(frame) ? RECENT_PIECES : RECENT;
  }

  private boolean collectsOrEmits(byte[] frame) {
    if ((frame[0] & ~3) != FromAgent.EVENTS) {
      return false;
    }
    try {
      for (reader.open(frame, 1, frame.length - 1); reader.next(); ) {
        if (reader.type() == EventType.COLLECT || reader.type() == EventType.EMIT) {
          return true;
        }
      }
      return false;
    } catch (MalformedException _) {
      // The intake refuses the link when this frame's turn comes.
      return false;
    }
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
