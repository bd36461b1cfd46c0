package jigsaw.core.geo;

import java.util.List;
import org.locationtech.jts.algorithm.RectangleLineIntersector;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;

/**
 * Tests positions against a polygon. Most fall in a tile that no edge touches, and take that tile's
 * answer. Tiles are classified on first use; threads that race to do so write the same byte.
 */
final class Raster {
  private static final int SIDE = 32;
  private static final byte UNSEEN = 0;
  private static final byte INSIDE = 1;
  private static final byte OUTSIDE = 2;
  private static final byte CROSSED = 3;

  private final IndexedPointInAreaLocator locator;
  private final List<Coordinate[]> outlines;
  private final double south;
  private final double west;
  private final double tileHeight;
  private final double tileWidth;
  private final byte[] tiles = new byte[SIDE * SIDE];

  Raster(Geometry geometry, List<Coordinate[]> outlines, Box box) {
    this.locator = new IndexedPointInAreaLocator(geometry);
    this.outlines = outlines;
    this.south = box.south();
    this.west = box.west();
    this.tileHeight = (box.north() - south + 1) / SIDE;
    this.tileWidth = (box.east() - west + 1) / SIDE;
  }

  /** The position must lie within the polygon's box. */
  boolean covers(double lat, double lon) {
    int row = (int) ((lat - south) / tileHeight);
    int column = (int) ((lon - west) / tileWidth);
    byte tile = tiles[row * SIDE + column];
    if (tile == UNSEEN) {
      tile = isCrossed(row, column) ? CROSSED : locates(lat, lon) ? INSIDE : OUTSIDE;
      tiles[row * SIDE + column] = tile;
    }
    return tile == CROSSED ? locates(lat, lon) : tile == INSIDE;
  }

  private boolean locates(double lat, double lon) {
    return locator.locate(new Coordinate(lon, lat)) != Location.EXTERIOR;
  }

  private boolean isCrossed(int row, int column) {
    double tileWest = west + column * tileWidth;
    double tileSouth = south + row * tileHeight;
    Envelope tile = new Envelope(tileWest, tileWest + tileWidth, tileSouth, tileSouth + tileHeight);
    // Rounding may put a position just outside its tile.
    tile.expandBy(1);
    RectangleLineIntersector intersector = new RectangleLineIntersector(tile);
    for (Coordinate[] outline : outlines) {
      for (int i = 1; i < outline.length; i++) {
        if (intersector.intersects(outline[i - 1], outline[i])) {
          return true;
        }
      }
    }
    return false;
  }
}
