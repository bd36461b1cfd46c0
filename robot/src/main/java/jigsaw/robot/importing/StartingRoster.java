package jigsaw.robot.importing;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.Times;

/** A roster whose limits are what the tracks show, for its user to replace with the true ones. */
final class StartingRoster {
  private static final int SQUAD_SIZE = 50;
  private static final int SENSOR_RANGE_M = 100;
  private static final double SPEED_HEADROOM = 1.5;

  private StartingRoster() {}

  static String csv(Tracks tracks, Consumer<FileProblem> notes) {
    StringBuilder text =
        new StringBuilder("agent,squad,region,lat,lon,max_speed,kinds,sensor_range");
    text.append(tracks.areFromMavlink() ? ",max_emit\n" : "\n");
    if (tracks.areFromMavlink()) {
      notes.accept(
          new FileProblem(
              "import",
              0,
              "MAVLink tells of no emission, so each max_emit is 0. Before you add a budget, change it for a vehicle that has an emitter"));
    }
    double[] sustainedMps =
        tracks.byAgent().values().stream()
            .map(track -> track.stream().filter(Event::hasFix).toList())
            .mapToDouble(TopSpeed::sustainedMps)
            .sorted()
            .toArray();
    int row = 0;
    for (Map.Entry<String, List<Event>> track : tracks.byAgent().entrySet()) {
      List<Event> fixes = track.getValue().stream().filter(Event::hasFix).toList();
      TopSpeed top = TopSpeed.of(fixes, sustainedMps[(sustainedMps.length - 1) / 2]);
      noteJumps(track.getKey(), top.jumps(), notes);
      String kinds =
          track.getValue().stream()
              .filter(event -> event.type() == EventType.COLLECT || event.type() == EventType.BLIND)
              .flatMap(event -> Concerns.of(event).kinds().stream())
              .distinct()
              .collect(Collectors.joining(" "));
      List<String> cells =
          List.of(
              quoted(track.getKey()),
              "squad-" + (1 + row++ / SQUAD_SIZE),
              "all",
              fixes.isEmpty() ? "" : Degrees.format(fixes.getFirst().latE7()),
              fixes.isEmpty() ? "" : Degrees.format(fixes.getFirst().lonE7()),
              Long.toString(1 + (long) (SPEED_HEADROOM * top.mps())),
              quoted(kinds),
              Integer.toString(kinds.isEmpty() ? 0 : SENSOR_RANGE_M));
      text.append(String.join(",", cells)).append(tracks.areFromMavlink() ? ",0\n" : "\n");
    }
    return text.toString();
  }

  private static void noteJumps(
      String agent, List<TopSpeed.Leg> jumps, Consumer<FileProblem> notes) {
    if (!jumps.isEmpty()) {
      TopSpeed.Leg first = jumps.getFirst();
      notes.accept(
          new FileProblem(
              "import",
              0,
              "agent '%s' jumps %d m in %s at %s (jumps in all: %d). Its max_speed leaves that out, so check will show a breach of limits"
                  .formatted(
                      agent,
                      Math.round(first.metres()),
                      Durations.format(first.to().timeMs() - first.from().timeMs()),
                      Times.format(first.to().timeMs()),
                      jumps.size())));
    }
  }

  private static String quoted(String cell) {
    return cell.contains(",") || cell.contains("\"")
        ? '"' + cell.replace("\"", "\"\"") + '"'
        : cell;
  }
}
