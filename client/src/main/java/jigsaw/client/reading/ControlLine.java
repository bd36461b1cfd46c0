package jigsaw.client.reading;

import java.util.Locale;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The lines of a streamed answer that are not records. Each is an object with one field. */
public enum ControlLine {
  /** The stream is alive. In the feed it carries the cursor reached. */
  HEARTBEAT,
  /** The answer is whole. A stream that stops without this line is not. */
  END,
  /** The answer failed. The same object is the body of every error status. */
  ERROR;

  /** The Prefer header of a sender that looks for an error in the answer to its order. */
  public static final String HEARTBEATS_PREFERRED = "heartbeats";

  private final String field = name().toLowerCase(Locale.ROOT);
  private final String prefix = "{\"" + field + "\":";

  public String format(ObjectNode content) {
    return prefix + content + "}";
  }

  public boolean matches(String line) {
    return line.startsWith(prefix);
  }

  public JsonNode content(String line) {
    return Json.MAPPER.readTree(line).path(field);
  }
}
