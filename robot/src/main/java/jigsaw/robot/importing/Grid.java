package jigsaw.robot.importing;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.files.text.Degrees;

/** Cells that cover the tracks, so that an import without zones still has places to judge. */
final class Grid {
  private static final int CELLS_A_SIDE = 4;
  private static final long MARGIN_E7 = 1000;

  private Grid() {}

  static String geoJson(List<Event> fixes) {
    List<String> lats = edges(fixes.stream().mapToInt(Event::latE7).summaryStatistics(), 90);
    List<String> lons = edges(fixes.stream().mapToInt(Event::lonE7).summaryStatistics(), 180);
    List<String> features = new ArrayList<>();
    for (int row = 0; row < CELLS_A_SIDE; row++) {
      for (int column = 0; column < CELLS_A_SIDE; column++) {
        features.add(
            """
            {"type":"Feature","id":"cell-%1$s-%2$s","properties":{},"geometry":{"type":"Polygon",\
            "coordinates":[[[%3$s,%5$s],[%4$s,%5$s],[%4$s,%6$s],[%3$s,%6$s],[%3$s,%5$s]]]}}\
            """
                .formatted(
                    row + 1,
                    column + 1,
                    lons.get(column),
                    lons.get(column + 1),
                    lats.get(row),
                    lats.get(row + 1)));
      }
    }
    return "{\"type\":\"FeatureCollection\",\"features\":[\n"
        + String.join(",\n", features)
        + "\n]}\n";
  }

  private static List<String> edges(IntSummaryStatistics seenE7, long maxDegrees) {
    long low = Math.max(seenE7.getMin() - MARGIN_E7, -maxDegrees * Degrees.SCALE);
    long high = Math.min(seenE7.getMax() + MARGIN_E7, maxDegrees * Degrees.SCALE);
    return IntStream.rangeClosed(0, CELLS_A_SIDE)
        .mapToObj(i -> Degrees.format(low + (high - low) * i / CELLS_A_SIDE))
        .toList();
  }
}
