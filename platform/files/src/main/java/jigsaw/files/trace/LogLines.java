package jigsaw.files.trace;

import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/** Events and markers as JSON lines that keep the exact bytes which the agent hashed and signed. */
public final class LogLines {
  private LogLines() {}

  public static String of(EventBatch batch) {
    return line(batch.agent(), "events", batch::write);
  }

  public static String of(Marker marker) {
    return line(marker.agent(), "marker", marker::write);
  }

  /** Says that the log goes on after expired events, from this marker. */
  public static String of(LogBase base) {
    LogBase stated =
        new LogBase(
            base.marker(), base.throughMs(), base.carriedEvents(), new RangeSet(), new RangeSet());
    return line(base.agent(), "base", stated::write);
  }

  /** Gives the line to one of the consumers. */
  public static void read(
      String line,
      int agentCount,
      Consumer<EventBatch> events,
      Consumer<Marker> markers,
      Consumer<LogBase> bases) {
    JsonNode json = Json.MAPPER.readTree(line);
    int agent = json.path("agent").asInt(-1);
    if (agent < 0 || agent >= agentCount) {
      throw new MalformedException("it names no agent of the mission");
    }
    if (json.has("events")) {
      events.accept(EventBatch.read(agent, new ByteReader(json.required("events").binaryValue())));
    } else if (json.has("base")) {
      bases.accept(LogBase.read(new ByteReader(json.required("base").binaryValue())));
    } else {
      markers.accept(Marker.read(agent, new ByteReader(json.required("marker").binaryValue())));
    }
  }

  private static String line(int agent, String field, Consumer<ByteWriter> content) {
    ByteWriter bytes = new ByteWriter();
    content.accept(bytes);
    return Json.MAPPER
        .createObjectNode()
        .put("agent", agent)
        .put(field, bytes.toBytes())
        .toString();
  }
}
