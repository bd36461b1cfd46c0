package jigsaw.files.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import jigsaw.files.text.LineSplitter;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

/** Lines share a parser, but each must be read as if it stood alone. */
class LineParserTest {
  @Test
  void aBadLineNeitherTakesFromTheNextNorLeavesItAnything() throws IOException {
    assertThat(
            seqOf(
                "{\"seq\":1}",
                "{\"seq\":",
                "2}",
                "{\"seq\":3}{\"seq\":4}",
                "{\"seq\":5}",
                "{\"seq\":6} 7",
                "{\"seq\":8}"))
        .containsExactly("1", "bad", "bad", "bad", "5", "bad", "8");
  }

  @Test
  void marksAndSpacesAndLongLinesAreRead() throws IOException {
    String longLine = "{\"x\":\"" + "é".repeat(20_000) + "\",\"seq\":5}";
    assertThat(
            seqOf(
                "{\"seq\":1}\r",
                "\uFEFF{\"seq\":2}",
                " {\"seq\":3} \t\r",
                "{\"seq\":4}",
                longLine,
                "{\"seq\":6}"))
        .containsExactly("1", "2", "3", "4", "5", "6");
  }

  private static List<String> seqOf(String... lines) throws IOException {
    byte[] file = String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
    LineSplitter splitter = new LineSplitter(new ByteArrayInputStream(file));
    LineFields fields = new LineFields(splitter);
    List<String> found = new ArrayList<>();
    while (splitter.advance()) {
      try {
        fields.parse();
        found.add(fields.name(LineFields.Field.SEQ));
      } catch (IllegalArgumentException | JacksonException e) {
        found.add("bad");
      }
    }
    return found;
  }
}
