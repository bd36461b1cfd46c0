package jigsaw.robot;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.agent.Line;
import jigsaw.agent.Receipt;

/** Notices a source that goes on by a new connection, as a program does that has died meanwhile. */
final class Returns {
  /** The agent takes far fewer, and doubts the lines of the rest. */
  private static final int MOST_SOURCES = 1024;

  private final Map<String, Object> connections = new ConcurrentHashMap<>();

  /** Takes each line. Returns whether its source was last heard on another connection. */
  boolean isReturn(Line line, Object connection) {
    Object last =
        connections.size() < MOST_SOURCES
            ? connections.put(line.source(), connection)
            : connections.replace(line.source(), connection);
    return last != null && !last.equals(connection);
  }

  /** A source that is told to try again later has a reason to hang up. */
  void answered(Line line, Receipt receipt, Object connection) {
    if (receipt.mayRetry() || (line.kind() == Line.Kind.END && receipt.refusal() == null)) {
      connections.remove(line.source(), connection);
    }
  }
}
