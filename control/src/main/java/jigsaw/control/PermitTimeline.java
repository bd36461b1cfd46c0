package jigsaw.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import jigsaw.control.orders.EndedPermits;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.schema.orders.PermitEnding;
import jigsaw.schema.orders.PermitSpan;
import jigsaw.schema.orders.StoredPermitTimeline;

/** Says when a region has each permit at one of its own places, now and under its plans. */
public final class PermitTimeline {
  private PermitTimeline() {}

  /**
   * Takes the {@code Plans.stages} of a configuration.
   *
   * @param earlier the mission before the order that led to that configuration
   */
  public static StoredPermitTimeline of(Mission earlier, SequencedMap<Long, Mission> stages) {
    StoredPermitTimeline.Builder timeline = StoredPermitTimeline.newBuilder();
    NavigableMap<Long, Mission> byTime = new TreeMap<>(stages);
    Map<String, List<PermitSpan>> spans = new TreeMap<>();
    Mission previous = earlier;
    Map<String, Long> had = expiries(earlier);
    for (Map.Entry<Long, Mission> stage : byTime.entrySet()) {
      long fromMs = stage.getKey();
      Long nextMs = byTime.higherKey(fromMs);
      Map<String, Long> has = expiries(stage.getValue());
      has.forEach(
          (name, expiryMs) ->
              extend(
                  spans.computeIfAbsent(name, _ -> new ArrayList<>()),
                  PermitSpan.newBuilder()
                      .setPermit(name)
                      .setFromMs(fromMs)
                      .setToMs(nextMs == null ? expiryMs : Math.min(nextMs, expiryMs))
                      .build()));
      if (!has.equals(had)) {
        long atMs = fromMs == 0 ? stage.getValue().latestOrderedFromMs() : fromMs;
        for (String name : EndedPermits.between(previous, stage.getValue(), atMs)) {
          timeline.addEndings(PermitEnding.newBuilder().setPermit(name).setAtMs(atMs));
        }
      }
      previous = stage.getValue();
      had = has;
    }
    spans.values().forEach(timeline::addAllHeld);
    return timeline.build();
  }

  /** By name, the latest time until which one of the region's places has the permit. */
  private static Map<String, Long> expiries(Mission mission) {
    Map<String, Long> expiries = new TreeMap<>();
    EndedPermits.placesOf(StatedMission.latest(mission))
        .flatMap(place -> place.terms().permits().stream())
        .forEach(permit -> expiries.merge(permit.name(), permit.toMs(), Math::max));
    return expiries;
  }

  private static void extend(List<PermitSpan> spans, PermitSpan next) {
    if (next.getToMs() <= next.getFromMs()) {
      return;
    }
    if (!spans.isEmpty() && spans.getLast().getToMs() == next.getFromMs()) {
      spans.add(spans.removeLast().toBuilder().setToMs(next.getToMs()).build());
    } else {
      spans.add(next);
    }
  }
}
