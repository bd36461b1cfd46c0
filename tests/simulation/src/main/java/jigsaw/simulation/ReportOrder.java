package jigsaw.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleRule;
import jigsaw.rules.budget.SquadTotal;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;

/**
 * Checks that no report seals an emission before a total that holds it has left the same node, or
 * the node whose snapshot it went on from.
 */
final class ReportOrder {
  private record Cell(int rule, int zone, int squad, long second) {}

  private record Sender(int node, int shard) {}

  private final Stage stage;
  private final Oracle oracle;

  /** All totals that each sender has given or built on, in order. */
  private final Map<Sender, List<SquadTotal>> totals = new HashMap<>();

  private final Map<Sender, Map<Cell, Long>> largest = new HashMap<>();

  /** How many of its sender's totals there were after each report. */
  private final Map<StreamPosition, Integer> totalsThrough = new HashMap<>();

  ReportOrder(Stage stage, Oracle oracle) {
    this.oracle = oracle;
    this.stage = stage;
  }

  void see(int node, int shard, ToShard.Numbered sent, Report report) {
    StreamPosition position = new StreamPosition(sent.stream(), sent.number());
    boolean next =
        sent.number() == 1
            || totalsThrough.containsKey(new StreamPosition(sent.stream(), sent.number() - 1));
    if (!next || totalsThrough.containsKey(position)) {
      return;
    }
    Sender sender = new Sender(node, shard);
    for (ToShard.Prerequisite other : sent.prerequisites()) {
      if (other.node() != node) {
        stage.invariantChecker().note("takeovers from a shipped snapshot", other);
      }
      totalsOf(new Sender(other.node(), shard))
          .subList(0, totalsThrough.getOrDefault(other.position(), 0))
          .forEach(total -> add(sender, total));
    }
    report.facts().stream()
        .filter(SquadTotal.class::isInstance)
        .forEach(fact -> add(sender, (SquadTotal) fact));
    totalsThrough.put(position, totalsOf(sender).size());
    for (Coverage coverage : report.coverage()) {
      check(sender, coverage.agent(), event -> event.seq() <= coverage.sealedSeq());
    }
    for (Outline outline : report.outlines()) {
      for (int agent : stage.setup().rulebook().roster().members(outline.squad())) {
        SentLog log = stage.logs().get(agent);
        Marker marker = log.markers().get(stage.mission().windowOf(outline.markedThroughMs()) - 1);
        check(sender, agent, event -> marker != null && event.seq() <= marker.lastSeq());
      }
    }
  }

  private List<SquadTotal> totalsOf(Sender sender) {
    return totals.computeIfAbsent(sender, _ -> new ArrayList<>());
  }

  private void add(Sender sender, SquadTotal total) {
    Map<Cell, Long> held = largest.computeIfAbsent(sender, _ -> new HashMap<>());
    Cell cell = new Cell(total.rule(), total.place(), total.squad(), total.second());
    if (total.total() > held.getOrDefault(cell, 0L)) {
      held.put(cell, total.total());
      totalsOf(sender).add(total);
    }
  }

  private void check(Sender sender, int agent, Predicate<Event> sealed) {
    Rulebook rulebook = stage.setup().rulebook();
    Map<Cell, Long> emitted = new LinkedHashMap<>();
    for (Event logged : stage.logs().get(agent).events().values()) {
      Event event = LateRecord.unwrapped(logged);
      if (sealed.test(logged) && event.timeMs() >= stage.mission().countsFromMs(agent)) {
        for (Rule rule : rulebook.rules()) {
          OracleRule stated = oracle.rule(rule.index());
          // Under a tolerance, a shortfall's totals hold only what is well inside.
          boolean hasTotals =
              stated.spec().steps().isEmpty()
                  && (!stated.spec().isShortfall() || stage.mission().tolerance().isNone());
          long amount = hasTotals ? stated.leastAmount(event) : 0;
          for (int zone : amount > 0 ? rule.places().holding(event) : Places.NONE) {
            if (stage.setup().placement().shardOf(rule.index(), zone) == sender.shard
                && stated.terms().counts(agent, zone, event.timeMs())
                && stated.terms().holds(agent, zone, event, 0)) {
              emitted.merge(
                  new Cell(
                      rule.index(), zone, rulebook.roster().squadOf(agent), event.timeMs() / 1000),
                  amount,
                  Amounts::plus);
            }
          }
        }
      }
    }
    emitted.forEach(
        (cell, amount) -> {
          if (amount > largest.getOrDefault(sender, Map.of()).getOrDefault(cell, 0L)) {
            stage
                .invariantChecker()
                .broken(
                    Invariant.COVERAGE_FOLLOWS_STATE,
                    "%s seals %d of agent %d in %s",
                    sender,
                    amount,
                    agent,
                    cell);
          }
        });
  }
}
