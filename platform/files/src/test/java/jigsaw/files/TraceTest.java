package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.LineSplitter;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.trace.TraceSource;
import jigsaw.files.trace.TraceWriter;
import org.junit.jupiter.api.Test;

class TraceTest {
  private static final Mission MISSION = Samples.mission();
  private static final String TRACE =
      """
      {"agent":"d-17","t":1050,"type":"position","lat":53.9921,"lon":-0.0000005}
      {"agent":"d-17","t":1100,"type":"collect","lat":53.9921,"lon":-1.5418,"kind":"imagery","site":"mill"}
      {"agent":"18","t":1150,"type":"emit","amount":12,"kind":"burst","gain":[0.1234567890123456789,{"a":"é"}]}
      {"t":2000,"link":"up","agents":["d-17","18"],"delay_ms":40,"loss":0.01}
      {"agent":"18","t":2000,"type":"blind","until":9000}
      {"agent":"d-17","t":2001,"type":"wave","link":"strong"}
      """;

  private final List<FileProblem> notes = new ArrayList<>();

  @Test
  void readsAndWritesEveryKindOfLine() {
    List<TraceLine> lines = read(bytes(TRACE));
    assertThat(lines.get(0))
        .isEqualTo(
            new TraceLine.Recorded(0, Event.position(1050, 539_921_000, -5).stamped(1, 1050)));
    assertThat(lines.get(3))
        .isEqualTo(
            new TraceLine.LinkChange(2000, TraceLine.Effect.UP, List.of(0, 1), 40, 0, 0, 0.01));
    assertThat(lines.get(4))
        .isEqualTo(new TraceLine.Recorded(1, Event.blind(2000, 0, 0, 9000).stamped(2, 2000)));
    assertThat(written(out -> lines.forEach(out::write))).isEqualTo(TRACE);
  }

  @Test
  void readsTheSameHoweverItWasSaved() throws IOException {
    String saved =
        "\uFEFF"
            + TRACE
                .replace("\n", "\r\n \r\n")
                .replace("\"18\"", "18")
                .replace(":12,", ":12.0,")
                .replace("1050", "\"1970-01-01T01:00:01.05+01:00\"")
                .strip();
    assertThat(read(bytes(saved))).isEqualTo(read(bytes(TRACE))).isEqualTo(read(gzip(saved)));
  }

  @Test
  void aLongTraceKeepsItsOrderAndItsLinesNumbers() {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 100_000; i++) {
      text.append("{\"agent\":\"18\",\"t\":")
          .append(2000 + i)
          .append(",\"type\":\"position\"}\r\n\n");
    }

    assertThat(read(bytes(text.toString())))
        .hasSize(100_000)
        .allMatch(line -> ((TraceLine.Recorded) line).event().seq() == line.timeMs() - 1999);
    assertThatThrownBy(() -> read(bytes(text + "{"))).hasMessageContaining("trace:200001");
    assertThatThrownBy(() -> read(bytes(text + "x".repeat(5 << 20))))
        .hasMessageContainingAll("trace:200001", "longer than 4 MiB");
  }

  @Test
  void givesSeveralErrorsAtOnce() {
    String bad =
        """
        {"agent":"d-17","t":5000,"type":"position"}
        {"agent":"d17","t":5000,"type":"position"}
        {"agent":"d-17","t":4000,"type":"position"}

        {"agent":"d-17","t":5000,"type":"emit","amount":-1}
        {"agent":"d-17","t":5000,"type":"collect","kind":"imagry"}
        {"agent":"d-17","t":5000,"type":"position","latitude":1,"longitude":2}
        {"agent":"d-17","t":5000,"type":"position","lat":1}
        {"agent":"d-17","t":5000,
        {"t":5000,"link":"jamm","agents":[]}
        {"agent":"d-17","t":5,"type":"position"}
        {"agent":"d-17","t":5000,"type":"emit","amont":1}
        {"agent":"d-17","t":5000,"type":"note","text":"%s"}
        {"agent":"18","t":5000,"type":"position","seq":4}
        {"agent":"d-17","t":5000,"type":"collect","kind":"sonar"}
        """
            .replace("%s", "x".repeat(Event.MAX_TEXT_CHARS));
    assertThatThrownBy(() -> read(bytes(bad)))
        .hasMessageContainingAll(
            "trace:2: agent 'd17' is not on the roster; did you mean 'd-17'?",
            "trace:3: a trace is in time order",
            "trace:5: 'amount' must be a non-negative integer",
            "trace:6: unknown kind 'imagry'; did you mean 'imagery'?",
            "trace:15: unknown kind 'sonar'; expected one of: ",
            "trace:7: the event has 'latitude'",
            "trace:8: 'lon' is missing",
            "trace:9: not valid JSON",
            "trace:10: unknown link state 'jamm'; did you mean 'jam'?",
            "trace:11: the event's time, 1970-01-01T00:00:00.005Z, is before the mission starts",
            "trace:12: 'amount' is missing; is 'amont' meant for it?",
            "trace:13: the event cannot be recorded: its text fields exceed",
            "trace:14: 'seq' is 4");
  }

  @Test
  void pointsOutATypeThatLooksLikeAnAction() {
    read(bytes(TRACE.replace("\"emit\"", "\"refuel\"")));
    assertThat(notes)
        .containsExactly(
            new FileProblem(
                "trace", 3, "the type 'refuel' counts only as a position; did you mean 'emit'?"));
  }

  @Test
  void refusesACutOrEndlessFile() throws IOException {
    byte[] whole = gzip(TRACE);
    assertThatThrownBy(() -> read(Arrays.copyOf(whole, whole.length - 20)))
        .hasMessageContaining("cut short");
    assertThatThrownBy(() -> read(bytes("x".repeat(LineSplitter.MAX_LINE_BYTES + 1))))
        .hasMessage("trace:1: the line is longer than 4 MiB");
  }

  @Test
  void evidenceKeepsItsNumbersAndCannotForgeFields() {
    Event forged = new Event(7, 5, EventType.EMIT, 1, 1, 3, "", "", "{\"agent\":\"18\"}");
    Event garbled = new Event(2, 1, EventType.POSITION, 1, 1, 0, "", "", "}\n{");
    String text =
        written(out -> List.of(forged, garbled).forEach(event -> out.writeEvidence(0, event)));
    assertThat(
            all(TraceReader.evidence(new ByteArrayInputStream(bytes(text)), "evidence", MISSION)))
        .map(line -> (TraceLine.Recorded) line)
        .map(line -> line.agent() + " #" + line.event().seq())
        .containsExactly("0 #7", "0 #2");
  }

  private List<TraceLine> read(byte[] bytes) {
    return all(TraceReader.open(new ByteArrayInputStream(bytes), "trace", MISSION, notes::add));
  }

  private static List<TraceLine> all(TraceSource trace) {
    List<TraceLine> lines = new ArrayList<>();
    for (TraceLine line = trace.next(); line != null; line = trace.next()) {
      lines.add(line);
    }
    return lines;
  }

  private static String written(Consumer<TraceWriter> write) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TraceWriter out = new TraceWriter(bytes, MISSION)) {
      write.accept(out);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(bytes(text));
    }
    return bytes.toByteArray();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
