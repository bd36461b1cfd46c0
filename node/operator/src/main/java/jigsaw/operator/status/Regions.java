package jigsaw.operator.status;

import java.util.Objects;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/** Gives each place a region: that of the agent whose roster position is nearest to its middle. */
public final class Regions {
  private final Mission mission;
  private final STRtree starts = new STRtree();
  private final double eastScale;

  private record Spot(double latE7, double lonE7, String region) {}

  public Regions(Mission mission) {
    this.mission = mission;
    double latE7 =
        mission.agents().stream()
            .map(AgentSpec::start)
            .filter(Objects::nonNull)
            .mapToInt(Fix::latE7)
            .average()
            .orElse(0);
    eastScale = Geo.eastM(latE7) / Geo.northM(latE7);
    for (AgentSpec agent : mission.agents()) {
      Fix start = agent.start();
      if (start != null) {
        Spot spot = new Spot(start.latE7(), start.lonE7(), agent.region());
        starts.insert(flat(spot), spot);
      }
    }
    starts.build();
  }

  /** Whether a verdict is the region's concern, by its place or by an agent that it names. */
  boolean concerns(String region, Verdict verdict) {
    return holds(region, verdict.subject())
        || (verdict.rule() != Verdict.LIMITS
            && IntStream.concat(
                    verdict.events().stream().mapToInt(EventRange::agent),
                    verdict.missing().stream().mapToInt(Missing::agent))
                .anyMatch(agent -> holds(region, agent)));
  }

  boolean holds(String region, int agent) {
    return region.isEmpty() || mission.agents().get(agent).region().equals(region);
  }

  /** The empty name stands for the whole mission. With no roster position, all hold every place. */
  boolean holds(String region, Verdict.Subject about) {
    if (about.rule() == Verdict.LIMITS) {
      return holds(region, about.place());
    }
    if (region.isEmpty() || starts.isEmpty()) {
      return true;
    }
    Geometry shape = mission.rules().get(about.rule()).places().get(about.place()).shape();
    Coordinate middle = shape.getGeometryN(0).getEnvelopeInternal().centre();
    Spot place = new Spot(middle.y, middle.x, "");
    Spot nearest =
        (Spot)
            starts.nearestNeighbour(
                flat(place),
                place,
                (one, other) ->
                    ((Envelope) one.getBounds()).distance((Envelope) other.getBounds()));
    return nearest.region().equals(region);
  }

  /** Degrees of longitude shrink as they do at the fleet's mean latitude. */
  private Envelope flat(Spot spot) {
    return new Envelope(new Coordinate(spot.lonE7() * eastScale, spot.latE7()));
  }
}
