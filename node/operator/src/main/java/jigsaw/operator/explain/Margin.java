package jigsaw.operator.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import jigsaw.client.ClusterClient;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.budget.BudgetRule;
import jigsaw.core.rule.collection.CollectionRule;
import jigsaw.core.rule.occupancy.OccupancyRule;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.spec.Unicode;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** By how little the log keeps a rule in a window that is too close, as its named events show. */
final class Margin {
  /** Each takes a request. With more, no one agent's margin says much. */
  private static final int MOST_AGENTS = 50;

  private final Mission mission;
  private final Tolerance tolerance;
  private final Rule rule;
  private final Verdict verdict;

  /** {@code outsideM} is by how much the log keeps it from counting for the place. */
  record Piece(int agent, long timeMs, double outsideM) {}

  Margin(Rulebook rulebook, Verdict verdict) {
    this.mission = rulebook.mission();
    this.tolerance = mission.tolerance();
    this.rule = rulebook.rules().get(verdict.rule());
    this.verdict = verdict;
  }

  Optional<Measure.Result> measure(ClusterClient cluster) {
    List<Missing> named =
        verdict.missing().stream()
            .filter(gap -> gap.cause() == Missing.Cause.TOO_CLOSE && gap.last() != Missing.OPEN)
            .toList();
    List<Piece> pieces = new ArrayList<>();
    if (named.size() <= MOST_AGENTS && isMeasurable()) {
      long earlierMs = rule.countsPresence() ? tolerance.silenceMs() : rule.lookbackMs();
      ClusterClient.Period period =
          new ClusterClient.Period(Math.max(0, verdict.fromMs() - earlierMs), verdict.toMs());
      for (Missing gap : named) {
        List<JsonNode> events = new ArrayList<>();
        cluster.evidence(
            gap.agent(),
            gap.first(),
            gap.last(),
            period,
            line -> events.add(Json.MAPPER.readTree(line)));
        if (events.isEmpty()) {
          // It has been off since before the window, or its record is late.
          cluster.evidence(
              gap.agent(),
              gap.first(),
              gap.first(),
              line -> events.add(Json.MAPPER.readTree(line)));
        }
        events.forEach(
            event ->
                pieceOf(gap.agent(), LateLines.unwrapped((ObjectNode) event))
                    .ifPresent(pieces::add));
      }
    }
    if (pieces.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(rule.countsPresence() ? ofStays(pieces) : ofActions(pieces));
  }

  /** A rule of another type is explained without a margin. */
  private boolean isMeasurable() {
    return rule instanceof CollectionRule
        || rule instanceof BudgetRule
        || rule instanceof OccupancyRule;
  }

  Optional<Piece> pieceOf(int agent, JsonNode event) {
    String type = event.path("type").asString("");
    long timeMs = event.path("t").asLong(0);
    if (!rule.countsPresence() && !type.equals(rule instanceof BudgetRule ? "emit" : "collect")) {
      return Optional.empty();
    }
    if (rule instanceof CollectionRule) {
      int[] named = rule.places().named(event.path("site").asString(""));
      if (Unicode.indexOf(rule.spec().kinds(), event.path("kind").asString("")) < 0) {
        return Optional.empty();
      }
      if (named.length > 0) {
        return Optional.of(new Piece(agent, timeMs, 0))
            .filter(_ -> Arrays.stream(named).anyMatch(site -> site == verdict.place()));
      }
    }
    double rangeM = rule.rangeM(mission.rosterHistory(agent).at(timeMs));
    return Measure.fixOf(event)
        .map(fix -> rule.places().shape(verdict.place()).distanceM(fix.latE7(), fix.lonE7()))
        .map(distanceM -> new Piece(agent, timeMs, Math.max(0, distanceM - rangeM)))
        .filter(piece -> rule.countsPresence() || piece.outsideM <= tolerance.outerFixM());
  }

  private Measure.Result ofStays(List<Piece> fixes) {
    Map<Integer, List<Piece>> byAgent = fixes.stream().collect(Collectors.groupingBy(Piece::agent));
    Optional<Piece> outside =
        byAgent.values().stream()
            .flatMap(own -> own.stream().min(Comparator.comparingDouble(Piece::outsideM)).stream())
            .filter(nearest -> nearest.outsideM > 0)
            .min(Comparator.comparingDouble(Piece::outsideM));
    if (outside.isPresent()) {
      return result(
          outside.get().outsideM,
          tolerance.fixM(),
          "%s came within %,.1f m of the edge; a fix may be %,.1f m off, and between two it may go %,.1f m/s",
          nameOf(outside.get()),
          outside.get().outsideM,
          tolerance.fixM(),
          mission.rosterHistory(outside.get().agent).at(outside.get().timeMs).maxSpeedMps());
    }
    long lastEntryMs = 0;
    long firstExitMs = Long.MAX_VALUE;
    for (List<Piece> own : byAgent.values()) {
      LongSummaryStatistics inside =
          timesOf(own.stream().filter(fix -> fix.outsideM == 0).toList());
      lastEntryMs = Math.max(lastEntryMs, inside.getMin());
      firstExitMs = Math.min(firstExitMs, inside.getMax());
    }
    long apartMs = Math.max(0, lastEntryMs - firstExitMs);
    return result(
        (double) apartMs / 1000,
        (double) tolerance.clockMs() / 500,
        "all were inside, one until %s before another; each clock may be %s off, and each fix %,.1f m",
        Durations.format(apartMs),
        Durations.format(tolerance.clockMs()),
        tolerance.fixM());
  }

  private Measure.Result ofActions(List<Piece> pieces) {
    Piece furthest = pieces.stream().max(Comparator.comparingDouble(Piece::outsideM)).orElseThrow();
    if (furthest.outsideM > 0) {
      return result(
          furthest.outsideM,
          tolerance.fixM(),
          "%s %s; a fix may be %,.1f m off",
          nameOf(furthest),
          String.format(
              Locale.ROOT,
              rule instanceof BudgetRule
                  ? "emitted %,.1f m outside the zone"
                  : "collected %,.1f m beyond its range",
              furthest.outsideM),
          tolerance.fixM());
    }
    LongSummaryStatistics times = timesOf(pieces);
    long spanMs = times.getMax() - times.getMin();
    return result(
        (double) spanMs / 1000,
        (double) rule.spec().withinMs() / 1000,
        "the named events span %,.3f s, the rule looks back %s, and each clock may be %s off",
        (double) spanMs / 1000,
        Durations.format(rule.spec().withinMs()),
        Durations.format(tolerance.clockMs()));
  }

  private static LongSummaryStatistics timesOf(List<Piece> pieces) {
    return pieces.stream().mapToLong(Piece::timeMs).summaryStatistics();
  }

  private String nameOf(Piece piece) {
    return mission.agents().get(piece.agent).name();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static Measure.Result result(double used, double limit, String text, Object... values) {
    return new Measure.Result(used, limit, String.format(Locale.ROOT, text, values), 0);
  }
}
