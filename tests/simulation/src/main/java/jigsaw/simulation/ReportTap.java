package jigsaw.simulation;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Amounts;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleRule;
import jigsaw.judge.oracle.Trace;
import jigsaw.rules.budget.SquadTotal;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;

/** Holds every report from a replica to a shard against what is on the disks at that moment. */
final class ReportTap {
  private final Stage stage;
  private final ReportedSeals seals;
  private final ReportOrder order;

  /** It has no events, and only says what each rule counts. */
  private final Oracle oracle;

  ReportTap(Stage stage, ReportedSeals seals) {
    this.seals = seals;
    this.oracle = new Oracle(new Trace(stage.mission()));
    this.order = new ReportOrder(stage, oracle);
    this.stage = stage;
  }

  void see(int from, String topic, byte[] message) {
    if (topic.startsWith("shard-out/")
        && FromShard.read(message) instanceof FromShard.Forgotten lost) {
      stage
          .invariantChecker()
          .broken(Invariant.ACKNOWLEDGED_REPORT_IS_KEPT, "node %d says %s", from, lost);
    }
    boolean toShard = topic.startsWith("shard-in");
    if (toShard && ToShard.read(message) instanceof ToShard.Urgent sent) {
      checkTotals(from, Report.read(stage.setup().rulebook(), new ByteReader(sent.report())));
    }
    if (toShard
        && ToShard.read(message) instanceof ToShard.Relayed relayed
        && relayed.node() == from) {
      see(from, topic, relayed.toShard());
    }
    if (topic.startsWith("shard-in/") && ToShard.read(message) instanceof ToShard.Numbered sent) {
      Report report = Report.read(stage.setup().rulebook(), new ByteReader(sent.report()));
      report.coverage().forEach(coverage -> check(from, coverage));
      report.outlines().forEach(outline -> check(from, outline));
      order.see(from, Integer.parseInt(topic.substring("shard-in/".length())), sent, report);
      checkTotals(from, report);
    }
  }

  private void checkTotals(int from, Report report) {
    for (Fact fact : report.facts()) {
      if (fact instanceof SquadTotal total) {
        check(from, total);
      }
    }
  }

  private void check(int from, Coverage coverage) {
    seals.reported(from, coverage.agent(), coverage.sealedThroughMs());
    int agent = coverage.agent();
    RangeSet claimed = RangeSet.of(1, coverage.sealedSeq());
    claimed.addAll(coverage.received());
    for (long seq = claimed.nextPresent(1);
        seq <= claimed.max();
        seq = claimed.nextPresent(seq + 1)) {
      requireDurable(from, coverage, Copies.Item.event(agent, seq));
    }
    long window = stage.mission().windowOf(coverage.markedEndMs()) - 1;
    if (window >= stage.mission().firstWindow()) {
      requireDurable(from, coverage, Copies.Item.marker(agent, window));
      Marker marker = stage.logs().get(agent).markers().get(window);
      if (marker == null || marker.lastSeq() != coverage.sealedSeq()) {
        stage
            .invariantChecker()
            .broken(Invariant.COVERAGE_IS_DURABLE, "%s rests on %s", coverage, marker);
      }
    }
  }

  private void check(int from, Outline outline) {
    long window = stage.mission().windowOf(outline.markedThroughMs()) - 1;
    for (int agent : stage.setup().rulebook().roster().members(outline.squad())) {
      if (window < stage.mission().firstWindow() || stage.mission().service(agent).leaves()) {
        continue;
      }
      seals.reported(from, agent, outline.markedThroughMs());
      // A later marker seals the window as well.
      if (stage.logs().get(agent).markers().keySet().stream()
          .noneMatch(later -> later >= window && isDurable(Copies.Item.marker(agent, later)))) {
        stage
            .invariantChecker()
            .broken(
                Invariant.COVERAGE_IS_DURABLE,
                "node %d reports %s without agent %d's marker",
                from,
                outline,
                agent);
      }
    }
  }

  private void check(int from, SquadTotal total) {
    OracleRule rule = oracle.rule(total.rule());
    long emitted = 0;
    for (int agent : stage.setup().rulebook().roster().members(total.squad())) {
      for (Event logged : stage.logs().get(agent).events().values()) {
        Event event = LateRecord.unwrapped(logged);
        if (event.timeMs() / 1000 == total.second()
            && isDurable(Copies.Item.event(agent, event.seq()))) {
          emitted = Amounts.plus(emitted, rule.leastAmount(event));
        }
      }
    }
    if (total.total() > emitted) {
      stage
          .invariantChecker()
          .broken(Invariant.EVENT_COUNTS_ONCE, "node %d reports %s of %d", from, total, emitted);
    }
  }

  private void requireDurable(int from, Coverage coverage, Copies.Item item) {
    if (!isDurable(item)) {
      stage
          .invariantChecker()
          .broken(
              Invariant.COVERAGE_IS_DURABLE, "node %d reports %s without %s", from, coverage, item);
    }
  }

  private boolean isDurable(Copies.Item item) {
    return stage.copies().durableMicros(item) <= stage.world().nowMicros();
  }
}
