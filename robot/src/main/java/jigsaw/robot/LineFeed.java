package jigsaw.robot;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Function;
import jigsaw.agent.Line;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.Receipt;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.ConcernsJson;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Records trace lines, whose agent and time may be left out, and answers each with one line. */
public final class LineFeed {
  private static final int MAX_LINE_BYTES = 64 << 10;
  private static final String DEFAULT_FEED = "main";

  private final Mission mission;
  private final String name;
  private final Function<Line, Receipt> agent;

  public LineFeed(Mission whole, AgentSpec spec, Function<Line, Receipt> agent) {
    // With a roster of one, the trace reader refuses any other agent's line.
    this.mission =
        new Mission(
            whole.name(),
            whole.version(),
            0,
            Mission.NO_END,
            whole.windowMs(),
            whole.positionErrorM(),
            List.of(spec),
            whole.areas(),
            whole.rules());
    this.name = spec.name();
    this.agent = agent;
  }

  /** Serves one stream to its end. Several threads may each serve one. */
  public void serve(InputStream requests, OutputStream replies) throws IOException {
    InputStream in = new BufferedInputStream(requests);
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int next;
    do {
      next = in.read();
      if (next == '\n' || next < 0) {
        if (!line.toString(StandardCharsets.UTF_8).isBlank()) {
          replies.write((answer(line.toByteArray()) + "\n").getBytes(StandardCharsets.UTF_8));
          replies.flush();
        }
        line.reset();
      } else if (line.size() <= MAX_LINE_BYTES) {
        line.write(next);
      }
    } while (next >= 0);
  }

  /** A stream has ended, and others may follow. */
  void hungUp() {
    try {
      var _ = agent.apply(Line.of(Line.Kind.END, 0).onArrival());
    } catch (NotRecordedException _) {
      // The agent has stopped, and its next start records the gap.
    }
  }

  private ObjectNode answer(byte[] text) {
    ObjectNode reply = Json.MAPPER.createObjectNode().put("recorded", true);
    try {
      Receipt receipt = agent.apply(line(parse(text), reply));
      if (receipt.refusal() != null) {
        return reply.put("recorded", false).put("error", receipt.refusal());
      }
      if (receipt.repeat()) {
        return reply.put("repeat", true);
      }
      return receipt.seq() == 0 ? reply : reply.put("seq", receipt.seq());
    } catch (NotRecordedException e) {
      return reply.put("recorded", false).put("error", e.getMessage());
    } catch (InputException e) {
      return refuse(reply, e.problems().getFirst().cause());
    } catch (JacksonException e) {
      return refuse(reply, "not valid JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      return refuse(reply, String.valueOf(e.getMessage()));
    }
  }

  private Line line(ObjectNode fields, ObjectNode reply) {
    boolean ownTime = fields.hasNonNull("t");
    JsonNode number = fields.remove("feed_seq");
    JsonNode feed = number == null ? null : fields.remove("feed");
    String type = fields.path("type").asString("");
    Line.Kind kind =
        type.equals("alive")
            ? Line.Kind.ALIVE
            : number != null && type.equals("end") ? Line.Kind.END : Line.Kind.EVENT;
    Line line;
    if (kind == Line.Kind.EVENT) {
      line = Line.of(event(fields, reply));
    } else {
      line = Line.of(kind, ownTime ? timeMs(fields.get("t")) : 0);
      if (fields.has("concerns")) {
        line = line.concerning(ConcernsJson.read(fields.get("concerns"), Names.kindsOf(mission)));
      }
    }
    if (number != null) {
      line = line.numbered(feedName(feed), count(number, "'feed_seq' must be a whole number"));
    }
    return ownTime ? line : line.onArrival();
  }

  private static String feedName(@Nullable JsonNode feed) {
    if (feed != null && (!feed.isString() || feed.asString().isEmpty())) {
      throw new IllegalArgumentException("'feed' must be a name");
    }
    return feed == null ? DEFAULT_FEED : feed.asString();
  }

  private static long timeMs(JsonNode time) {
    return time.isString()
        ? Times.parse(time.asString())
        : count(time, "'t' must be RFC 3339 or an integer of epoch milliseconds");
  }

  private static long count(JsonNode value, String complaint) {
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new IllegalArgumentException(complaint);
    }
    return value.asLong();
  }

  private static ObjectNode parse(byte[] line) {
    if (line.length > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    if (Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(line)
        instanceof ObjectNode fields) {
      return fields;
    }
    throw new IllegalArgumentException("expected one JSON object on each line");
  }

  private Event event(ObjectNode fields, ObjectNode reply) {
    if (!fields.has("agent")) {
      fields.put("agent", name);
    }
    if (!fields.hasNonNull("t")) {
      fields.put("t", InstantSource.system().millis());
    }
    InputStream line = new ByteArrayInputStream(Json.MAPPER.writeValueAsBytes(fields));
    try (TraceReader reader =
        TraceReader.open(line, name, mission, note -> reply.put("note", note.cause()))) {
      if (reader.next() instanceof TraceLine.Recorded recorded) {
        return recorded.event();
      }
    }
    throw new IllegalArgumentException("expected an event");
  }

  /** The line may have told of an action, so no later marker may say that the log is whole. */
  private ObjectNode refuse(ObjectNode reply, String cause) {
    reply.put("recorded", false).put("error", cause);
    try {
      long seq = agent.apply(Line.of(Line.Kind.LOST, 0).onArrival()).seq();
      return seq == 0 ? reply : reply.put("blind", seq);
    } catch (NotRecordedException _) {
      // The library records its own refusals as blind.
      return reply;
    }
  }
}
