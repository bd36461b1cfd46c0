package jigsaw.robot.importing;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.Degrees;

/** A roster whose limits are what the tracks show, for its user to replace with the true ones. */
final class StartingRoster {
  private static final int SQUAD_SIZE = 50;
  private static final int SENSOR_RANGE_M = 100;
  private static final double SPEED_HEADROOM = 1.5;

  /** Over less time than this, a fix's noise looks like speed. */
  private static final long MIN_LEG_MS = 1000;

  private StartingRoster() {}

  static String csv(Tracks tracks) {
    StringBuilder text =
        new StringBuilder("agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n");
    int row = 0;
    for (Map.Entry<String, List<Event>> track : tracks.byAgent().entrySet()) {
      List<Event> fixes = track.getValue().stream().filter(Event::hasFix).toList();
      String kinds =
          track.getValue().stream()
              .filter(event -> event.type() == EventType.COLLECT)
              .map(Event::label)
              .distinct()
              .collect(Collectors.joining(" "));
      List<String> cells =
          List.of(
              quoted(track.getKey()),
              "squad-" + (1 + row++ / SQUAD_SIZE),
              "all",
              fixes.isEmpty() ? "" : Degrees.format(fixes.getFirst().latE7()),
              fixes.isEmpty() ? "" : Degrees.format(fixes.getFirst().lonE7()),
              Long.toString(1 + (long) (SPEED_HEADROOM * topSpeedMps(fixes))),
              quoted(kinds),
              Integer.toString(kinds.isEmpty() ? 0 : SENSOR_RANGE_M));
      text.append(String.join(",", cells)).append('\n');
    }
    return text.toString();
  }

  private static double topSpeedMps(List<Event> fixes) {
    double top = 0;
    int start = 0;
    for (int i = 1; i < fixes.size(); i++) {
      Event from = fixes.get(start);
      Event to = fixes.get(i);
      long legMs = to.timeMs() - from.timeMs();
      if (legMs >= MIN_LEG_MS) {
        top =
            Math.max(
                top,
                Geo.distanceM(from.latE7(), from.lonE7(), to.latE7(), to.lonE7()) * 1000 / legMs);
        start = i;
      }
    }
    return top;
  }

  private static String quoted(String cell) {
    return cell.contains(",") || cell.contains("\"")
        ? '"' + cell.replace("\"", "\"\"") + '"'
        : cell;
  }
}
