package jigsaw.core.report;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import org.jspecify.annotations.Nullable;

/**
 * An agent broke one of its own limits in a window, as the events show.
 *
 * @param changeNumber the version of the mission that states the limit
 * @param pieces if given, it is no new breach, but says that this one is the origin of some facts
 */
public record Breach(
    int agent,
    long window,
    Limit limit,
    List<EventRange> events,
    int changeNumber,
    @Nullable Pieces pieces) {
  /** Added to the stored limit if a version follows it. */
  private static final int VERSIONED = 0x40;

  private static final int WITH_PIECES = 0x80;

  /** Release 0.5.0 reported late records so, and its squads' checkpoints may hold some. */
  private static final int OF_LATE_RECORD = 0x20;

  /**
   * The offending events with these numbers are pieces for a place, from that time on. A Clear may
   * have ruled them out.
   */
  public record Pieces(int rule, int place, long fromMs, long firstSeq, long lastSeq) {}

  public Breach(int agent, long window, Limit limit, List<EventRange> events) {
    this(agent, window, limit, events, LaterOrders.ANY_VERSION, null);
  }

  public Breach with(Pieces its) {
    return new Breach(agent, window, limit, events, changeNumber, its);
  }

  /** The same, with no pieces and no version, for an agent that has that number. */
  public Breach ofAgent(int number) {
    return new Breach(
        number,
        window,
        limit,
        events.stream().map(range -> new EventRange(number, range.first(), range.last())).toList());
  }

  /** The same breach, which also has the pieces that another has for the same place. */
  public Breach joined(Breach other) {
    Pieces theirs = other.pieces;
    return pieces == null || theirs == null
        ? this
        : with(
            new Pieces(
                pieces.rule,
                pieces.place,
                Math.min(pieces.fromMs, theirs.fromMs),
                Math.min(pieces.firstSeq, theirs.firstSeq),
                Math.max(pieces.lastSeq, theirs.lastSeq)));
  }

  /** For an agent's last fix before it counts, which is not where the roster has it. */
  public static Breach ofEarlyFix(Mission mission, int agent, long seq) {
    long window = mission.windowOf(mission.countsFromMs(agent)) - 1;
    return new Breach(agent, window, Limit.SPEED, List.of(new EventRange(agent, seq, seq)));
  }

  /** Such a breach is shown only if it contradicts a Clear: a robot may be driven to its start. */
  public boolean isOfEarlyFix(Mission mission) {
    return limit == Limit.SPEED && window < mission.windowOf(mission.countsFromMs(agent));
  }

  public Breach under(Mission mission) {
    return new Breach(agent, window, limit, events, mission.changeNumber(), pieces);
  }

  /** Whether a change that its replica did not know applies to its window. */
  public boolean isOutdatedIn(Mission mission) {
    return mission.startOf(window) >= mission.history().agreesWithUntilMs(changeNumber);
  }

  public void write(ByteWriter out) {
    out.varint(agent).varint(window);
    int code = limit.ordinal() | (pieces != null ? WITH_PIECES : 0);
    if (changeNumber == LaterOrders.ANY_VERSION) {
      out.u8(code);
    } else {
      out.u8(code | VERSIONED).varint(changeNumber);
    }
    out.list(events, EventRange::write);
    if (pieces != null) {
      out.varint(pieces.rule)
          .varint(pieces.place)
          .varint(pieces.fromMs)
          .varint(pieces.firstSeq)
          .varint(pieces.lastSeq);
    }
  }

  /** Reads a list that {@link ByteWriter#list} wrote. */
  public static List<Breach> readAll(ByteReader in) {
    List<Breach> breaches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      int agent = in.index();
      long window = in.varint();
      int code = in.u8();
      int ordinal = code & ~(VERSIONED | WITH_PIECES | OF_LATE_RECORD);
      if (ordinal >= Limit.values().length) {
        throw new MalformedException("a breach is of the unknown limit " + code);
      }
      int changeNumber = (code & VERSIONED) == 0 ? LaterOrders.ANY_VERSION : in.index();
      List<EventRange> events = in.list(EventRange::read);
      Pieces pieces =
          (code & WITH_PIECES) == 0
              ? null
              : new Pieces(in.index(), in.index(), in.varint(), in.varint(), in.varint());
      if ((code & OF_LATE_RECORD) == 0) {
        breaches.add(
            new Breach(agent, window, Limit.values()[ordinal], events, changeNumber, pieces));
      }
    }
    return breaches;
  }
}
