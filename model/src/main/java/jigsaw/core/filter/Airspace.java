package jigsaw.core.filter;

import java.util.Comparator;
import java.util.List;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.EventView;
import jigsaw.core.log.Height;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.HeightBand.Above;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/** The layers of one place. Immutable and thread-safe. */
public final class Airspace {
  private static final double FAR = Double.POSITIVE_INFINITY;

  private record Volume(HeightBand band, @Nullable Shape outline) {
    /** How far the fix is from it, given the distance from the whole place. */
    double asideM(EventView event, double placeM) {
      return outline == null || !event.hasFix()
          ? placeM
          : outline.distanceM(event.latE7(), event.lonE7());
    }
  }

  /** Lowest floor first. */
  private final List<Volume> volumes;

  private final double errorM;

  Airspace(List<PlaceTerms.Layer> layers, Tolerance tolerance) {
    errorM = tolerance.heightM();
    volumes =
        layers.stream()
            .map(
                one ->
                    new Volume(one.band(), one.outline() == null ? null : new Shape(one.outline())))
            .sorted(Comparator.comparingDouble(one -> one.band.floorM(Above.GROUND)))
            .toList();
  }

  /** Whether an agent that keeps to its limits can log a height in any layer. */
  boolean isWithinHeightOf(AgentSpec agent) {
    return volumes.getFirst().band.floorM(Above.GROUND) <= agent.maxHeightM() + errorM;
  }

  boolean hasLayerAbove(AgentSpec agent) {
    return volumes.getLast().band.floorM(Above.GROUND) > agent.maxHeightM();
  }

  /**
   * Whether the layers that are so near an event at the place hold, between them, every height that
   * it could have.
   */
  public boolean holds(EventView event, AgentSpec agent, double rangeM) {
    Height height = event.height();
    boolean given = !Double.isNaN(height.aglM());
    double heldUpToM = given ? height.aglM() : 0;
    double topM = given ? height.aglM() : agent.maxHeightM();
    for (Volume volume : volumes) {
      HeightBand band = volume.band;
      if (band.floorM(Above.GROUND) <= heldUpToM
          && holdsAboveSea(band, height.amslM())
          && volume.asideM(event, 0) <= rangeM) {
        if (band.ceilingM(Above.GROUND) >= topM) {
          return true;
        }
        heldUpToM = Math.max(heldUpToM, band.ceilingM(Above.GROUND));
      }
    }
    return false;
  }

  private static boolean holdsAboveSea(HeightBand band, double amslM) {
    return Double.isNaN(amslM)
        ? Double.isInfinite(band.floorM(Above.SEA)) && Double.isInfinite(band.ceilingM(Above.SEA))
        : outsideM(band, Above.SEA, amslM) <= 0;
  }

  /**
   * The least way, level or upright, that the agent had to the nearest layer. It is 0 if the agent
   * may have been in one, and infinite if its limits keep it from all.
   *
   * @param placeM the fix's distance from the place
   * @param slackM how much nearer to an outline it may count as having been
   */
  public double leastWayM(EventView event, AgentSpec agent, double placeM, double slackM) {
    Height height = event.height();
    // A height beyond the limit counts as any other, and the limit then bounds nothing.
    double topM =
        height.aglM() > agent.maxHeightM() + errorM
            ? FAR
            : height.aglM() > agent.maxHeightM() ? height.aglM() : agent.maxHeightM();
    double leastM = FAR;
    for (Volume volume : volumes) {
      if (volume.band.floorM(Above.GROUND) <= topM) {
        double levelM = volume.asideM(event, placeM) - slackM;
        leastM = Math.min(leastM, Math.max(levelM, outsideM(volume.band, height) - errorM));
      }
    }
    return Math.max(0, leastM);
  }

  /** How far inside any one layer the event lies, less the errors. See {@link Narrowing#depthM}. */
  double depthM(EventView event, AgentSpec agent, double fixM) {
    Height height = event.height();
    double deepestM = -FAR;
    for (Volume volume : volumes) {
      double levelM =
          volume.outline == null
              ? FAR
              : volume.asideM(event, 0) > 0
                  ? -FAR
                  : volume.outline.edgeDistanceM(event.latE7(), event.lonE7()) - fixM;
      double ceilingM = volume.band.ceilingM(Above.GROUND);
      boolean outOfReach = ceilingM >= agent.maxHeightM() && !(height.aglM() > agent.maxHeightM());
      double uprightM =
          Math.min(
              insideM(volume.band.floorM(Above.GROUND), outOfReach ? FAR : ceilingM, height.aglM()),
              insideM(
                  volume.band.floorM(Above.SEA), volume.band.ceilingM(Above.SEA), height.amslM()));
      deepestM = Math.max(deepestM, Math.min(levelM, uprightM - errorM));
    }
    return deepestM;
  }

  private static double insideM(double floorM, double ceilingM, double heightM) {
    if (Double.isNaN(heightM)) {
      return Double.isInfinite(floorM) && Double.isInfinite(ceilingM) ? FAR : -FAR;
    }
    return Math.min(heightM - floorM, ceilingM - heightM);
  }

  /** How far the heights that an event gives lie above or below the nearest layer, or 0. */
  public double outsideM(Height height) {
    return volumes.stream().mapToDouble(one -> outsideM(one.band, height)).min().orElse(0);
  }

  private static double outsideM(HeightBand band, Height height) {
    return Math.max(
        outsideM(band, Above.GROUND, height.aglM()), outsideM(band, Above.SEA, height.amslM()));
  }

  private static double outsideM(HeightBand band, Above above, double heightM) {
    return Double.isNaN(heightM)
        ? 0
        : Math.max(0, Math.max(band.floorM(above) - heightM, heightM - band.ceilingM(above)));
  }
}
