package jigsaw.core.geo;

import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.EventView;
import org.jspecify.annotations.Nullable;

/**
 * Follows one agent among one rule's places. It remembers a box around the agent that no edge comes
 * near, and while the agent stays in that box a look-up is a comparison.
 */
public final class Locator {
  /** How far around the agent it looks for edges. */
  private static final double SURVEYED_M = 250;

  /** Near an edge, it looks again only once the agent has gone this far. */
  private static final double RETRY_M = 4;

  /** Beyond these, a flat map is not good enough. */
  private static final double MOST_LAT = 80 * Geo.DEGREE;

  private static final double MOST_M = 5000;

  private final Places places;
  private int south = Integer.MAX_VALUE;
  private int north;
  private int west;
  private int east;
  private long fromMs;
  private long toMs;
  private double marginM;

  /** The places that hold all of the box, or null if it is near an edge. */
  private int @Nullable [] holding;

  public Locator(Places places) {
    this.places = places;
  }

  /** As {@link jigsaw.core.rule.Track#prefetch}. */
  public long prefetch() {
    return south + toMs + (holding == null ? 0 : holding.length);
  }

  /** As {@link Places#holding}. */
  public int[] holding(EventView event) {
    int[] known = event.hasFix() ? holdingAll(event, 0) : null;
    return known != null ? known : places.holding(event);
  }

  /**
   * The places that hold the event's fix, if every other place is surely further from it than the
   * margin. Null if that would take a closer look.
   */
  public int @Nullable [] holdingAll(EventView event, double marginM) {
    int lat = event.latE7();
    int lon = event.lonE7();
    return holdingAll(lat, lat, lon, lon, event.timeMs(), event.timeMs(), marginM);
  }

  /** The same for the run together with an event that is no later, all of which have fixes. */
  public int @Nullable [] holdingAll(EventView first, DecodedRun run, double marginM) {
    return holdingAll(
        Math.min(first.latE7(), run.south()),
        Math.max(first.latE7(), run.north()),
        Math.min(first.lonE7(), run.west()),
        Math.max(first.lonE7(), run.east()),
        first.timeMs(),
        run.last().timeMs(),
        marginM);
  }

  private int @Nullable [] holdingAll(
      int lowLat, int highLat, int lowLon, int highLon, long firstMs, long lastMs, double wantedM) {
    if (lowLat < south
        || highLat > north
        || lowLon < west
        || highLon > east
        || firstMs < fromMs
        || lastMs >= toMs
        || (wantedM > marginM && holding != null)) {
      fromMs = places.lastEndBy(firstMs);
      toMs = places.firstEndAfter(firstMs);
      // A little more, as the margin wanted varies with the time between events.
      marginM = 1.1 * wantedM;
      Box flown = new Box(lowLat, highLat, lowLon, highLon);
      holding = lastMs < toMs ? survey(flown) : null;
      if (holding == null) {
        remember(flown.grown(RETRY_M));
      }
    }
    return holding;
  }

  /** Remembers a box around that one and returns its places, or null if an edge is near. */
  private int @Nullable [] survey(Box flown) {
    Box clear = flown.grown(SURVEYED_M);
    Box seen = clear.grown(marginM);
    double radiusM = radiusM(flown);
    if (Math.max(-seen.south(), seen.north()) > MOST_LAT
        || Math.max(-seen.west(), seen.east()) >= Geo.FULL_TURN / 2
        || radiusM + marginM > MOST_M) {
      return null;
    }
    remember(clear);
    double rise = seen.north() - clear.north();
    double run = seen.east() - clear.east();
    int[] found = Places.NONE;
    for (int place : places.touching(seen, fromMs)) {
      Box bounds = places.bounds(place);
      if (cutAway(bounds, rise, run, flown)) {
        continue;
      }
      int lat = (int) ((flown.south() + flown.north()) / 2);
      int lon = (int) ((flown.west() + flown.east()) / 2);
      boolean inside;
      if (places.fillsBounds(place) && bounds.contains(flown)) {
        inside = true;
        cutTo(bounds);
      } else {
        Shape shape = places.shape(place);
        inside = shape.contains(lat, lon);
        double spareM = 0.98 * shape.edgeDistanceM(lat, lon) - radiusM - (inside ? 0 : marginM);
        if (spareM <= 0) {
          return null;
        }
        cutTo(grownWithin(flown, Math.min(spareM, 2 * SURVEYED_M)));
      }
      found = inside ? places.with(found, place) : found;
    }
    return found;
  }

  /** At least the distance from the box's middle, rounded to whole units, to any of its points. */
  private static double radiusM(Box box) {
    double northM = ((box.north() - box.south()) / 2 + 1) * Geo.northM(box.north());
    double eastM = ((box.east() - box.west()) / 2 + 1) * Geo.eastM(box.north());
    return 1.02 * Math.sqrt(northM * northM + eastM * eastM);
  }

  /** No point of it is further than that from the given box. */
  private static Box grownWithin(Box box, double distanceM) {
    double sideM = 0.69 * distanceM;
    double rise = sideM / Geo.northM(box.north());
    double run = sideM / Geo.eastM(box.north());
    return new Box(box.south() - rise, box.north() + rise, box.west() - run, box.east() + run);
  }

  /** Cuts off the side on which the widened bounds lie furthest from what was flown, if any. */
  private boolean cutAway(Box bounds, double rise, double run, Box flown) {
    double above = (bounds.south() - rise - 1 - flown.north()) / rise;
    double below = (flown.south() - bounds.north() - rise - 1) / rise;
    double right = (bounds.west() - run - 1 - flown.east()) / run;
    double left = (flown.west() - bounds.east() - run - 1) / run;
    double widest = Math.max(Math.max(above, below), Math.max(right, left));
    if (widest < 0) {
      return false;
    }
    if (widest == above) {
      north = (int) Math.min(north, Math.floor(bounds.south() - rise - 1));
    } else if (widest == below) {
      south = (int) Math.max(south, Math.ceil(bounds.north() + rise + 1));
    } else if (widest == right) {
      east = (int) Math.min(east, Math.floor(bounds.west() - run - 1));
    } else {
      west = (int) Math.max(west, Math.ceil(bounds.east() + run + 1));
    }
    return true;
  }

  private void cutTo(Box box) {
    south = (int) Math.max(south, Math.ceil(box.south()));
    north = (int) Math.min(north, Math.floor(box.north()));
    west = (int) Math.max(west, Math.ceil(box.west()));
    east = (int) Math.min(east, Math.floor(box.east()));
  }

  private void remember(Box box) {
    south = west = Integer.MIN_VALUE;
    north = east = Integer.MAX_VALUE;
    cutTo(box);
  }
}
