package jigsaw.files.trace;

import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.Names;
import jigsaw.files.trace.LineFields.Field;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * Reads single events that name no agent, by the same rules as a trace's. It is slow to make and
 * quick to use, from one thread. Its methods throw IllegalArgumentException with the cause.
 */
public final class SingleEventReader {
  /** An event, with the name and the number that its source gives it. */
  public record Numbered(String source, long number, Event event) {}

  private final LineFields fields = new LineFields();
  private final Set<String> kinds;
  private final Set<String> ownActions;
  private final LineDecoder decoder;
  private final EventVetting vetting;

  public SingleEventReader(Mission mission) {
    kinds = Names.kindsOf(mission);
    ownActions = mission.ownActions();
    decoder = new LineDecoder(fields, mission, new Roster(mission), kinds);
    vetting = new EventVetting(mission, kinds, remark -> {});
  }

  /** The line must be valid JSON. */
  public Event event(byte[] line) {
    fields.parse(line, 0, line.length);
    return decode();
  }

  /**
   * Reads a line that names and numbers its source in one pass. It may throw JacksonException too.
   *
   * @return null for any other line, and for one whose type is among those
   */
  public @Nullable Numbered numberedEvent(byte[] bytes, int start, int length, Set<String> types) {
    fields.parse(bytes, start, length);
    boolean plain =
        fields.is(Field.SOURCE, JsonToken.VALUE_STRING)
            && fields.is(Field.SOURCE_SEQ, JsonToken.VALUE_NUMBER_INT)
            && !fields.has(Field.AGENT)
            && !types.contains(fields.name(Field.TYPE));
    return plain
        ? new Numbered(fields.name(Field.SOURCE), fields.count(Field.SOURCE_SEQ), decode())
        : null;
  }

  private Event decode() {
    Event event = decoder.event(0);
    decoder.refuseMisnamedPosition();
    vetting.vet(event);
    return event;
  }

  public Concerns concerns(JsonNode field) {
    return ConcernsJson.read(field, kinds, ownActions);
  }
}
