package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import org.jspecify.annotations.Nullable;

/**
 * The whole map, divided among the regions: a point belongs to the region of the nearest post. A
 * region holds every foreign agent and place that touches its territory. So wherever a bound and a
 * place overlap, some region knows both, even if neither's home has heard of the other.
 */
public final class Territory {
  public static final Territory NONE = new Territory(Map.of());

  private static final int MOST_POSTS = 32;
  private static final int FINEST_SQUARE_E7 = 1000;

  /** A box that a border may cross is quartered so often. Past that it touches both sides. */
  private static final int MOST_QUARTERINGS = 6;

  /** A position, in units of 10^-7 degrees. */
  public record Post(int latE7, int lonE7) {}

  /** At most the distance from a point to some part of the map; 0 inside it. */
  interface Distance {
    double metresFrom(int latE7, int lonE7);
  }

  private record Candidate(String region, Post post) {}

  /** A region's posts, and a disc that holds them all. */
  private record Cluster(List<Candidate> posts, Disc around) {}

  private final Map<String, List<Post>> posts;
  private final List<Cluster> clusters = new ArrayList<>();

  /** Takes, by region, a few of its first roster positions. */
  public Territory(Map<String, List<Post>> posts) {
    this.posts = Collections.unmodifiableMap(new TreeMap<>(posts));
    this.posts.forEach(
        (region, own) ->
            own.stream()
                .map(post -> new Box(post.latE7, post.latE7, post.lonE7, post.lonE7))
                .reduce(Box::union)
                .ifPresent(
                    box ->
                        clusters.add(
                            new Cluster(
                                own.stream().map(post -> new Candidate(region, post)).toList(),
                                Disc.around(box)))));
  }

  public Map<String, List<Post>> posts() {
    return posts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Territory territory && posts.equals(territory.posts);
  }

  @Override
  public int hashCode() {
    return posts.hashCode();
  }

  /** Keeps one position in each square, of a size that leaves a region few enough. */
  public static List<Post> thinned(List<Post> positions) {
    List<Post> kept = positions;
    for (long side = FINEST_SQUARE_E7;
        side == FINEST_SQUARE_E7 || kept.size() > MOST_POSTS;
        side *= 2) {
      Map<List<Long>, Post> squares = new LinkedHashMap<>();
      for (Post post : kept) {
        squares.putIfAbsent(
            List.of(Math.floorDiv(post.latE7, side), Math.floorDiv(post.lonE7, side)), post);
      }
      kept = List.copyOf(squares.values());
    }
    return kept;
  }

  /** The region on whose territory the point lies. */
  public String regionAt(int latE7, int lonE7) {
    return Collections.min(
            candidates(new Disc(latE7, lonE7, 0)),
            Comparator.comparingDouble(
                one -> Geo.distanceM(latE7, lonE7, one.post.latE7, one.post.lonE7)))
        .region;
  }

  /** The regions whose territory the shape touches, rounded outwards. */
  public Set<String> under(Shape shape) {
    return under(shape.box(), shape::distanceM);
  }

  Set<String> under(Box box, Distance part) {
    Set<String> found = new TreeSet<>();
    Box onEarth =
        new Box(
            Math.max(box.south(), -Geo.FULL_TURN / 4),
            Math.min(box.north(), Geo.FULL_TURN / 4),
            box.west(),
            Math.min(box.east(), box.west() + Geo.FULL_TURN));
    Candidate[] candidates = candidates(Disc.around(onEarth)).toArray(Candidate[]::new);
    new Search(part, candidates, found).within(onEarth, candidates.length, MOST_QUARTERINGS);
    return found;
  }

  /** The posts of each region that may have the nearest for some point of the disc. */
  private List<Candidate> candidates(Disc disc) {
    double[] apartM =
        clusters.stream()
            .mapToDouble(
                one ->
                    Geo.distanceM(
                        disc.latE7(), disc.lonE7(), one.around.latE7(), one.around.lonE7()))
            .toArray();
    double furthestM =
        IntStream.range(0, apartM.length)
                .mapToDouble(i -> apartM[i] + clusters.get(i).around.radiusM())
                .min()
                .orElse(0)
            + 2 * disc.radiusM();
    return IntStream.range(0, apartM.length)
        .filter(i -> apartM[i] - clusters.get(i).around.radiusM() <= furthestM)
        .boxed()
        .flatMap(i -> clusters.get(i).posts.stream())
        .toList();
  }

  /**
   * Quarters a box until each part is nearest to one region. It runs for every agent of a region
   * whenever a neighbour asks anew, as after a take-over, so it works in place and leaves little
   * garbage.
   */
  private static final class Search {
    private final Distance part;
    private final Candidate[] candidates;
    private final double[] distancesM;
    private final Set<String> found;

    Search(Distance part, Candidate[] candidates, Set<String> found) {
      this.part = part;
      this.candidates = candidates;
      this.found = found;
      distancesM = new double[candidates.length];
    }

    /** Only the first {@code count} candidates matter in the box. It reorders just those. */
    void within(Box box, int count, int quarterings) {
      Disc around = Disc.around(box);
      if (part.metresFrom(around.latE7(), around.lonE7()) > around.radiusM()) {
        return;
      }
      int near = moveNearestToFront(around, count);
      boolean isOneRegion = true;
      boolean areAllFound = true;
      for (int i = 0; i < near; i++) {
        isOneRegion &= candidates[i].region.equals(candidates[0].region);
        areAllFound = areAllFound && found.contains(candidates[i].region);
      }
      if (isOneRegion || quarterings == 0 || areAllFound) {
        for (int i = 0; i < near; i++) {
          found.add(candidates[i].region);
        }
        return;
      }
      double lat = (box.south() + box.north()) / 2;
      double lon = (box.west() + box.east()) / 2;
      within(new Box(box.south(), lat, box.west(), lon), near, quarterings - 1);
      within(new Box(box.south(), lat, lon, box.east()), near, quarterings - 1);
      within(new Box(lat, box.north(), box.west(), lon), near, quarterings - 1);
      within(new Box(lat, box.north(), lon, box.east()), near, quarterings - 1);
    }

    /** Returns how many of them may be the nearest to some point of the disc. */
    private int moveNearestToFront(Disc around, int count) {
      double leastM = Double.POSITIVE_INFINITY;
      for (int i = 0; i < count; i++) {
        Post post = candidates[i].post;
        distancesM[i] = Geo.distanceM(around.latE7(), around.lonE7(), post.latE7, post.lonE7);
        leastM = Math.min(leastM, distancesM[i]);
      }
      // Within the disc, each distance differs by at most its radius from that at the centre.
      double furthestM = leastM + 2 * around.radiusM();
      int near = 0;
      for (int i = 0; i < count; i++) {
        if (distancesM[i] <= furthestM) {
          Candidate kept = candidates[i];
          candidates[i] = candidates[near];
          candidates[near++] = kept;
        }
      }
      return near;
    }
  }
}
