package jigsaw.robot.importing;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.ConcernsJson;
import org.jspecify.annotations.Nullable;

/**
 * Puts the tracks of several files together. A file's name, a model's name and a MAVLink system id
 * are often the same for a whole fleet, so one name in two files need not be one agent.
 */
public final class TrackFiles {
  /** What one name in several files stands for. */
  public enum SameName {
    JOIN,
    SPLIT
  }

  /** One file's events under one name, in time order. */
  private record Part(Path file, int fileNumber, List<Event> events) {
    long firstMs() {
      return events.getFirst().timeMs();
    }

    long lastMs() {
      return events.getLast().timeMs();
    }

    Set<Event> between(long fromMs, long toMs) {
      return events.stream()
          .filter(event -> fromMs < event.timeMs() && event.timeMs() < toMs)
          .collect(Collectors.toCollection(HashSet::new));
    }
  }

  private final Map<String, List<Part>> byName = new TreeMap<>();

  /** By the number of each MAVLink log, the fields of its doubt. */
  private final Map<Integer, String> logs = new TreeMap<>();

  private int files;

  public void add(Path file, Map<String, List<Event>> tracks) {
    files++;
    tracks.forEach(
        (name, events) -> {
          if (!events.isEmpty()) {
            List<Event> sorted =
                events.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList();
            byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Part(file, files, sorted));
          }
        });
  }

  /** The same for a MAVLink log, which tells of no action but collects of that kind. */
  public void addLog(Path file, Map<String, List<Event>> tracks, String kind) {
    add(file, tracks);
    String fields = Json.MAPPER.createObjectNode().put(ConcernsJson.ALL_BUT, kind).toString();
    logs.put(files, fields);
  }

  private Stream<Event> withUntoldDoubted(Part part) {
    String fields = logs.get(part.fileNumber);
    if (fields == null) {
      return part.events.stream();
    }
    // With no fix, it would put the position in doubt too.
    Event first = part.events.getFirst();
    return Stream.concat(
        Stream.of(
            new Event(
                0,
                first.timeMs(),
                EventType.BLIND,
                first.latE7(),
                first.lonE7(),
                part.lastMs() + 1,
                Concerns.EMIT.label(),
                "",
                first.height().addedTo(fields))),
        part.events.stream());
  }

  /**
   * The agents' tracks.
   *
   * @throws InputException with a question, if the user has not chosen and two files give different
   *     accounts of one name at one time
   */
  public Tracks tracks(@Nullable SameName chosen, Consumer<FileProblem> notes) {
    Tracks tracks = new Tracks();
    byName.forEach(
        (name, parts) -> {
          if (chosen == SameName.SPLIT && parts.size() > 1) {
            for (Part part : parts) {
              String own = unusedName(name, part);
              notes.accept(new FileProblem(part.file.toString(), 0, name + " is named " + own));
              tracks.addAll(Map.of(own, withUntoldDoubted(part).toList()));
            }
            return;
          }
          if (chosen == null) {
            askIfSimultaneous(name, parts);
          }
          tracks.addAll(Map.of(name, parts.stream().flatMap(this::withUntoldDoubted).toList()));
        });
    long shared = byName.values().stream().filter(parts -> parts.size() > 1).count();
    if (chosen == null && shared > 0) {
      notes.accept(
          new FileProblem(
              "import",
              0,
              "names that are in several files, each taken for one agent (see --same-name): "
                  + shared));
    }
    return tracks;
  }

  private String unusedName(String name, Part part) {
    String own = name + "@" + part.fileNumber;
    return byName.containsKey(own) ? unusedName(own, part) : own;
  }

  private static void askIfSimultaneous(String name, List<Part> parts) {
    List<Part> inOrder = parts.stream().sorted(Comparator.comparingLong(Part::firstMs)).toList();
    Part longest = inOrder.getFirst();
    for (Part part : inOrder.subList(1, inOrder.size())) {
      long fromMs = part.firstMs() - 1;
      long toMs = Math.min(part.lastMs(), longest.lastMs()) + 1;
      if (part.firstMs() <= longest.lastMs()
          && !part.between(fromMs, toMs).equals(longest.between(fromMs, toMs))) {
        throw new InputException(
            part.file.toString(),
            0,
            "%s also has '%s' at %s. Is that the same agent? Add --same-name join if so, or else --same-name split"
                .formatted(longest.file, name, Times.format(part.firstMs())));
      }
      longest = part.lastMs() > longest.lastMs() ? part : longest;
    }
  }
}
