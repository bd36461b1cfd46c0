package jigsaw.swarm.play;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.files.trace.AckLine;

/**
 * A worker's lines to the swarm, each a kind, a space and a text. A thread of its own writes them.
 */
final class WorkerOutput {
  private static final int MAX_LINES = 200_000;

  /** Waking the writer for each acknowledgement would cost more than the agents' own work. */
  private static final long GATHER_MS = 25;

  /** What a line says. */
  enum Kind {
    READY,
    ACK,
    PROGRESS,
    WARNING,
    /** An action that an agent has left out. */
    REFUSAL,
    PROBLEM,
    UNREACHABLE,
    TALLY,
    DONE;

    private static final Map<String, Kind> BY_NAME =
        Stream.of(values()).collect(Collectors.toMap(Kind::name, kind -> kind));

    /** Empty for a line that the JVM itself wrote. */
    static Optional<Kind> of(String line) {
      return Optional.ofNullable(BY_NAME.get(line.substring(0, Math.max(0, line.indexOf(' ')))));
    }
  }

  private record Line(Kind kind, Supplier<String> text) {}

  private final BlockingQueue<Line> lines = new LinkedBlockingQueue<>(MAX_LINES);
  private final Thread writer;

  WorkerOutput(OutputStream out) {
    Writer text = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8));
    writer = Thread.ofPlatform().name("output").daemon().start(() -> write(text));
  }

  void send(Kind kind, String text) {
    put(new Line(kind, () -> text.replaceAll("[\r\n]", " ")));
  }

  void acknowledged(String agent, long first, long last) {
    put(new Line(Kind.ACK, new AckLine(agent, first, last, SharedClock.nowMs())::toJson));
  }

  /** Says that the worker is done, and returns when all is written. */
  void finish() throws InterruptedException {
    send(Kind.DONE, "");
    writer.join();
  }

  private void put(Line line) {
    try {
      lines.put(line);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(Writer out) {
    try {
      while (true) {
        Line line = lines.take();
        out.append(line.kind.name()).append(' ').append(line.text.get()).append('\n');
        if (line.kind == Kind.DONE) {
          out.flush();
          return;
        }
        if (lines.isEmpty()) {
          out.flush();
          Thread.sleep(GATHER_MS);
        }
      }
    } catch (IOException | InterruptedException e) {
      // Nobody listens any more.
      Runtime.getRuntime().halt(1);
    }
  }
}
