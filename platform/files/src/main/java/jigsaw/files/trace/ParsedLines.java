package jigsaw.files.trace;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinTask;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.files.text.LineSplitter;
import jigsaw.files.trace.LineFields.Field;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Gives a trace's lines in order, and parses them ahead on all cores. No line knows of another. */
final class ParsedLines {
  static final int NONE = -1;

  private static final int BLOCKS_AHEAD = 32;

  /**
   * A line, as far as it could be read.
   *
   * @param seq the number that the line itself gives, or {@link #NONE}
   * @param line null if there is a problem
   */
  record Parsed(
      long numberInBlock, int agent, long seq, @Nullable TraceLine line, String problem) {}

  private record Block(List<Parsed> lines, long lineCount) {}

  private final LineSplitter source;
  private final Mission mission;
  private final Roster roster;
  private final Set<String> kinds;
  private final boolean evidence;
  private final Deque<ForkJoinTask<Block>> ahead = new ArrayDeque<>();
  private Block block = new Block(List.of(), 0);
  private int taken;
  private long linesBefore;
  private long number;
  private boolean ended;

  /** It is thrown only after the lines before it. */
  private @Nullable IOException failure;

  /** Lines of {@code evidence} must have a {@code seq}. */
  ParsedLines(InputStream in, Mission mission, Set<String> kinds, boolean evidence)
      throws IOException {
    source = new LineSplitter(in);
    roster = new Roster(mission);
    this.mission = mission;
    this.kinds = kinds;
    this.evidence = evidence;
  }

  /** The next line that is not blank, or null at the end. */
  @Nullable Parsed next() throws IOException {
    while (taken == block.lines.size()) {
      readAhead();
      if (ahead.isEmpty()) {
        number = linesBefore + block.lineCount + 1;
        if (failure != null) {
          throw failure;
        }
        return null;
      }
      linesBefore += block.lineCount;
      block = ahead.remove().join();
      taken = 0;
    }
    Parsed line = block.lines.get(taken++);
    number = linesBefore + line.numberInBlock;
    return line;
  }

  /** Of the line that was given last. */
  long number() {
    return number;
  }

  void close() throws IOException {
    source.close();
  }

  private void readAhead() {
    try {
      while (!ended && ahead.size() < BLOCKS_AHEAD) {
        LineSplitter lines = source.takeBlock();
        ended = lines == null;
        if (lines != null) {
          begin(ForkJoinTask.adapt(() -> parse(lines)));
        }
      }
    } catch (IOException e) {
      failure = e;
      ended = true;
    }
  }

  /** A short input needs no other thread. */
  private void begin(ForkJoinTask<Block> task) {
    if (ahead.isEmpty()) {
      task.quietlyInvoke();
      ahead.add(task);
    } else {
      ahead.add(task.fork());
    }
  }

  private Block parse(LineSplitter lines) throws IOException {
    LineFields fields = new LineFields();
    LineDecoder decoder = new LineDecoder(fields, mission, roster, kinds);
    List<Parsed> parsed = new ArrayList<>();
    while (lines.advance()) {
      parsed.add(parse(lines, fields, decoder));
    }
    return new Block(parsed, lines.number() - 1);
  }

  private Parsed parse(LineSplitter line, LineFields fields, LineDecoder decoder) {
    long at = line.number();
    int agent = NONE;
    long seq = NONE;
    try {
      fields.parse(line.bytes(), line.start(), line.length());
      if (decoder.isLink()) {
        return new Parsed(at, agent, seq, decoder.link(), "");
      }
      agent = decoder.agent();
      if (evidence || fields.has(Field.SEQ)) {
        seq = fields.count(Field.SEQ);
      }
      Event event = decoder.event(evidence ? seq : 0);
      if (!evidence) {
        decoder.refuseMisnamedPosition();
      }
      return new Parsed(at, agent, seq, new TraceLine.Recorded(agent, event), "");
    } catch (IllegalArgumentException e) {
      return new Parsed(at, agent, seq, null, String.valueOf(e.getMessage()));
    } catch (JacksonException e) {
      return new Parsed(at, agent, seq, null, "not valid JSON: " + Json.cause(e));
    }
  }
}
