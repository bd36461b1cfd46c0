package jigsaw.files.trace;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JsonNode;

/** Writes trace lines. Closing it closes the stream. A failed write throws a JacksonException. */
public final class TraceWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final List<String> TYPE_NAMES =
      Stream.of(EventType.values()).map(Json::word).toList();

  private final JsonGenerator out;
  private final Mission mission;
  private final Map<Integer, SerializedString> agentNames = new HashMap<>();

  public TraceWriter(OutputStream stream, Mission mission) {
    out = Json.MAPPER.writer().withRootValueSeparator("").createGenerator(stream);
    this.mission = mission;
  }

  /** Writes to a file, gzipped if its name ends in {@code .gz}. */
  public static TraceWriter create(Path file, Mission mission) {
    try {
      OutputStream stream = Files.newOutputStream(file);
      return new TraceWriter(
          new BufferedOutputStream(
              file.toString().endsWith(".gz") ? new FastGzip(stream) : stream, BUFFER_BYTES),
          mission);
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }

  public void write(TraceLine line) {
    switch (line) {
      case TraceLine.Recorded(int agent, Event event) -> writeEvent(agent, event, false);
      case TraceLine.LinkChange link -> writeLink(link);
    }
  }

  /** Writes an event with its {@code seq}. */
  public void writeEvidence(int agent, Event event) {
    writeEvent(agent, event, true);
  }

  private SerializedString nameOf(int agent) {
    return agentNames.computeIfAbsent(
        agent, _ -> new SerializedString(mission.agents().get(agent).name()));
  }

  public void flush() {
    out.flush();
  }

  @Override
  public void close() {
    out.close();
  }

  private void writeEvent(int agent, Event event, boolean withSeq) {
    out.writeStartObject().writeName("agent").writeString(nameOf(agent));
    if (withSeq) {
      out.writeNumberProperty("seq", event.seq());
    }
    EventType type = event.type();
    out.writeNumberProperty("t", event.timeMs());
    out.writeStringProperty(
        "type", type == EventType.OTHER ? event.label() : TYPE_NAMES.get(type.ordinal()));
    if (event.hasFix()) {
      out.writeName("lat").writeNumber(Degrees.format(event.latE7()));
      out.writeName("lon").writeNumber(Degrees.format(event.lonE7()));
    }
    switch (type) {
      case COLLECT -> out.writeStringProperty("kind", event.label());
      case EMIT -> out.writeNumberProperty("amount", event.value());
      case BLIND ->
          ConcernsJson.write(Concerns.of(event), out.writeNumberProperty("until", event.value()));
      case OFF -> {
        if (event.value() != Event.NO_UNTIL) {
          out.writeNumberProperty("until", event.value());
        }
      }
      case POSITION, OTHER -> {}
    }
    if (!event.site().isEmpty()) {
      out.writeStringProperty("site", event.site());
    }
    if (!event.extra().isEmpty()) {
      writeExtra(event);
    }
    out.writeEndObject().writeRaw('\n');
  }

  /** An agent chooses its extra text, so it must not be able to break the line or forge a field. */
  private void writeExtra(Event event) {
    JsonNode extra;
    try {
      extra = LineFields.EXACT.readTree(event.extra());
    } catch (JacksonException | NumberFormatException e) {
      extra = Json.MAPPER.missingNode();
    }
    List<String> own = new ArrayList<>(List.of("agent", "seq", "t", "type", "lat", "lon"));
    own.addAll(
        switch (event.type()) {
          case COLLECT -> List.of("kind", "site");
          case EMIT -> List.of("amount");
          case BLIND -> List.of("until", "concerns");
          case OFF -> List.of("until");
          case POSITION, OTHER -> List.<String>of();
        });
    if (extra.isObject() && own.stream().noneMatch(extra::has)) {
      extra.forEachEntry((name, value) -> out.writeName(name).writeTree(value));
    } else {
      out.writeStringProperty("extra", event.extra());
    }
  }

  private void writeLink(TraceLine.LinkChange link) {
    out.writeStartObject().writeNumberProperty("t", link.timeMs());
    out.writeStringProperty("link", Json.word(link.effect())).writeArrayPropertyStart("agents");
    link.agents().forEach(agent -> out.writeString(nameOf(agent)));
    out.writeEndArray();
    writeUnlessZero("delay_ms", link.delayMs());
    writeUnlessZero("jitter_ms", link.jitterMs());
    writeUnlessZero("kbit_s", link.kbitS());
    if (link.loss() != 0) {
      out.writeNumberProperty("loss", link.loss());
    }
    out.writeEndObject().writeRaw('\n');
  }

  private void writeUnlessZero(String name, int value) {
    if (value != 0) {
      out.writeNumberProperty(name, value);
    }
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
