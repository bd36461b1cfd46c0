package jigsaw.swarm.play;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.Urgency;
import jigsaw.files.trace.TraceLine;
import jigsaw.summary.AgentMonitor;

/**
 * Tells ahead how urgent an agent can find each of its events, unless a hint hurries it. It gives
 * the events to a second monitor of that agent, which hears nothing from the cluster.
 */
final class Foresight {
  private final IntFunction<AgentMonitor> newMonitor;
  private final Map<Integer, AgentMonitor> monitors = new HashMap<>();

  Foresight(IntFunction<AgentMonitor> newMonitor) {
    this.newMonitor = newMonitor;
  }

  /** Takes a trace's next lines. It goes through one agent after another, which is far quicker. */
  Urgency[] of(List<TraceLine> lines) {
    Urgency[] foreseen = new Urgency[lines.size()];
    Arrays.fill(foreseen, Urgency.NOW);
    long[] byAgent = new long[lines.size()];
    int count = 0;
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i) instanceof TraceLine.Recorded line) {
        byAgent[count++] = (long) line.agent() << Integer.SIZE | i;
      }
    }
    Arrays.sort(byAgent, 0, count);
    for (int next = 0; next < count; ) {
      int agent = (int) (byAgent[next] >> Integer.SIZE);
      AgentMonitor monitor = monitors.computeIfAbsent(agent, newMonitor::apply);
      for (; next < count && byAgent[next] >> Integer.SIZE == agent; next++) {
        int i = (int) byAgent[next];
        foreseen[i] = of(((TraceLine.Recorded) lines.get(i)).event(), monitor);
      }
    }
    return foreseen;
  }

  /** An agent syncs an off at once, and may record more for a blind than the blind itself. */
  private static Urgency of(Event event, AgentMonitor monitor) {
    Urgency judged = monitor.observe(event);
    return event.type() == EventType.OFF || event.type() == EventType.BLIND ? Urgency.NOW : judged;
  }
}
