package jigsaw.files.trace;

import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.Names;
import tools.jackson.databind.JsonNode;

/**
 * Reads single events that name no agent, by the same rules as a trace's. It is slow to make and
 * quick to use, from one thread. Its methods throw IllegalArgumentException with the cause.
 */
public final class EventReader {
  private final LineFields fields = new LineFields();
  private final Set<String> kinds;
  private final Set<String> ownActions;
  private final LineDecoder decoder;
  private final EventVetting vetting;

  public EventReader(Mission mission) {
    kinds = Names.kindsOf(mission);
    ownActions = mission.ownActions();
    decoder = new LineDecoder(fields, mission, new Roster(mission), kinds);
    vetting = new EventVetting(mission, kinds, remark -> {});
  }

  /** The line must be valid JSON. */
  public Event event(byte[] line) {
    fields.parse(line, 0, line.length);
    Event event = decoder.event(0);
    decoder.refuseMisnamedPosition();
    vetting.vet(event);
    return event;
  }

  public Concerns concerns(JsonNode field) {
    return ConcernsJson.read(field, kinds, ownActions);
  }
}
