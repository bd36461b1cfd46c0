package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.trace.TraceWriter;
import org.junit.jupiter.api.Test;

class BlindAndOffLinesTest {
  private static final AgentSpec AGENT =
      new AgentSpec("a", "s", "r", null, 20, List.of("imagery"), 100, 0, AgentSpec.NO_AREA, "");
  private static final Mission MISSION =
      new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, List.of(AGENT), List.of(), List.of());

  @Test
  void anOffNeedsNoUntil() {
    assertReadAndWritten(
        "{\"agent\":\"a\",\"t\":5,\"type\":\"off\"}\n", Event.off(5, 0, 0, Event.NO_UNTIL));
  }

  @Test
  void aBlindSaysWhatItConcerns() {
    assertReadAndWritten(
        """
        {"agent":"a","t":5,"type":"blind","until":9,"concerns":["collect:imagery","emit"]}
        """,
        Event.blind(5, 0, 0, 9, Concerns.EMIT.and(Concerns.collect("imagery"))));
  }

  @Test
  void concernsThatAreNotUnderstoodAreRefused() {
    for (String concerns : List.of("[]", "[\"camera\"]", "\"emit\"", "[\"collect:imagry\"]")) {
      String line = "{\"agent\":\"a\",\"t\":5,\"type\":\"blind\",\"until\":9,\"concerns\":";
      assertThatThrownBy(() -> read(line + concerns + "}"))
          .hasMessageMatching("(?s).*('concerns' must list|unknown kind 'imagry').*");
    }
  }

  private static void assertReadAndWritten(String text, Event event) {
    TraceLine line = read(text);
    assertThat(line).isEqualTo(new TraceLine.Recorded(0, event.stamped(1, event.timeMs())));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (TraceWriter writer = new TraceWriter(out, MISSION)) {
      writer.write(line);
    }
    assertThat(out.toString(StandardCharsets.UTF_8)).isEqualTo(text);
  }

  private static TraceLine read(String text) {
    try (TraceReader reader =
        TraceReader.open(
            new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
            "t",
            MISSION,
            _ -> {})) {
      return Objects.requireNonNull(reader.next());
    }
  }
}
