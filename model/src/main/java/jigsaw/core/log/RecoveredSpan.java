package jigsaw.core.log;

import java.io.StringWriter;
import java.time.DateTimeException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * What an event of the type {@code recovered} says: that the log before it holds every such action
 * of its agent from {@code fromMs} through {@code untilMs}.
 */
public record RecoveredSpan(long fromMs, long untilMs, Concerns concerns) {
  public static final String TYPE = "recovered";
  private static final JsonFactory JSON = new JsonFactory();

  /** The event that says so, with the stamp and the fix, if any, of another. */
  public Event at(Event other) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      out.writeStartObject()
          .writeNumberProperty("from", fromMs)
          .writeNumberProperty("until", untilMs);
      if (!concerns.isAll()) {
        out.writeArrayPropertyStart("concerns");
        concerns.words().forEach(out::writeString);
        out.writeEndArray();
      }
      out.writeEndObject();
    }
    return new Event(
        0,
        other.timeMs(),
        EventType.OTHER,
        other.latE7(),
        other.lonE7(),
        0,
        TYPE,
        "",
        other.height().addedTo(text.toString()));
  }

  /**
   * Null for any other event, and for one that cannot be read in full: a guess could lift too much.
   * It speaks for no time after its stamp.
   */
  public static @Nullable RecoveredSpan of(EventView event) {
    if (event.type() != EventType.OTHER || !event.label().equals(TYPE)) {
      return null;
    }
    try {
      RecoveredSpan said = parse(event.toEvent().extra());
      return said.fromMs < 0 || said.untilMs < said.fromMs
          ? null
          : new RecoveredSpan(said.fromMs, Math.min(said.untilMs, event.timeMs()), said.concerns);
    } catch (JacksonException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException e) {
      return null;
    }
  }

  /** Whether the event is one with no fix, which says nothing of where its agent is. */
  public static boolean isPlaceless(EventView event) {
    return !event.hasFix() && of(event) != null;
  }

  private static RecoveredSpan parse(String json) {
    long fromMs = -1;
    long untilMs = -1;
    Concerns concerns = Concerns.ALL;
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), json)) {
      in.nextToken();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        JsonToken value = in.nextToken();
        if (name.equals("from")) {
          fromMs = LateRecord.timeOf(in.getValueAsString(""));
        } else if (name.equals("until")) {
          untilMs = LateRecord.timeOf(in.getValueAsString(""));
        } else if (name.equals("concerns") && value != JsonToken.VALUE_NULL) {
          String words =
              value == JsonToken.START_ARRAY ? LateRecord.wordsOf(in) : in.getValueAsString("");
          concerns =
              Concerns.of(Stream.of(words.split(" ", -1)).map(Concerns::storedWord).toList());
        }
        in.skipChildren();
      }
    }
    return new RecoveredSpan(fromMs, untilMs, concerns);
  }
}
