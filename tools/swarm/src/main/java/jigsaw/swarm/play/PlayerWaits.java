package jigsaw.swarm.play;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import jigsaw.files.trace.TraceLine;

/** What a player may have to wait for. Each is asked again and again until it holds. */
final class PlayerWaits {
  /** How far the past may be played ahead of the cluster's acknowledgements. */
  private static final long MAX_EVENTS_AHEAD = 200_000;

  private static final long MAX_MARKERS_AHEAD = 10_000;

  /** No acknowledgement says that a deaf agent's bytes have crossed loopback, so they get this. */
  private static final long DEAF_SETTLE_NANOS = 100_000_000;

  private PlayerWaits() {}

  static BooleanSupplier clusterKeepsUp(Collection<Unit> units) {
    return () -> {
      long events = 0;
      long markers = 0;
      for (Unit unit : units) {
        if (unit.inTouch() ? !unit.agent().allAnswered() : !unit.agent().allPrepared()) {
          events += unit.inTouch() ? unit.agent().unacknowledgedEvents() : 0;
          markers += unit.agent().unacknowledgedMarkers();
        }
      }
      return events < MAX_EVENTS_AHEAD && markers < MAX_MARKERS_AHEAD;
    };
  }

  /** The links have carried what they could; and a link to be deafened or cut has been opened. */
  static BooleanSupplier readyFor(TraceLine.LinkChange change, List<Unit> units) {
    boolean needsLink =
        change.effect() == TraceLine.Effect.DEAF || change.effect() == TraceLine.Effect.RESET;
    BooleanSupplier drained = drained(units);
    return () ->
        drained.getAsBoolean()
            && (!needsLink
                || units.stream()
                    .allMatch(unit -> !unit.inTouch() || unit.agent().linkCount() > 0));
  }

  static BooleanSupplier drained(Collection<Unit> units) {
    boolean anyDeaf =
        units.stream().anyMatch(unit -> !unit.inTouch() && unit.link().conditions().outward());
    return new BooleanSupplier() {
      private long busyNanos = System.nanoTime();

      @Override
      public boolean getAsBoolean() {
        // Every unit is asked, as asking also makes it send what it has gathered.
        if (units.stream().filter(Unit::drained).toList().size() < units.size()) {
          busyNanos = System.nanoTime();
          return false;
        }
        return !anyDeaf || System.nanoTime() - busyNanos >= DEAF_SETTLE_NANOS;
      }
    };
  }
}
