package jigsaw.files.trace;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.files.text.CsvTable;
import org.jspecify.annotations.Nullable;

/**
 * Tells where a logger may have lost power. A number that is cut short is still a number, so a last
 * cell is compared with the one in its agent's row before. Every row becomes that next, torn or
 * not, so a mistake costs no second row.
 */
final class TornRows {
  /** A leg is beyond reach if it is faster than this, plus some times the leg before. */
  private static final double SLOWEST_JUMP_MPS = 30;

  private static final double SPEED_UP = 3;

  private record Before(CsvTable.Row row, Event event, double speedMps) {}

  private final NavigableMap<String, Before> ofAgent = new TreeMap<>();
  private CsvTable.@Nullable Row latest;

  /** By a row's number of cells, the length of the longest cell that ends such a row. */
  private final Map<Integer, Integer> longestEnd = new HashMap<>();

  TornRows(CsvTable table) {
    for (CsvTable.Row row : table.rows()) {
      int cells = row.cells().size();
      longestEnd.merge(cells, row.cell(cells - 1).length(), Math::max);
    }
  }

  /** Whether any row ends after as many cells, in one as long as that of the row before this. */
  boolean mayEndThere(String agent, CsvTable.Row row) {
    CsvTable.Row before = rowBefore(agent);
    int cells = row.cells().size();
    return before == null || longestEnd.getOrDefault(cells, 0) >= before.cell(cells - 1).length();
  }

  /** Whether the row lacks its line break, or cells that the row before it had. */
  boolean isUnfinished(CsvTable.Row row, boolean ended) {
    return !ended || (latest != null && row.cells().size() < latest.cells().size());
  }

  /** Whether it stops short of that agent's row before, or else of the table's. */
  boolean isShorter(String agent, CsvTable.Row row, boolean ended) {
    CsvTable.Row before = rowBefore(agent);
    int last = row.cells().size() - 1;
    // Some writers leave out the empty cells at a row's end.
    return before != null
        && (row.cell(last).length() < before.cell(last).length()
            || (!ended && row.cells().size() < before.cells().size()));
  }

  boolean isKnown(String agent) {
    return ofAgent.containsKey(agent);
  }

  boolean beginsAnotherName(String agent) {
    String next = ofAgent.higherKey(agent);
    return next != null && next.startsWith(agent);
  }

  boolean isBeyondReach(String agent, Event event) {
    Before own = ofAgent.get(agent);
    return own != null && speedMps(own.event, event) > SLOWEST_JUMP_MPS + SPEED_UP * own.speedMps;
  }

  void remember(String agent, CsvTable.Row row, Event event) {
    latest = row;
    ofAgent.compute(
        agent, (_, own) -> new Before(row, event, own == null ? 0 : speedMps(own.event, event)));
  }

  private CsvTable.@Nullable Row rowBefore(String agent) {
    Before own = ofAgent.get(agent);
    return own == null ? latest : own.row;
  }

  private static double speedMps(Event from, Event to) {
    if (!from.hasFix() || !to.hasFix()) {
      return 0;
    }
    double metres = Geo.distanceM(from.latE7(), from.lonE7(), to.latE7(), to.lonE7());
    Height was = from.height();
    Height is = to.height();
    for (double climbM : new double[] {is.aglM() - was.aglM(), is.amslM() - was.amslM()}) {
      metres = Double.isNaN(climbM) ? metres : Math.max(metres, Math.abs(climbM));
    }
    // Times may be rounded to seconds.
    return 1000 * metres / Math.max(1000, Math.abs(to.timeMs() - from.timeMs()));
  }
}
