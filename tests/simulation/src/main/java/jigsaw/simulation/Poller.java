package jigsaw.simulation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.api.feed.Selection;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.node.roles.Node;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;

/** Asks any node for all verdicts, or for the rules' roll-ups. */
final class Poller {
  private record ClearRollup(int rule, Rollup rollup) {}

  private final Stage stage;
  private final SimNodes cluster;
  private final Shown shown;
  private final List<Run.Poll> polls = new ArrayList<>();
  private final Set<ClearRollup> clearRollups = new LinkedHashSet<>();

  Poller(Stage stage, SimNodes cluster, Shown shown) {
    this.stage = stage;
    this.cluster = cluster;
    this.shown = shown;
  }

  List<Run.Poll> polls() {
    return polls;
  }

  /** The reader hears only an answer in which every shard was available. */
  void poll(Consumer<List<Verdict>> reader) {
    Node node = cluster.anyNode();
    if (node != null) {
      new Scan(
              node.missionTier().mission(),
              node.missionTier().queries().verdicts(Selection.ALL),
              reader)
          .next();
    }
  }

  void rollUp() {
    Node node = cluster.anyNode();
    if (node != null) {
      Shown.Floor floor = shown.floor();
      cluster.whenDone(
          node.missionTier().queries().rollups(Rollup.Level.RULE, Selection.ALL),
          rollups -> rollups.forEach(rollup -> take(floor, rollup)));
      // The status itself asserts that its counts add up to the mission's places.
      cluster.whenDone(
          node.missionTier()
              .queries()
              .status()
              .handle((_, failure) -> Optional.ofNullable(failure)),
          failure ->
              failure.ifPresent(
                  cause ->
                      stage
                          .invariantChecker()
                          .broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "%s", cause)));
    }
  }

  /** Once everything is decided and shown. */
  void checkRollups() {
    for (ClearRollup clear : clearRollups) {
      if (clear.rollup.unavailable() || !shown.allClear(clear.rule, clear.rollup)) {
        stage.invariantChecker().broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "%s", clear.rollup);
      }
    }
  }

  private void take(Shown.Floor floor, Rollup rollup) {
    int rule = stage.mission().rules().stream().map(RuleSpec::name).toList().indexOf(rollup.name());
    if (rule >= 0) {
      shown.rolledUp(floor, rule, rollup);
      if (rollup.answer() == Answer.CLEAR) {
        clearRollups.add(new ClearRollup(rule, rollup));
      }
    }
  }

  private final class Scan {
    private final Mission known;
    private final VerdictScan pages;
    private final Consumer<List<Verdict>> reader;
    private final Shown.Floor floor = shown.floor();
    private final long askedMs = stage.world().wallMs();
    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Verdict.Subject> unavailable = new ArrayList<>();

    Scan(Mission known, VerdictScan pages, Consumer<List<Verdict>> reader) {
      this.known = known;
      this.pages = pages;
      this.reader = reader;
    }

    void next() {
      cluster.whenDone(pages.next(), this::take);
    }

    private void take(VerdictScan.Page page) {
      verdicts.addAll(page.verdicts());
      unavailable.addAll(page.unavailable());
      if (!page.last()) {
        next();
        return;
      }
      stage
          .invariantChecker()
          .note(unavailable.isEmpty() ? "query" : "query, partly unavailable", "");
      shown.polled(floor, page.unconfirmed() ? known : null, verdicts, unavailable);
      // Its order among the answers is checked above; the judge checks that its records are true.
      polls.add(
          new Run.Poll(
              (double) askedMs, (double) stage.world().wallMs(), (_, _) -> false, verdicts));
      if (unavailable.isEmpty() && !page.unconfirmed()) {
        reader.accept(verdicts);
      }
    }
  }
}
