package jigsaw.files.trace;

import java.io.InputStream;
import jigsaw.files.text.Json;
import jigsaw.files.text.LineSplitter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * Lends one JSON parser to line after line, since making one costs as much as parsing a line. The
 * parser sees the end of its input at each line's end, so no value can span two.
 */
final class LineParser {
  private final LineSplitter line;
  private final InputStream rest = new RestOfLine();

  /** One that has read its last line to the very end. */
  private @Nullable JsonParser idle;

  private int position;
  private int end;
  private long givenBytes;

  LineParser(LineSplitter line) {
    this.line = line;
  }

  /** A parser that stands before the splitter's current line. */
  JsonParser begin() {
    position = line.start();
    end = position + line.length();
    if (line.bytes()[end - 1] == '\r') {
      end--;
    }
    JsonParser parser = idle;
    idle = null;
    // Only a new parser passes over a byte order mark, which joined files have within.
    if (parser == null || line.bytes()[position] != '{') {
      givenBytes = 0;
      parser = Json.MAPPER.createParser(rest);
    }
    return parser;
  }

  /** Takes the parser back after one value, and says whether the line held no other. */
  boolean finish(JsonParser parser) {
    if (position == end && parser.currentLocation().getByteOffset() == givenBytes) {
      idle = parser;
      return true;
    }
    return parser.nextToken() == null;
  }

  private final class RestOfLine extends InputStream {
    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] to, int offset, int most) {
      if (position == end) {
        return -1;
      }
      int count = Math.min(most, end - position);
      System.arraycopy(line.bytes(), position, to, offset, count);
      position += count;
      givenBytes += count;
      return count;
    }
  }
}
