package jigsaw.core.geo;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Unicode;

/**
 * Finds one rule's places by name or position. An event is in no place that had ended by its time.
 * Callers must not change the arrays it returns.
 */
public final class Places {
  public static final int[] NONE = {};

  private static final int BOXED = 5;

  private final Shape[] shapes;
  private final int[][] alone;
  private final long[] endsMs;
  private final Map<String, int[]> byName = new HashMap<>();
  private final Box bounds;
  private final int side;
  private final double rowsPerUnit;
  private final double columnsPerUnit;

  /** For each square, its places, each followed by its box, so that a miss reads one array. */
  private final int[][] grid;

  public Places(List<PlaceSpec> specs) {
    shapes = specs.stream().map(spec -> new Shape(spec.shape())).toArray(Shape[]::new);
    bounds = Arrays.stream(shapes).map(Shape::box).reduce(Box::union).orElse(Box.EVERYWHERE);
    side = Math.clamp((long) (4 * Math.sqrt(shapes.length)), 1, 512);
    rowsPerUnit = side / (bounds.north() - bounds.south() + 1);
    columnsPerUnit = side / (bounds.east() - bounds.west() + 1);
    grid = new int[side * side][];
    Arrays.fill(grid, NONE);
    alone = new int[shapes.length][];
    endsMs = specs.stream().mapToLong(spec -> spec.span().toMs()).toArray();
    for (int place = 0; place < shapes.length; place++) {
      alone[place] = new int[] {place};
      String name = specs.get(place).name();
      byName.put(Unicode.composed(name), with(named(name), place));
      Box box = shapes[place].box();
      for (int row = row(box.south()); row <= row(box.north()); row++) {
        for (int column = column(box.west()); column <= column(box.east()); column++) {
          grid[row * side + column] = withBoxed(grid[row * side + column], place, box);
        }
      }
    }
  }

  public int count() {
    return shapes.length;
  }

  public Shape shape(int place) {
    return shapes[place];
  }

  /** The places that have ever had this name, oldest first. */
  public int[] named(String name) {
    int[] asWritten = byName.get(name);
    return asWritten != null ? asWritten : byName.getOrDefault(Unicode.composed(name), NONE);
  }

  /** The places that hold the event's position, ascending; none if it had no fix. */
  public int[] holding(Event event) {
    if (!event.hasFix()) {
      return NONE;
    }
    if (Math.abs(event.lonE7()) == Geo.FULL_TURN / 2) {
      return near(event, 0);
    }
    int[] found = NONE;
    int lat = event.latE7();
    int lon = event.lonE7();
    int[] square = grid[row(lat) * side + column(lon)];
    for (int at = 0; at < square.length; at += BOXED) {
      if (lat >= square[at + 1]
          && lat <= square[at + 2]
          && lon >= square[at + 3]
          && lon <= square[at + 4]
          && shapes[square[at]].contains(lat, lon)
          && event.timeMs() < endsMs[square[at]]) {
        found = with(found, square[at]);
      }
    }
    return found;
  }

  /** The places within range of the event's position, ascending; none if it had no fix. */
  public int[] near(Event event, double rangeM) {
    if (!event.hasFix()) {
      return NONE;
    }
    return within(event, rangeM, true);
  }

  /** Those of them that do not hold it. */
  public int[] beside(Event event, double rangeM) {
    return event.hasFix() ? within(event, rangeM, false) : NONE;
  }

  private int[] within(Event event, double rangeM, boolean orInside) {
    int[] found = NONE;
    for (int place : touching(Box.around(event.latE7(), event.lonE7(), rangeM), event.timeMs())) {
      if ((orInside || !shapes[place].contains(event.latE7(), event.lonE7()))
          && shapes[place].distanceM(event.latE7(), event.lonE7()) <= rangeM) {
        found = with(found, place);
      }
    }
    return found;
  }

  /** The places whose bounds meet the box and that have not ended by that time, ascending. */
  public int[] touching(Box box, long timeMs) {
    boolean wraps = Math.max(-box.west(), box.east()) >= Geo.FULL_TURN / 2;
    int lastRow = row(box.north());
    int lastColumn = wraps ? side - 1 : column(box.east());
    int[] found = NONE;
    for (int row = row(box.south()); row <= lastRow; row++) {
      for (int column = wraps ? 0 : column(box.west()); column <= lastColumn; column++) {
        int[] square = grid[row * side + column];
        for (int at = 0; at < square.length; at += BOXED) {
          int place = square[at];
          if (box.north() >= square[at + 1]
              && box.south() <= square[at + 2]
              && (wraps || (box.east() >= square[at + 3] && box.west() <= square[at + 4]))
              && timeMs < endsMs[place]
              && Arrays.binarySearch(found, place) < 0
              && (!wraps || box.intersects(shapes[place].box()))) {
            found = with(found, place);
            Arrays.sort(found);
          }
        }
      }
    }
    return found;
  }

  private static int[] withBoxed(int[] square, int place, Box box) {
    int at = square.length;
    int[] longer = Arrays.copyOf(square, at + BOXED);
    longer[at] = place;
    longer[at + 1] = (int) Math.floor(box.south());
    longer[at + 2] = (int) Math.ceil(box.north());
    longer[at + 3] = (int) Math.floor(box.west());
    longer[at + 4] = (int) Math.ceil(box.east());
    return longer;
  }

  private int[] with(int[] places, int place) {
    if (places.length == 0) {
      return alone[place];
    }
    int[] longer = Arrays.copyOf(places, places.length + 1);
    longer[places.length] = place;
    return longer;
  }

  private int row(double lat) {
    return Math.clamp((long) ((lat - bounds.south()) * rowsPerUnit), 0, side - 1);
  }

  private int column(double lon) {
    return Math.clamp((long) ((lon - bounds.west()) * columnsPerUnit), 0, side - 1);
  }
}
