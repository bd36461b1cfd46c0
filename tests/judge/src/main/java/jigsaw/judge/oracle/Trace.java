package jigsaw.judge.oracle;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;

/** What the agents really recorded: the truth that a run is judged against. */
public final class Trace {
  private final Mission mission;
  private @Nullable Mission changing;
  private final List<OracleLog> logs;

  public Trace(Mission mission) {
    this.mission = mission;
    Contents contents = new Contents();
    logs = mission.agents().stream().map(agent -> new OracleLog(contents)).toList();
  }

  /** Gives the event the agent's next number. Each agent may be added to by its own thread. */
  public void add(int agent, Event event) {
    logs.get(agent).add(event);
  }

  public Mission mission() {
    return mission;
  }

  public OracleLog log(int agent) {
    return logs.get(agent);
  }

  /**
   * Whether it is a {@code recovered} with no fix, at a time when the agent's position is known.
   */
  boolean saysNothingOfPosition(int agent, int seq) {
    OracleLog log = log(agent);
    if (seq < 2
        || seq > log.size()
        || log.hasFix(seq)
        || !RecoveredSpan.isPlaceless(log.event(seq))) {
      return false;
    }
    Event before = Lookalike.asBlind(log.event(seq - 1));
    return saysNothingOfPosition(agent, seq - 1)
        || (before.hasFix()
            && before.timeMs() >= mission.startsMs()
            && !Loss.names(before, "position"));
  }

  /** The first event after that one which says where the agent is, or that it does not know. */
  int nextAboutPosition(int agent, int seq) {
    return saysNothingOfPosition(agent, seq + 1) ? nextAboutPosition(agent, seq + 1) : seq + 1;
  }

  public long eventCount() {
    return logs.stream().mapToLong(OracleLog::size).sum();
  }

  /** The last window with markers: the mission's last, or else that of the last event. */
  public long lastWindow() {
    if (mission.endsMs() != Mission.NO_END) {
      return mission.lastWindow();
    }
    long lastMs = mission.startsMs();
    for (OracleLog log : logs) {
      for (int seq = 1; seq <= log.size(); seq++) {
        lastMs = Math.max(lastMs, log.timeMs(seq));
      }
    }
    return mission.windowOf(lastMs);
  }

  /** Takes when its agents joined, and their tags and squads, from a mission that has changed. */
  public Trace withRowsOf(Mission changed) {
    changing = changed;
    return this;
  }

  /** The mission's start, or the later time at which the agent joined. */
  long countsFromMs(int agent) {
    return Math.max(mission.startsMs(), changing == null ? 0 : changing.service(agent).joinsMs());
  }

  AgentSpec rowAt(int agent, long timeMs) {
    return (changing == null ? mission : changing).rosterHistory(agent).at(timeMs);
  }

  List<Long> rowChangesMs(int agent) {
    return changing == null
        ? List.of()
        : changing.service(agent).earlierRows().stream().map(ServicePeriod.Row::untilMs).toList();
  }
}
