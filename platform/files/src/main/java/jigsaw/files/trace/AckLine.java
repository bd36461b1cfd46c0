package jigsaw.files.trace;

import java.nio.file.Path;
import java.util.List;
import jigsaw.files.text.JsonLines;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * A range of an agent's events that the cluster acknowledged.
 *
 * @param atMs the real time at which the agent heard so
 */
public record AckLine(String agent, long first, long last, long atMs) {
  /** The line, without its line break. */
  public String toJson() {
    // Without a tree, of which a fleet would build thousands a second.
    StringBuilder out = new StringBuilder(96);
    JsonStringEncoder.getInstance().quoteAsString(agent, out.append("{\"agent\":\""));
    out.append("\",\"first\":").append(first).append(",\"last\":").append(last);
    return out.append(",\"at\":").append(atMs).append('}').toString();
  }

  /**
   * Reads one line.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static AckLine parse(String line) {
    return JsonLines.parse(
        line,
        json ->
            new AckLine(
                json.required("agent").asString(),
                json.required("first").asLong(),
                json.required("last").asLong(),
                json.required("at").asLong()));
  }

  public static List<AckLine> readAll(Path file) {
    return JsonLines.read(file, AckLine::parse);
  }
}
