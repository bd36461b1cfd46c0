package jigsaw.agent.mission;

import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.trace.ActionLookalikes;

/** Refuses the events that a robot cannot have meant, by its latest mission. Any thread may ask. */
public final class EventChecks {
  private record Kinds(Mission of, Set<String> names) {}

  private volatile Kinds kinds;

  public EventChecks(Mission first) {
    kinds = new Kinds(first, Names.kindsOf(first));
  }

  /** Throws IllegalArgumentException with the cause. */
  @SuppressWarnings("ReferenceEquality") // After a restore, two missions can have one version.
  public void require(Event event, Mission latest) {
    String defect = event.defect();
    if (defect != null) {
      throw new IllegalArgumentException("the event cannot be recorded: " + defect);
    }
    if (event.type() == EventType.OTHER && event.label().equals(RecoveredSpan.TYPE)) {
      throw new IllegalArgumentException("only the agent writes that event; say Line.recovered");
    }
    Kinds known = kinds;
    if (known.of != latest) {
      known = new Kinds(latest, Names.kindsOf(latest));
      kinds = known;
    }
    if (event.type() != EventType.OTHER || !latest.ownActions().contains(event.label())) {
      ActionLookalikes.refuse(event, known.names);
    }
  }

  /** Degrees in units of 10^-7. Throws IllegalArgumentException if there are no such. */
  public static int e7(double degrees) {
    if (!(Math.abs(degrees) <= 180)) {
      throw new IllegalArgumentException(degrees + " is not a latitude or longitude");
    }
    return (int) Math.round(degrees * 1e7);
  }
}
