package jigsaw.agent.repair;

import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** What the agent writes about events that it could not record at their own time. */
public final class StandIns {

  private StandIns() {}

  public static boolean isAction(Event event) {
    // A rule that names its type may be on its way, or be added later and look back.
    return event.mayBeAction();
  }

  /** It keeps what the event said in its field {@code undated}, where that proves nothing. */
  public static Event of(Event event, long fromMs, long untilMs) {
    boolean blind = event.type() == EventType.BLIND;
    Concerns concerns =
        switch (event.type()) {
          case COLLECT -> Concerns.collect(event.label());
          case EMIT -> Concerns.EMIT;
          default -> Concerns.of(event);
        };
    String label = concerns.label();
    return new Event(
        0,
        fromMs,
        EventType.BLIND,
        0,
        0,
        Math.max(Math.max(fromMs, untilMs), blind ? event.value() : 0),
        label,
        "",
        blind ? event.extra() : quote(event, Event.MAX_TEXT_CHARS - label.length()));
  }

  private static String quote(Event event, int mostChars) {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    ObjectNode said = fields.putObject("undated");
    said.put(
        "type",
        event.type() == EventType.OTHER ? event.label() : Spelling.plain(event.type().name()));
    if (event.hasFix()) {
      said.put("lat", event.latE7() / 1e7).put("lon", event.lonE7() / 1e7);
    }
    if (event.type() == EventType.COLLECT) {
      said.put("kind", event.label()).put("site", event.site());
    } else if (event.type() == EventType.EMIT) {
      said.put("amount", event.value());
    }
    String brief = fields.toString();
    if (!event.extra().isEmpty()) {
      said.putRawValue("fields", new RawValue(event.extra()));
    }
    String whole = fields.toString();
    return whole.length() <= mostChars ? whole : brief.length() <= mostChars ? brief : "";
  }
}
