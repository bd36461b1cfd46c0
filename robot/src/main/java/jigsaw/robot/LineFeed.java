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
import java.util.function.ToLongFunction;
import jigsaw.agent.NotRecordedException;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.InputException;
import jigsaw.files.Json;
import jigsaw.files.TraceLine;
import jigsaw.files.TraceReader;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.node.ObjectNode;

/** Records trace lines, whose agent and time may be left out, and answers each with one line. */
public final class LineFeed {
  private static final int MAX_LINE_BYTES = 64 << 10;

  private final Mission mission;
  private final String name;
  private final ToLongFunction<Event> recorder;
  private final Runnable alive;

  public LineFeed(Mission whole, AgentSpec agent, ToLongFunction<Event> recorder, Runnable alive) {
    // With a roster of one, the trace reader refuses any other agent's line.
    this.mission =
        new Mission(
            whole.name(),
            whole.version(),
            0,
            Mission.NO_END,
            whole.windowMs(),
            whole.positionErrorM(),
            List.of(agent),
            whole.areas(),
            whole.rules());
    this.name = agent.name();
    this.recorder = recorder;
    this.alive = alive;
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

  private ObjectNode answer(byte[] line) {
    ObjectNode reply = Json.MAPPER.createObjectNode().put("recorded", true);
    try {
      ObjectNode fields = parse(line);
      if (fields.path("type").asString("").equals("alive")) {
        alive.run();
        return reply;
      }
      return reply.put("seq", recorder.applyAsLong(event(fields, reply)));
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
    if (!fields.has("t")) {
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
      return reply.put(
          "blind", recorder.applyAsLong(Event.blind(0, 0, 0, InstantSource.system().millis())));
    } catch (NotRecordedException _) {
      // The library records its own refusals as blind.
      return reply;
    }
  }
}
