package jigsaw.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.node.roles.Node;

/** Watches what every node lets expire during a run with retention, and judges it at the end. */
final class ExpiryWatch {
  private static final long LOOK_EVERY_MS = 150;
  private static final long PATIENCE_MS = 20_000;

  private final Stage stage;
  private final SimNodes cluster;
  private final Faults faults;
  private final long keepMs;

  /** By agent, all that has been expired on any node at any time. */
  private final Map<Integer, RangeSet> expired = new TreeMap<>();

  ExpiryWatch(Stage stage, SimNodes cluster, Faults faults, long keepMs) {
    this.stage = stage;
    this.cluster = cluster;
    this.faults = faults;
    this.keepMs = keepMs;
    look();
  }

  private void look() {
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      for (int agent = 0; node != null && agent < stage.logs().size(); agent++) {
        cluster.whenDone(node.squads().base(agent), base -> base.ifPresent(this::see));
      }
    }
    stage.world().after(LOOK_EVERY_MS, this::look);
  }

  private void see(LogBase base) {
    RangeSet news = base.expiredEvents().minus(expiredOf(base.agent()));
    expiredOf(base.agent()).addAll(news);
    for (Copies.Item item : Copies.Item.all(base.agent(), news, new RangeSet())) {
      stage.invariantChecker().note("event expires", item);
      long ageMs = (stage.world().nowMicros() - stage.copies().firstMicros(item)) / 1000;
      // Faults can hold up the sync of what has arrived, and make clocks wrong.
      if (stage.copies().durableMicros(item) > stage.world().nowMicros()
          || (ageMs < keepMs && stage.setup().severity() == Setup.Severity.NONE)) {
        wrong(
            "%s expires %d ms after it was %s"
                .formatted(item, ageMs, stage.copies().describe(item)));
      }
    }
    if (!base.keptEvents().isEmpty()) {
      stage.invariantChecker().note("events are kept", base.agent());
    }
  }

  /** Holds all that was ever shown against all that ever expired. */
  void judge(Mission mission, List<Verdict> shown) {
    Set<Integer> ruledOut = new HashSet<>();
    for (Verdict verdict : shown) {
      if (verdict.rule() == Verdict.LIMITS && mission.service(verdict.place()).leaves()) {
        ruledOut.add(verdict.place());
      }
    }
    for (Verdict verdict : shown) {
      boolean late = isBrokenByARuledOutPiece(verdict, ruledOut);
      for (EventRange range : verdict.events()) {
        if (!late && expiredOf(range.agent()).intersects(range.first(), range.last())) {
          wrong(
              "%s of agent %d expired, but see %s"
                  .formatted(expiredOf(range.agent()), range.agent(), verdict));
        }
      }
      if (verdict.missing().stream()
          .anyMatch(
              gap ->
                  gap.cause() == Missing.Cause.EXPIRED
                      && (verdict.answer() != Answer.CLEAR || !ruledOut.contains(gap.agent())))) {
        boolean added = looksBackBeforeItsPlace(mission, verdict);
        stage
            .invariantChecker()
            .note(
                added ? "an added place's past has expired" : "a lost window's past was skipped",
                verdict);
        if (!added && shown.stream().noneMatch(earlier -> wasReserved(verdict, earlier))) {
          wrong("expiry has cost a verdict: " + verdict);
        }
      }
    }
  }

  /**
   * Nothing waits for an agent that has left and then breaks its limits, so what its pieces
   * complete may have expired by then.
   */
  private static boolean isBrokenByARuledOutPiece(Verdict verdict, Set<Integer> offenders) {
    return (!verdict.contradicts().isEmpty() || verdict.evidence() == Evidence.LOST)
        && verdict.events().stream().anyMatch(range -> offenders.contains(range.agent()));
  }

  private static boolean looksBackBeforeItsPlace(Mission mission, Verdict verdict) {
    RuleSpec rule = mission.rules().get(verdict.rule());
    Span span = rule.places().get(verdict.place()).span();
    return span.changeNumber() > 0
        && verdict.toMs() - mission.windowMs() - rule.withinMs() <= span.fromMs();
  }

  private static boolean wasReserved(Verdict verdict, Verdict earlier) {
    return earlier.rule() == verdict.rule()
        && earlier.place() == verdict.place()
        && earlier.fromMs() < verdict.toMs()
        && verdict.fromMs() < earlier.toMs()
        && ChangeRun.isDeclaredLost(earlier);
  }

  /**
   * Every replica gives every acknowledged event as it was sent or as expired, and the markers that
   * seal it.
   */
  void readEveryReplica() {
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS, this::checkMarkers);
  }

  private void checkMarkers(List<Integer> pair, Runnable fine) {
    Node node = cluster.node(pair.getFirst());
    if (node != null) {
      cluster.whenDone(
          node.squads().base(pair.getLast()),
          base ->
              collectMarkers(
                  node,
                  pair.getLast(),
                  0,
                  new TreeSet<>(Set.of(0L)),
                  seals -> {
                    RangeSet kept = base.map(LogBase::keptEvents).orElseGet(RangeSet::new);
                    if (IntStream.range(0, kept.rangeCount())
                        .allMatch(
                            i ->
                                seals.contains(kept.first(i) - 1)
                                    && seals.contains(kept.last(i)))) {
                      fine.run();
                    }
                  }));
    }
  }

  private void collectMarkers(
      Node node, int agent, long fromWindow, Set<Long> seals, Consumer<Set<Long>> all) {
    cluster.whenDone(
        node.squads().markers(agent, fromWindow),
        markers -> {
          markers.forEach(marker -> seals.add(marker.lastSeq()));
          if (markers.isEmpty()) {
            all.accept(seals);
          } else {
            collectMarkers(node, agent, markers.getLast().window() + 1, seals, all);
          }
        });
  }

  /**
   * Never deleting would be safe, so each replica must come to a base near what the shards need.
   */
  void awaitExpiry(Mission mission) {
    if (faults.nodeClocksWereWrong()) {
      return;
    }
    Roster roster = new Roster(mission);
    Set<List<Integer>> done = new HashSet<>();
    stage.await(
        Invariant.EVIDENCE_EXPIRES,
        PATIENCE_MS,
        () -> {
          String late = "";
          for (int agent = 0; agent < stage.logs().size(); agent++) {
            for (int index : cluster.placement().squadReplicas().get(roster.squadOf(agent))) {
              List<Integer> pair = List.of(index, agent);
              if (!done.contains(pair)) {
                checkBase(
                    mission,
                    Objects.requireNonNull(cluster.node(index)),
                    agent,
                    () -> done.add(pair));
                late = "node %d keeps too much of agent %d".formatted(index, agent);
              }
            }
          }
          return late;
        });
  }

  private void checkBase(Mission mission, Node node, int agent, Runnable fine) {
    var _ =
        node.missionTier()
            .needs()
            .thenAcceptBoth(
                node.squads().base(agent),
                (shards, base) -> {
                  NeededEvidence needs = new NeededEvidence();
                  shards.forEach(shard -> needs.addAll(shard.needs()));
                  long dueWindow =
                      stage.logs().get(agent).markers().values().stream()
                          .filter(marker -> mission.endOf(marker.window() + 2) <= needs.fromMs())
                          .filter(marker -> marker.lastSeq() < needs.fromSeq(agent))
                          .filter(this::hasArrivedWhole)
                          .filter(
                              marker ->
                                  !mission
                                      .service(agent)
                                      .isOverBy(mission.startOf(marker.window())))
                          .mapToLong(Marker::window)
                          .max()
                          .orElse(-1);
                  if (base.map(own -> own.marker().window()).orElse(-1L) >= dueWindow) {
                    fine.run();
                  }
                });
  }

  /** Not so for the last markers that a robot sent before its spool was wiped. */
  private boolean hasArrivedWhole(Marker marker) {
    return Copies.Item.all(
            marker.agent(),
            RangeSet.of(1, marker.lastSeq()),
            RangeSet.of(marker.window(), marker.window()))
        .stream()
        .allMatch(item -> stage.copies().durableMicros(item) <= stage.world().nowMicros());
  }

  RangeSet expiredOf(int agent) {
    return expired.computeIfAbsent(agent, _ -> new RangeSet());
  }

  private void wrong(String what) {
    stage.invariantChecker().broken(Invariant.ONLY_THE_UNNEEDED_EXPIRES, "%s", what);
  }
}
