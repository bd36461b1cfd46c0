package jigsaw.robot.importing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.places.PlaceChoices;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceWriter;
import org.jspecify.annotations.Nullable;

/**
 * A mission with one occupancy rule around recorded tracks.
 *
 * @param zones a file of places, or null for a grid over the tracks
 * @param answers keys for the rule, which answer the questions that its places raise
 * @param endless whether the mission goes on after the last event
 */
public record StartingMission(
    @Nullable Path zones,
    Map<String, String> answers,
    int atMost,
    boolean endless,
    Tolerance tolerance,
    long maxSpeedMps) {
  /** About three times the speed of sound, which stands for a speed that is not known. */
  public static final long UNBOUNDED_MPS = 1000;

  public static final String MISSION = "mission.yaml";
  public static final String TRACE = "trace.jsonl";
  private static final long WINDOW_MS = 10_000;

  /** Writes the mission file, the roster, the places and the trace, or nothing. */
  public void write(
      Tracks tracks, Path folder, Consumer<FileProblem> notes, Consumer<TraceLine> progress)
      throws IOException {
    try (NewFiles files = new NewFiles(folder)) {
      Path missionFile = files.add(MISSION);
      StartingRoster roster = StartingRoster.of(tracks, maxSpeedMps, notes);
      Files.writeString(
          missionFile, yaml(tracks, writePlaces(tracks, files), roster.positionErrorM()));
      Files.writeString(files.add("roster.csv"), roster.csv());
      Mission mission = read(missionFile, notes);
      try (TraceWriter trace = TraceWriter.create(files.add(TRACE), mission)) {
        tracks.inTimeOrder(new Roster(mission), progress.andThen(trace::write));
      }
      files.keep();
    }
  }

  /** The user has no rule yet to which to add a key. */
  private static Mission read(Path missionFile, Consumer<FileProblem> notes) {
    try {
      return MissionFiles.read(missionFile, notes);
    } catch (InputException e) {
      if (PlaceChoices.KEYS.stream().noneMatch(key -> e.toString().contains("'" + key + ": "))) {
        throw e;
      }
      FileProblem how = new FileProblem("import", 0, "give each such key as --rule-key KEY=VALUE");
      throw new InputException(Stream.concat(e.problems().stream(), Stream.of(how)).toList());
    }
  }

  private String writePlaces(Tracks tracks, NewFiles files) throws IOException {
    if (zones != null) {
      String name =
          "zones"
              + Stream.of(".zip", ".gz")
                  .filter(zones.toString()::endsWith)
                  .findFirst()
                  .orElse(".json");
      try {
        Files.write(files.add(name), Files.readAllBytes(zones));
      } catch (IOException e) {
        throw InputException.of(zones.toString(), e);
      }
      return name;
    }
    List<Event> fixes = tracks.events().filter(Event::hasFix).toList();
    if (fixes.isEmpty()) {
      throw new InputException(
          "import", 0, "no event has a fix, so there is nowhere to lay cells; add --zones FILE");
    }
    Files.writeString(files.add("cells.geojson"), Grid.geoJson(fixes));
    return "cells.geojson";
  }

  private String toleranceYaml() {
    return tolerance.isNone()
        ? "none  # Each agent stays at a fix until its next, so a place crossed between two is missed."
        : "{clock: %s, fix: %sm, silence: %s}  # Guessed from the tracks."
            .formatted(
                Durations.format(tolerance.clockMs()),
                Math.round(tolerance.fixM()),
                Durations.format(tolerance.silenceMs()));
  }

  private String yaml(Tracks tracks, String places, long positionErrorM) {
    String ends = "ends: " + Times.format((tracks.lastMs() / WINDOW_MS + 1) * WINDOW_MS) + "\n";
    return """
        name: imported
        starts: %s
        %swindow: %ss
        position_error: %sm
        tolerance: %s
        roster: roster.csv
        rules:
          - name: %s
            type: occupancy
            places: %s
            at_most: %s
        %s"""
        .formatted(
            Times.format(tracks.firstMs() / WINDOW_MS * WINDOW_MS),
            endless ? "" : ends,
            WINDOW_MS / 1000,
            positionErrorM,
            toleranceYaml(),
            zones == null ? "crowding" : "zones",
            places,
            atMost,
            answers.entrySet().stream()
                .map(key -> "    %s: %s\n".formatted(key.getKey(), valueOf(key)))
                .collect(Collectors.joining()));
  }

  /** Of the answers, only {@code ignore} is a list. It may be given with or without brackets. */
  private static String valueOf(Map.Entry<String, String> answer) {
    return Json.MAPPER.writeValueAsString(
        answer.getKey().equals("ignore")
            ? List.of(answer.getValue().replaceAll("^\\[|]$", "").split(" *, *", -1))
            : answer.getValue());
  }
}
