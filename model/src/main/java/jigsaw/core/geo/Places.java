package jigsaw.core.geo;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * Finds one rule's places by name or position. An event is in no place that had ended by its time.
 * Callers must not change the arrays it returns.
 */
public final class Places {
  public static final int[] NONE = {};

  private static final int BOXED = 5;
  private static final int SUMMARY = 7;

  /** The grid is made coarser until it has at most so many entries for each shape and place. */
  private static final int ENTRIES_FOR_A_SHAPE = 64;

  private static final int ENTRIES_FOR_A_PLACE = 4;

  private final Shape[] shapes;
  private final int shapeCount;
  private final int[][] alone;
  private final long[] endsMs;

  /** The times at which places end, ascending, between the least time and the greatest. */
  private final long[] changesMs;

  /** By place: its box, one of its points, and 1 if it fills its box. Most look-ups end here. */
  private final double[] summaries;

  private final Map<String, int[]> byName = new HashMap<>();
  private final Box bounds;
  private final int side;
  private final double rowsPerUnit;
  private final double columnsPerUnit;

  /** For each square, its places, each followed by its box, so that a miss reads one array. */
  private final int[][] grid;

  public Places(List<PlaceSpec> specs) {
    // Each change of a place's terms adds a place, with the shape that it had.
    Map<Geometry, Shape> distinct = new HashMap<>();
    shapes =
        specs.stream()
            .map(spec -> distinct.computeIfAbsent(spec.shape(), Shape::new))
            .toArray(Shape[]::new);
    bounds = Arrays.stream(shapes).map(Shape::box).reduce(Box::union).orElse(Box.EVERYWHERE);
    shapeCount = distinct.size();
    side = sideFor(shapes, shapeCount, bounds);
    rowsPerUnit = side / (bounds.north() - bounds.south() + 1);
    columnsPerUnit = side / (bounds.east() - bounds.west() + 1);
    grid = new int[side * side][];

    alone = new int[shapes.length][];
    endsMs = specs.stream().mapToLong(spec -> spec.span().toMs()).toArray();
    changesMs =
        LongStream.concat(Arrays.stream(endsMs), LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
            .distinct()
            .sorted()
            .toArray();
    summaries = Arrays.stream(shapes).flatMapToDouble(Places::summary).toArray();
    for (int place = 0; place < shapes.length; place++) {
      alone[place] = new int[] {place};
      String name = specs.get(place).name();
      byName.put(Unicode.composed(name).intern(), with(named(name), place));
    }
    fillGrid();
  }

  private static int sideFor(Shape[] shapes, int distinct, Box bounds) {
    double lengths = 0;
    double areas = 0;
    for (Shape shape : shapes) {
      Box box = shape.box();
      double height = (box.north() - box.south()) / (bounds.north() - bounds.south() + 1);
      double width = (box.east() - box.west()) / (bounds.east() - bounds.west() + 1);
      lengths += height + width;
      areas += height * width;
    }
    double most =
        (double) ENTRIES_FOR_A_SHAPE * distinct + (double) ENTRIES_FOR_A_PLACE * shapes.length;
    int side = Math.clamp((long) (4 * Math.sqrt(distinct)), 1, 512);
    while (side > 1 && shapes.length + side * (lengths + side * areas) > most) {
      side--;
    }
    return side;
  }

  private void fillGrid() {
    int[] free = new int[grid.length];
    for (Shape shape : shapes) {
      forEachSquare(shape.box(), square -> free[square] += BOXED);
    }
    Arrays.setAll(grid, square -> free[square] == 0 ? NONE : new int[free[square]]);
    for (int place = 0; place < shapes.length; place++) {
      Box box = shapes[place].box();
      int[] entry = {
        place,
        (int) Math.floor(box.south()),
        (int) Math.ceil(box.north()),
        (int) Math.floor(box.west()),
        (int) Math.ceil(box.east())
      };
      forEachSquare(
          box,
          square -> {
            System.arraycopy(entry, 0, grid[square], grid[square].length - free[square], BOXED);
            free[square] -= BOXED;
          });
    }
  }

  private void forEachSquare(Box box, IntConsumer square) {
    for (int row = row(box.south()); row <= row(box.north()); row++) {
      for (int column = column(box.west()); column <= column(box.east()); column++) {
        square.accept(row * side + column);
      }
    }
  }

  private static DoubleStream summary(Shape shape) {
    Box box = shape.box();
    Coordinate corner = shape.corner();
    int fills = shape.fillsBox() ? 1 : 0;
    return DoubleStream.of(
        box.south(), box.north(), box.west(), box.east(), corner.y, corner.x, fills);
  }

  /** Those that pass the test, in the same array if all do. */
  public static int[] only(int[] places, IntPredicate test) {
    for (int first = 0; first < places.length; first++) {
      if (!test.test(places[first])) {
        return places.length == 1 ? NONE : Arrays.stream(places).filter(test).toArray();
      }
    }
    return places;
  }

  public int count() {
    return shapes.length;
  }

  /** How many different shapes they have. Unlike their count, it stays as their terms change. */
  public int shapeCount() {
    return shapeCount;
  }

  public Shape shape(int place) {
    return shapes[place];
  }

  Box bounds(int place) {
    int at = SUMMARY * place;
    return new Box(summaries[at], summaries[at + 1], summaries[at + 2], summaries[at + 3]);
  }

  boolean fillsBounds(int place) {
    return summaries[SUMMARY * place + 6] != 0;
  }

  /** Since when the same places have ended as at that time. */
  long lastEndBy(long timeMs) {
    return changesMs[changesBy(timeMs) - 1];
  }

  long firstEndAfter(long timeMs) {
    return changesMs[changesBy(timeMs)];
  }

  private int changesBy(long timeMs) {
    return Math.abs(Arrays.binarySearch(changesMs, timeMs) + 1);
  }

  /** Whether the place is at most so far from the event's fix. */
  public boolean isInRange(int place, EventView event, double rangeM) {
    int at = SUMMARY * place;
    double cornerM =
        Geo.distanceM(event.latE7(), event.lonE7(), summaries[at + 4], summaries[at + 5]);
    return 1.0001 * cornerM < rangeM
        || shapes[place].distanceM(event.latE7(), event.lonE7()) <= rangeM;
  }

  /** The places that have ever had this name, oldest first. */
  public int[] named(String name) {
    int[] asWritten = byName.get(name);
    return asWritten != null ? asWritten : byName.getOrDefault(Unicode.composed(name), NONE);
  }

  /** The places that hold the event's position, ascending; none if it had no fix. */
  public int[] holding(EventView event) {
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
          && (fillsBounds(square[at]) || shapes[square[at]].contains(lat, lon))
          && event.timeMs() < endsMs[square[at]]) {
        found = with(found, square[at]);
      }
    }
    return found;
  }

  /** The places within range of the event's position, ascending; none if it had no fix. */
  public int[] near(EventView event, double rangeM) {
    if (!event.hasFix()) {
      return NONE;
    }
    return within(event, rangeM, true);
  }

  /** Those of them that do not hold it. */
  public int[] beside(EventView event, double rangeM) {
    return event.hasFix() ? within(event, rangeM, false) : NONE;
  }

  private int[] within(EventView event, double rangeM, boolean orInside) {
    int[] touched = touching(Box.around(event.latE7(), event.lonE7(), rangeM), event.timeMs());
    int count = 0;
    for (int place : touched) {
      if ((orInside || !shapes[place].contains(event.latE7(), event.lonE7()))
          && isInRange(place, event, rangeM)) {
        touched[count++] = place;
      }
    }
    return count == touched.length ? touched : count == 0 ? NONE : Arrays.copyOf(touched, count);
  }

  /** The places whose bounds meet the box and that have not ended by that time, ascending. */
  public int[] touching(Box box, long timeMs) {
    boolean wraps = Math.max(-box.west(), box.east()) >= Geo.FULL_TURN / 2;
    int firstRow = row(box.south());
    int lastRow = row(box.north());
    int firstColumn = wraps ? 0 : column(box.west());
    int lastColumn = wraps ? side - 1 : column(box.east());
    int[] found = NONE;
    int count = 0;
    for (int row = firstRow; row <= lastRow; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        int[] square = grid[row * side + column];
        for (int at = 0; at < square.length; at += BOXED) {
          int place = square[at];
          if (box.north() >= square[at + 1]
              && box.south() <= square[at + 2]
              && (wraps || (box.east() >= square[at + 3] && box.west() <= square[at + 4]))
              && timeMs < endsMs[place]
              && isFirstSquare(place, row, column, firstRow, firstColumn)
              && (!wraps || box.intersects(shapes[place].box()))) {
            found = count < found.length ? found : Arrays.copyOf(found, 2 * count + 1);
            found[count++] = place;
          }
        }
      }
    }
    Arrays.sort(found, 0, count);
    return count == found.length ? found : Arrays.copyOf(found, count);
  }

  /** A place can lie in many of the squares searched, and is taken from one. */
  private boolean isFirstSquare(int place, int row, int column, int firstRow, int firstColumn) {
    Box box = bounds(place);
    return (row == firstRow || row == row(box.south()))
        && (column == firstColumn || column == column(box.west()));
  }

  int[] with(int[] places, int place) {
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
