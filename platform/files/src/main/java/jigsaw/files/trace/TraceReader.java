package jigsaw.files.trace;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;

/**
 * Streams a trace, plain or gzipped. At the first bad line it reads on to gather further problems,
 * and then throws them together; it returns no line that follows a bad one.
 */
public final class TraceReader implements TraceSource {
  private static final int MAX_PROBLEMS = 20;

  private final String file;
  private final boolean evidence;
  private final EventVetting vetting;
  private final ParsedLines lines;
  private final long[] lastSeq;
  private final List<FileProblem> problems = new ArrayList<>();
  private long lastTimeMs;

  private TraceReader(
      InputStream in, String file, Mission mission, boolean evidence, Consumer<FileProblem> notes) {
    this.file = file;
    this.evidence = evidence;
    Set<String> kinds = Names.kindsOf(mission);
    try {
      lines = new ParsedLines(in, mission, kinds, evidence);
    } catch (IOException e) {
      closeAfterFailure(in, e);
      throw InputException.of(file, e);
    }
    lastSeq = new long[mission.agents().size()];
    // Stored events are not vetted, so their reader need not know the places.
    vetting =
        new EventVetting(
            evidence ? mission.withRules(List.of()) : mission,
            kinds,
            remark -> notes.accept(here(remark)));
  }

  /** A trace in time order. Its events are numbered as they are read. */
  public static TraceReader open(Path trace, Mission mission) {
    return open(trace, mission, note -> {});
  }

  /** The same, telling {@code notes} of lines that are legal but probably not what was meant. */
  public static TraceReader open(Path trace, Mission mission, Consumer<FileProblem> notes) {
    try {
      return open(Files.newInputStream(trace), trace.toString(), mission, notes);
    } catch (IOException e) {
      throw InputException.of(trace.toString(), e);
    }
  }

  public static TraceReader open(
      InputStream in, String name, Mission mission, Consumer<FileProblem> notes) {
    return new TraceReader(in, name, mission, false, notes);
  }

  /** Stored events in any order, each with its {@code seq}. */
  public static TraceReader evidence(InputStream in, String name, Mission mission) {
    return new TraceReader(in, name, mission, true, note -> {});
  }

  @Override
  public @Nullable TraceLine next() {
    try {
      while (problems.size() < MAX_PROBLEMS) {
        ParsedLines.Parsed parsed = lines.next();
        if (parsed == null) {
          break;
        }
        TraceLine line = admitOrComplain(parsed);
        if (problems.isEmpty()) {
          return line;
        }
      }
    } catch (EOFException e) {
      problems.add(here("the compressed file is cut short"));
    } catch (IOException e) {
      problems.add(here(String.valueOf(e.getMessage())));
    }
    if (!problems.isEmpty()) {
      throw new InputException(problems);
    }
    return null;
  }

  @Override
  public void close() {
    try {
      lines.close();
    } catch (IOException e) {
      throw InputException.of(file, e);
    }
  }

  private @Nullable TraceLine admitOrComplain(ParsedLines.Parsed parsed) {
    try {
      long seq = evidence || parsed.agent() == ParsedLines.NONE ? parsed.seq() : nextSeq(parsed);
      TraceLine line = parsed.line();
      if (line == null) {
        throw new IllegalArgumentException(parsed.problem());
      }
      if (!evidence && line instanceof TraceLine.Recorded(int agent, Event event)) {
        vetting.vet(event);
        line = new TraceLine.Recorded(agent, event.stamped(seq, event.timeMs()));
      }
      long beforeMs = lastTimeMs;
      lastTimeMs = line.timeMs();
      if (!evidence && lastTimeMs < beforeMs) {
        throw new IllegalArgumentException(
            "a trace is in time order, but "
                + Times.format(lastTimeMs)
                + " follows "
                + Times.format(beforeMs));
      }
      return line;
    } catch (IllegalArgumentException e) {
      problems.add(here(String.valueOf(e.getMessage())));
    }
    return null;
  }

  private long nextSeq(ParsedLines.Parsed parsed) {
    int agent = parsed.agent();
    long seq = ++lastSeq[agent];
    if (parsed.seq() != ParsedLines.NONE && parsed.seq() != seq) {
      lastSeq[agent] = parsed.seq();
      throw new IllegalArgumentException(
          "'seq' is "
              + lastSeq[agent]
              + ", but this is the agent's event number "
              + seq
              + "; a trace holds all of an agent's events");
    }
    return seq;
  }

  /** A problem at the line that was read last. */
  public FileProblem here(String cause) {
    return new FileProblem(file, lines.number(), cause);
  }

  private static void closeAfterFailure(InputStream in, IOException failure) {
    try {
      in.close();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }
}
