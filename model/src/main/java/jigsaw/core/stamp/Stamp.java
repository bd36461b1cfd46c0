package jigsaw.core.stamp;

import java.util.List;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Near;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The steps from an event to a Violation. Each is stamped where it happens, so that a benchmark can
 * cut a wait into phases. Unless a {@link Sink} is set, a stamp only reads one field.
 *
 * <p>Agents and places are given by the hash codes of their names, since each region numbers them
 * in its own way. {@code benchmarks/phases} reads these constants by their order.
 */
public enum Stamp {
  /** The agent has taken an event that may be a piece of a Violation. */
  RECORDED,
  /** The agent has synced events or markers, and hands them to a link. */
  SENT,
  /** A replica has read them from the link. */
  READ,
  /** The replica that folds them knows that they are on two disks. */
  DURABLE,
  /** A fact leaves its squad. */
  REPORTED,
  /** The shard's leader has read the fact. */
  AT_LEADER,
  /** The leader asks the squads for the events behind a total. */
  ASKED,
  /** The leader has read a squad's answer. */
  ANSWERED,
  /** The leader has a Violation's record. */
  DECIDED,
  /** Follows {@link #DECIDED} on its thread, for each range of events that the record names. */
  NAMED,
  /** The decision is ready for Raft. It holds what its thread has decided since the last one. */
  PROPOSED,
  /** A member has learned that the decision is committed. */
  COMMITTED;

  /** What the subject of a stamp is. */
  public enum Of {
    EVENTS,
    URGENT_EVENTS,
    MARKER,
    PLACE,
    DECISION
  }

  /** Adds the time and the thread to each stamp, and keeps it. Any thread may call it. */
  public interface Sink {
    void add(Stamp stamp, Of of, int name, long first, long last);
  }

  private static volatile @Nullable Sink sink;

  public static void sendTo(Sink chosen) {
    sink = chosen;
  }

  /** Stamps an agent's events, by their first and last numbers. */
  public void events(Mission mission, int agent, long first, long last, boolean urgent) {
    if (sink != null) {
      add(urgent ? Of.URGENT_EVENTS : Of.EVENTS, nameOf(mission, agent), first, last);
    }
  }

  public void marker(Mission mission, int agent, long window) {
    if (sink != null) {
      add(Of.MARKER, nameOf(mission, agent), mission.startOf(window), mission.endOf(window));
    }
  }

  public void markers(Mission mission, List<Marker> markers) {
    if (sink != null) {
      markers.forEach(marker -> marker(mission, marker.agent(), marker.window()));
    }
  }

  public void facts(Mission mission, List<? extends Fact> facts) {
    if (sink != null) {
      for (Fact fact : facts) {
        if (!(fact instanceof Near)) {
          add(
              Of.PLACE,
              nameOf(mission, fact.rule(), fact.place()),
              fact.fromMs(),
              fact.throughMs());
        }
      }
    }
  }

  public void window(Mission mission, int rule, int place, long window) {
    if (sink != null) {
      add(Of.PLACE, nameOf(mission, rule, place), mission.startOf(window), mission.endOf(window));
    }
  }

  /** Stamps the Violations among these records, and the events that they name. */
  public void violations(Mission mission, List<Verdict> records) {
    if (sink == null) {
      return;
    }
    for (Verdict record : records) {
      if (record.answer() == Answer.VIOLATION) {
        int place = nameOf(mission, record.rule(), record.place());
        add(Of.PLACE, place, record.fromMs(), record.toMs());
        for (EventRange range : record.events()) {
          NAMED.events(mission, range.agent(), range.first(), range.last(), false);
        }
      }
    }
  }

  public void decision(long draft, long serial) {
    add(Of.DECISION, 0, draft, serial);
  }

  private void add(Of of, int name, long first, long last) {
    Sink present = sink;
    if (present != null) {
      present.add(this, of, name, first, last);
    }
  }

  // A stamp must never fail the work that it times, so what the mission lacks has no name.
  private static int nameOf(Mission mission, int agent) {
    return has(mission.agents(), agent) ? mission.agents().get(agent).name().hashCode() : 0;
  }

  private static int nameOf(Mission mission, int rule, int place) {
    if (!has(mission.rules(), rule)) {
      return 0;
    }
    RuleSpec spec = mission.rules().get(rule);
    return has(spec.places(), place)
        ? 31 * spec.name().hashCode() + spec.places().get(place).name().hashCode()
        : 0;
  }

  private static boolean has(List<?> list, int index) {
    return index >= 0 && index < list.size();
  }
}
