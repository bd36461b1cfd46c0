package jigsaw.robot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import jigsaw.agent.Line;
import jigsaw.agent.NumbersId;
import jigsaw.agent.SourceClaims;
import org.jspecify.annotations.Nullable;

/**
 * What each source has said of itself on one connection, or on standard input: whose numbers it
 * has, and whether it is in the middle of an action. Only the stream's own thread may call it.
 */
final class StreamSources {
  /** The agent takes far fewer, and doubts the lines of the rest. */
  private static final int MOST_SOURCES = 1024;

  private final Map<String, Speaker> speakers = new HashMap<>();

  /** One source on this stream. */
  static final class Speaker {
    private final String name;
    private @Nullable NumbersId id;
    private long actingMs = SourceClaims.NOT_ACTING;

    /** The reply to the open action's own record, if that came on this stream. */
    private @Nullable CompletableFuture<?> permission;

    private Speaker(String name) {
      this.name = name;
    }

    void identify(NumbersId stated) {
      id = stated;
    }

    /** A client with no id is too old to say when it acts, or to recover soundly. */
    boolean isBelieved() {
      return id == null || id.isStated();
    }

    /** Takes what its next line says in {@code acting}. Returns whether that is another action. */
    boolean act(long sinceMs) {
      boolean changes = sinceMs != actingMs;
      actingMs = sinceMs;
      permission = changes ? null : permission;
      return changes;
    }

    /** It does the open action only after that reply. */
    void awaits(CompletableFuture<?> reply) {
      permission = reply;
    }

    /** The same line, with what its source has said of itself. */
    Line stamp(Line line) {
      return (id == null ? line : line.countedBy(id)).acting(actingMs);
    }

    /** Says that any action of an earlier run was over by that time of the steady clock. */
    Line interruption(long steadyMs) {
      return Line.of(Line.Kind.HANG_UP, 0).numbered(name, 0).writtenBetween(steadyMs, steadyMs);
    }

    /** An action whose record had not been answered when its source hung up was never begun. */
    private Line hangUp(long steadyMs) {
      Line end =
          permission == null || permission.isDone()
              ? interruption(steadyMs)
              : Line.of(Line.Kind.HANG_UP, actingMs).numbered(name, 0);
      return end.acting(actingMs);
    }
  }

  /** On a socket, one that gives no id gets a new one for each connection. */
  Speaker speaker(String name, boolean onSocket) {
    Speaker speaker = speakers.get(name);
    if (speaker == null) {
      speaker = new Speaker(name);
      if (onSocket) {
        speaker.identify(new NumbersId(ThreadLocalRandom.current().nextLong(), NumbersId.UNSTATED));
      }
      if (speakers.size() < MOST_SOURCES) {
        speakers.put(name, speaker);
      }
    }
    return speaker;
  }

  /** The lines that tell the agent of each open action that the stream has ended at that time. */
  List<Line> hangUps(long steadyMs) {
    return speakers.values().stream()
        .filter(speaker -> speaker.actingMs != SourceClaims.NOT_ACTING)
        .map(speaker -> speaker.hangUp(steadyMs))
        .toList();
  }
}
