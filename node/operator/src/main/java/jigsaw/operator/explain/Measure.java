package jigsaw.operator.explain;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.budget.BudgetRule;
import jigsaw.core.rule.occupancy.OccupancyRule;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** By how much a limit was broken, as far as a Violation's own events show. */
final class Measure {
  private final Rulebook rulebook;
  private final Mission mission;
  private final ClusterClient cluster;

  /**
   * What was used of a limit.
   *
   * @param offendingSeq the offender's event that broke it, or 0 where no one event did
   */
  record Result(double used, double limit, String text, long offendingSeq) {
    ObjectNode toJson() {
      return Json.MAPPER.createObjectNode().put("used", used).put("limit", limit).put("text", text);
    }
  }

  private record Point(long seq, Fix fix) {}

  Measure(Rulebook rulebook, ClusterClient cluster) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.cluster = cluster;
  }

  Optional<Result> of(Verdict violation) {
    if (violation.rule() == Verdict.LIMITS) {
      return violation.broke() == Limit.SPEED ? speed(violation) : Optional.empty();
    }
    Rule rule = rulebook.rules().get(violation.rule());
    if (rule instanceof BudgetRule) {
      return budget(violation, rule);
    }
    return rule instanceof OccupancyRule ? crowd(violation, rule) : Optional.empty();
  }

  private Optional<Result> budget(Verdict violation, Rule rule) {
    long withinMs = rule.spec().withinMs();
    NavigableMap<Long, Long> bySecond = new TreeMap<>();
    for (EventRange range : violation.events()) {
      read(
          range,
          stored -> {
            JsonNode event = LateLines.unwrapped((ObjectNode) stored);
            if (Explainer.emitsInside(event, rule, violation.place())) {
              bySecond.merge(
                  event.path("t").asLong() / 1000 * 1000,
                  event.path("amount").asLong(),
                  Amounts::plus);
            }
          });
    }
    long most = 0;
    for (long endMs = violation.fromMs() + 1000; endMs <= violation.toMs(); endMs += 1000) {
      most =
          Math.max(
              most,
              bySecond.subMap(endMs - withinMs, endMs).values().stream().reduce(0L, Amounts::plus));
    }
    long limit = rule.limit(violation.place());
    String text =
        String.format(
            Locale.ROOT,
            "its events add up to %,d within %s, and the total must stay under %,d",
            most,
            Durations.format(withinMs),
            limit);
    return most < limit ? Optional.empty() : Optional.of(new Result(most, limit, text, 0));
  }

  /** The breach is as narrow as the stay that keeps closest to the cell's edge. */
  private Optional<Result> crowd(Verdict violation, Rule rule) {
    Shape cell = rule.places().shape(violation.place());
    Geometry edge = rule.spec().places().get(violation.place()).shape().getBoundary();
    Map<Integer, Double> deepestM = new HashMap<>();
    for (EventRange range : violation.events()) {
      List<Fix> fixes = new ArrayList<>();
      Consumer<JsonNode> keep =
          event -> fixOf(LateLines.unwrapped((ObjectNode) event)).ifPresent(fixes::add);
      cluster.evidence(
          range.agent(),
          range.first(),
          range.last(),
          new ClusterClient.Period(violation.fromMs(), violation.toMs()),
          line -> keep.accept(Json.MAPPER.readTree(line)));
      if (fixes.stream().noneMatch(fix -> cell.contains(fix.latE7(), fix.lonE7()))) {
        // It may have stood there since before the window.
        read(new EventRange(range.agent(), range.first(), range.first()), keep);
      }
      fixes.stream()
          .filter(fix -> fix.timeMs() < violation.toMs() && cell.contains(fix.latE7(), fix.lonE7()))
          .distinct()
          .forEach(fix -> deepestM.merge(range.agent(), distanceM(edge, fix), Math::max));
    }
    long limit = rule.limit(violation.place());
    return deepestM.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .filter(_ -> deepestM.size() > limit)
        .map(
            nearest ->
                String.format(
                    Locale.ROOT,
                    "its events put %d agents inside, and %d may be at once; %s was at most %,.1f m inside the edge",
                    deepestM.size(),
                    limit,
                    mission.agents().get(nearest.getKey()).name(),
                    nearest.getValue()))
        .map(text -> new Result(deepestM.size(), limit, text, 0));
  }

  private Optional<Result> speed(Verdict violation) {
    int agent = violation.place();
    List<Point> points = new ArrayList<>();
    Fix start = mission.agents().get(agent).start();
    if (start != null) {
      points.add(new Point(0, new Fix(mission.countsFromMs(agent), start.latE7(), start.lonE7())));
    }
    for (EventRange range : violation.events()) {
      if (range.agent() == agent) {
        read(
            range,
            event ->
                fixOf(event)
                    .ifPresent(fix -> points.add(new Point(event.path("seq").asLong(), fix))));
      }
    }
    // The roster's position explains it only if no two fixes do.
    return IntStream.range(1, points.size())
        .mapToObj(
            i ->
                Map.entry(
                    points.get(i - 1).seq() > 0, leap(agent, points.get(i - 1), points.get(i))))
        .filter(leap -> leap.getValue().used() > leap.getValue().limit())
        .max(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue);
  }

  private Result leap(int agent, Point from, Point to) {
    Fix one = from.fix();
    Fix other = to.fix();
    long earlierMs = Math.min(one.timeMs(), other.timeMs());
    long apartMs = Math.abs(other.timeMs() - one.timeMs());
    double metres = Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
    double speed =
        mission.rosterHistory(agent).loosestDuring(earlierMs, earlierMs + apartMs).maxSpeedMps();
    double allowedM = speed * apartMs / 1000 + mission.positionErrorM();
    String text =
        String.format(
            Locale.ROOT,
            "fix #%d lies %,.0f m from %s, %,.3f s apart; its limits allow %,.0f m",
            to.seq(),
            metres,
            from.seq() == 0 ? "its roster position" : "fix #" + from.seq(),
            apartMs / 1000.0,
            allowedM);
    return new Result(metres, allowedM, text, to.seq());
  }

  private static double distanceM(Geometry edge, Fix fix) {
    AffineTransformation toMetres =
        AffineTransformation.translationInstance(-(double) fix.lonE7(), -(double) fix.latE7())
            .scale(Geo.eastM(fix.latE7()), Geo.northM(fix.latE7()));
    return toMetres.transform(edge).distance(edge.getFactory().createPoint(new Coordinate(0, 0)));
  }

  private void read(EventRange range, Consumer<JsonNode> events) {
    cluster.evidence(
        range.agent(),
        range.first(),
        range.last(),
        line -> events.accept(Json.MAPPER.readTree(line)));
  }

  static Optional<Fix> fixOf(JsonNode event) {
    return event.has("lat")
        ? Optional.of(
            new Fix(
                event.path("t").asLong(),
                Degrees.toE7(event.path("lat").asDouble()),
                Degrees.toE7(event.path("lon").asDouble())))
        : Optional.empty();
  }
}
