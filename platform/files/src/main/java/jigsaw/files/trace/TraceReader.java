package jigsaw.files.trace;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.mission.Names;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Streams a trace, plain or gzipped. At the first bad line it reads on to gather further problems,
 * and then throws them together; it returns no line that follows a bad one.
 */
public final class TraceReader implements TraceSource {
  private static final int MAX_PROBLEMS = 20;
  private static final int MAX_REMARKS = 100;
  private static final int MAX_VETTED = 1000;
  private static final List<String> ACTION_TYPES = List.of("collect", "emit", "blind", "off");

  private final String file;
  private final Mission mission;
  private final boolean evidence;
  private final Consumer<FileProblem> notes;
  private final ParsedLines lines;
  private final Set<String> kinds;
  private final Set<String> ownActions;
  private final Set<String> sites = new HashSet<>();
  private final Map<String, String> siteOfBareName = new HashMap<>();
  private final Set<String> remarked = new HashSet<>();
  private final Set<List<Object>> vetted = new HashSet<>();
  private final long[] lastSeq;
  private final List<FileProblem> problems = new ArrayList<>();
  private long lastTimeMs;

  private TraceReader(
      InputStream in, String file, Mission mission, boolean evidence, Consumer<FileProblem> notes) {
    this.file = file;
    this.mission = mission;
    this.evidence = evidence;
    this.notes = notes;
    kinds = Names.kindsOf(mission);
    try {
      lines = new ParsedLines(in, mission, kinds, evidence);
    } catch (IOException e) {
      closeAfterFailure(in, e);
      throw InputException.of(file, e);
    }
    lastSeq = new long[mission.agents().size()];
    ownActions = mission.ownActions();
    for (RuleSpec rule : evidence ? List.<RuleSpec>of() : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        sites.add(Unicode.composed(place.name()));
        siteOfBareName.put(Spelling.bare(place.name()), place.name());
      }
    }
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
        vet(event);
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

  private void vet(Event event) {
    boolean acts = event.type() == EventType.COLLECT || event.type() == EventType.EMIT;
    boolean in1970 = event.timeMs() < 1L << 32;
    // Presence and doubt carry over the start. An action would count for nothing.
    if (event.timeMs() < mission.startsMs() && (acts || in1970)) {
      boolean seconds = in1970 && event.timeMs() * 1000 >= mission.startsMs();
      throw new IllegalArgumentException(
          "the event's time, "
              + Times.format(event.timeMs())
              + ", is before the mission starts at "
              + Times.format(mission.startsMs())
              + (seconds ? "; is it in seconds, not milliseconds?" : ""));
    }
    String label = event.label();
    if (event.timeMs() >= mission.endOf(mission.lastWindow())) {
      remark("events from here on are after the mission's end, and have no verdicts");
    } else if (event.type() == EventType.COLLECT
        && !kinds.contains(Spelling.spelling(kinds, label))) {
      throw new IllegalArgumentException(Spelling.unknown("kind", label, kinds));
    } else if (event.type() == EventType.OTHER) {
      vetOtherType(event);
    } else if (!event.extra().isEmpty()) {
      ActionLookalikes.refuse(event, kinds);
    }
    if (!event.site().isEmpty() && !sites.contains(Unicode.composed(event.site()))) {
      vetUnknownSite(event.site());
    }
  }

  private void vetUnknownSite(String site) {
    String meant = siteOfBareName.get(Spelling.bare(site));
    if (meant != null) {
      throw new IllegalArgumentException(
          "no rule knows the site '%s'; did you mean '%s'?".formatted(site, meant));
    }
    remark("no rule knows the site '" + site + "', so this counts for every site in range");
  }

  private void vetOtherType(Event event) {
    String type = event.label();
    JsonNode rest = ActionLookalikes.fieldsOf(event);
    // Comparing spellings is slow, and a trace has few types.
    List<Object> form = List.of(type, ActionLookalikes.telltales(rest));
    if (vetted.contains(form) || ownActions.contains(type)) {
      return;
    }
    ActionLookalikes.refuse(event, kinds);
    if (vetted.size() < MAX_VETTED) {
      vetted.add(form);
    }
    String meant = rest.has("amount") ? "emit" : Spelling.suggestion(type, ACTION_TYPES);
    if (meant != null) {
      remark("the type '" + type + "' counts only as a position; did you mean '" + meant + "'?");
    }
  }

  private void remark(String remark) {
    if (remarked.size() < MAX_REMARKS && remarked.add(remark)) {
      notes.accept(here(remark));
    }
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
