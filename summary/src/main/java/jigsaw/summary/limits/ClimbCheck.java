package jigsaw.summary.limits;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventView;
import jigsaw.core.log.Height;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one agent rises and sinks no faster than its top speed. Each height is held against
 * the earlier one that leaves it least room, since the slack between neighbours would add up.
 */
final class ClimbCheck {
  static final long NONE_TOO_FAR = -1;

  /** Rising and sinking, over the ground and over the sea. */
  private static final int DIRECTIONS = 4;

  /** A height, negated for sinking. */
  private record Mark(long seq, long timeMs, double metres) {}

  private final RosterHistory rows;
  private final double slackM;
  private final @Nullable Mark[] tightest = new Mark[DIRECTIONS];

  ClimbCheck(Mission mission, RosterHistory rows) {
    this.rows = rows;
    slackM = Math.max(mission.positionErrorM(), 2 * mission.tolerance().heightM());
  }

  /**
   * The number of an earlier event from which this one is too high or too low.
   *
   * @param next whether it is the log's next, which later ones are then held against
   */
  long check(EventView event, boolean next) {
    Height height = event.height();
    long tooFarSeq = NONE_TOO_FAR;
    for (int way = 0; way < DIRECTIONS; way++) {
      double metres = (way < 2 ? height.aglM() : height.amslM()) * (way % 2 == 0 ? 1 : -1);
      if (Double.isNaN(metres)) {
        continue;
      }
      Mark held = tightest[way];
      // It may have been carried anywhere while it was stood down.
      Mark from =
          held != null && rows.service().standDowns().separate(held.timeMs, event.timeMs())
              ? null
              : held;
      double aheadM =
          from == null ? 0 : metres - from.metres - rows.furthestM(from.timeMs, event.timeMs());
      if (from != null && aheadM > slackM) {
        tooFarSeq = from.seq;
      }
      if (next && aheadM <= 0 && (from == null || event.timeMs() >= from.timeMs)) {
        tightest[way] = new Mark(event.seq(), event.timeMs(), metres);
      }
    }
    return tooFarSeq;
  }

  void write(ByteWriter out) {
    for (Mark mark : tightest) {
      out.bool(mark != null);
      if (mark != null) {
        out.varint(mark.seq).varint(mark.timeMs).float64(mark.metres);
      }
    }
  }

  void restore(ByteReader in) {
    for (int way = 0; way < DIRECTIONS; way++) {
      tightest[way] = in.bool() ? new Mark(in.varint(), in.varint(), in.float64()) : null;
    }
  }
}
