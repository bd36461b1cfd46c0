package jigsaw.swarm.bench;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.files.Durations;

/**
 * A fault that befalls one node and is undone later.
 *
 * @param node its index
 * @param afterMs from the start of the live part
 */
public record NodeFault(Kind kind, int node, long afterMs, long lastsMs) {
  private static final Pattern FORM =
      Pattern.compile("(kill|pause|empty|old):n([1-9]\\d{0,3})@(\\w+)(?:\\+(\\w+))?");
  private static final long USUAL_LENGTH_MS = 10_000;

  /** What happens to the node. */
  public enum Kind {
    /** Killed, and started again at the end. */
    KILL,
    /** Frozen, and woken at the end. */
    PAUSE,
    /** Killed, and started at the end with an empty disk. */
    EMPTY,
    /** Restarted while its disk is copied; at the end, restarted from that copy. */
    OLD
  }

  /**
   * Reads a fault such as {@code kill:n1@60s+10s}.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static NodeFault parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not like kill:n1@60s+10s; the kinds are kill, pause, empty and old");
    }
    return new NodeFault(
        Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
        Integer.parseInt(parts.group(2)) - 1,
        Durations.parse(parts.group(3)),
        parts.group(4) == null ? USUAL_LENGTH_MS : Durations.parse(parts.group(4)));
  }

  String label() {
    return kind.name().toLowerCase(Locale.ROOT) + " n" + (node + 1);
  }
}
