package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;

/**
 * An agent broke one of its own limits in a window, as the events show.
 *
 * @param changeNumber the version of the mission that states the limit
 * @param excused it is only a late record, which breaks no limit but may contradict a Clear
 */
public record Breach(
    int agent,
    long window,
    Limit limit,
    List<EventRange> events,
    int changeNumber,
    boolean excused) {
  /** Added to the stored limit if a version follows it. */
  private static final int VERSIONED = 0x40;

  private static final int EXCUSED = 0x20;

  public Breach(int agent, long window, Limit limit, List<EventRange> events) {
    this(agent, window, limit, events, Hindsight.ANY_VERSION, false);
  }

  /** For a late record that is stamped in that window. */
  public static Breach ofLateRecord(int agent, long window, long seq) {
    List<EventRange> events = List.of(new EventRange(agent, seq, seq));
    return new Breach(agent, window, Limit.CLOCK, events, Hindsight.ANY_VERSION, true);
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
    return new Breach(agent, window, limit, events, mission.changeNumber(), excused);
  }

  /** Whether a change that its replica did not know applies to its window. */
  public boolean isOutdatedIn(Mission mission) {
    return mission.startOf(window) >= mission.history().agreesWithUntilMs(changeNumber);
  }

  public void write(ByteWriter out) {
    out.varint(agent).varint(window);
    int code = limit.ordinal() | (excused ? EXCUSED : 0);
    if (changeNumber == Hindsight.ANY_VERSION) {
      out.u8(code);
    } else {
      out.u8(code | VERSIONED).varint(changeNumber);
    }
    out.list(events, EventRange::write);
  }

  public static Breach read(ByteReader in) {
    int agent = in.index();
    long window = in.varint();
    int code = in.u8();
    int ordinal = code & ~(VERSIONED | EXCUSED);
    if (ordinal >= Limit.values().length) {
      throw new MalformedException("a breach is of the unknown limit " + code);
    }
    int changeNumber = (code & VERSIONED) == 0 ? Hindsight.ANY_VERSION : in.index();
    return new Breach(
        agent,
        window,
        Limit.values()[ordinal],
        in.list(EventRange::read),
        changeNumber,
        (code & EXCUSED) != 0);
  }
}
