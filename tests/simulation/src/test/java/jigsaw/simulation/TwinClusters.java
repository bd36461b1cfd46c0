package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.host.sim.World;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.MissionApplication;
import jigsaw.mission.control.MissionChanges;
import jigsaw.mission.control.NothingToChangeException;
import jigsaw.mission.control.Outcome;
import jigsaw.mission.neighbour.MissionDivision;
import jigsaw.mission.neighbour.MissionSurvey;
import jigsaw.mission.neighbour.ShareRehearsals;
import jigsaw.mission.query.Selection;
import jigsaw.mission.query.Selector;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import jigsaw.server.Node;

/** A regional cluster and a plain one, which are given the same logs and the same orders. */
final class TwinClusters {
  static final long WINDOW_MS = ThreeRegions.WINDOW_MS;

  private enum Shown {
    CLEAR,
    MARKED,
    VIOLATION,
    UNKNOWN;

    static Shown of(Verdict verdict) {
      return switch (verdict.answer()) {
        case CLEAR -> verdict.isAllClear() ? CLEAR : MARKED;
        case VIOLATION -> VIOLATION;
        case UNKNOWN -> UNKNOWN;
      };
    }
  }

  private record Window(String rule, String place, long second) {}

  final ThreeRegions regional;
  private final ThreeRegions plain;

  /** As the operator's files state it. */
  private Mission files;

  TwinClusters(long seed, Mission mission) {
    regional = new ThreeRegions(seed, mission, SummedZone.MOST_GUESTS);
    plain = ThreeRegions.undivided(seed, mission);
    files = plain.founding.whole();
    runFor(WINDOW_MS - regional.world.wallMs() % WINDOW_MS + 500);
  }

  Mission files() {
    return files;
  }

  long nowMs() {
    return Math.max(regional.world.wallMs(), plain.world.wallMs());
  }

  void runFor(long lengthMs) {
    long untilMs = nowMs() + lengthMs;
    Stream.of(regional, plain).forEach(one -> one.world.runFor(untilMs - one.world.wallMs()));
  }

  void robot(String name, Consumer<ThreeRegions.Robot> action) {
    Stream.of(regional, plain).forEach(one -> action.accept(one.robot(name)));
  }

  void apply(List<RuleSpec> rules) {
    apply(rules, MissionChanges.SOON);
  }

  /** Gives each region its share of whole files, by the steps of the node that takes the order. */
  void apply(List<RuleSpec> rules, long fromMs) {
    files = files.withRules(rules);
    FilesBasis basis = new FilesBasis.Overwrite();
    MissionPatch patch = new MissionPatch(List.copyOf(MissionItems.of(files).items()), files);
    SequencedMap<String, SurveyAnswer> answers = new LinkedHashMap<>();
    for (String region : Borderland.REGIONS) {
      answers.put(
          region, MissionSurvey.answer(regional.configuration(region), MissionSurvey.write(patch)));
    }
    Map<String, StoredShare> shares =
        new MissionDivision(
                regional.configuration("west"),
                "",
                new MissionDivision.Request(patch, true, basis),
                answers)
            .shares();
    List<ShareRehearsal> rehearsals = new ArrayList<>();
    StoredShare.Builder common =
        StoredShare.newBuilder().setAsOfMs(nowMs() + MissionChanges.REGIONS_LEAD_MS);
    for (String region : Borderland.REGIONS) {
      Configuration before = regional.configuration(region);
      try {
        Outcome rehearsed =
            MissionDivision.orderOf(
                    Objects.requireNonNull(shares.get(region)), basis, false, fromMs)
                .applyTo(before, nowMs());
        rehearsals.add(ShareRehearsals.of(before, rehearsed.next()));
      } catch (NothingToChangeException _) {
        shares.remove(region);
        rehearsals.add(ShareRehearsals.of(before, before));
      }
    }
    common.setTurnover(ShareRehearsals.together(rehearsals));
    List<CompletableFuture<AuditEntry>> given = new ArrayList<>();
    shares.forEach(
        (region, share) ->
            given.add(
                regional.give(
                    region,
                    MissionDivision.orderOf(
                        share.toBuilder().mergeFrom(common.build()).build(),
                        basis,
                        false,
                        fromMs))));
    given.forEach(regional::await);
    for (String region : shares.keySet().stream().limit(1).toList()) {
      long edgeMs =
          fromMs == MissionChanges.SOON ? regional.slice(region).latestOrderedFromMs() : fromMs;
      plain.order(plain.node("n1"), new MissionApplication(_ -> files, basis, false, edgeMs));
    }
    runFor(0);
  }

  /** Whether the plain cluster calls the place broken in its last window but one. */
  boolean isBroken(String rule, String place) {
    long second = (nowMs() / WINDOW_MS * WINDOW_MS - 2 * WINDOW_MS - World.START_MS) / 1000;
    return shownBy(plain, plain.node("n1"), false).get(new Window(rule, place, second))
        == Shown.VIOLATION;
  }

  /**
   * Heals all cuts. The owners' verdicts must then be the plain cluster's, and no region may show a
   * Violation at a foreign place that its owner does not.
   *
   * @param marksMayStand whether an agent has broken its limits where a place's home could not hear
   *     of it, so that a marked Clear may stand for a Violation
   */
  void assertAlike(boolean marksMayStand) {
    regional.world.network().heal();
    runFor(4 * WINDOW_MS - nowMs() % WINDOW_MS + WINDOW_MS / 2);
    Map<Window, Shown> expected = shownBy(plain, plain.node("n1"), false);
    Map<Window, Shown> owners = new LinkedHashMap<>();
    Map<Window, Shown> proofs = new LinkedHashMap<>();
    for (String region : Borderland.REGIONS) {
      owners.putAll(shownBy(regional, regional.any(region), false));
      proofs.putAll(shownBy(regional, regional.any(region), true));
    }
    List<String> differences = new ArrayList<>();
    Stream.of(expected, owners, proofs)
        .flatMap(all -> all.keySet().stream())
        .distinct()
        .forEach(
            window -> {
              Shown owner = owners.get(window);
              Shown right = expected.get(window);
              if (owner != right
                  && !(marksMayStand && owner == Shown.MARKED && right == Shown.VIOLATION)) {
                differences.add(window + " is " + owner + ", and with no regions " + right);
              } else if (proofs.get(window) == Shown.VIOLATION && owner != Shown.VIOLATION) {
                differences.add(window + " is " + owner + ", and in another region a VIOLATION");
              }
            });
    assertThat(expected).isNotEmpty();
    assertThat(differences).isEmpty();
  }

  /** Of limits it gives only the Violations. */
  private Map<Window, Shown> shownBy(ThreeRegions cluster, Node node, boolean foreign) {
    long toMs = nowMs() / WINDOW_MS * WINDOW_MS - WINDOW_MS;
    Map<Window, Shown> shown = new LinkedHashMap<>();
    List<Verdict> runs = cluster.scan(node, new Selection(Selection.EVERY_RULE, "", 0, toMs));
    Mission mission = node.control().current().mission();
    Names names = new Names(mission);
    for (Verdict run : runs) {
      if (Selector.isForeign(mission, run.rule(), run.place()) == foreign
          && (run.rule() != Verdict.LIMITS || run.answer() == Answer.VIOLATION)) {
        long fromMs =
            foreign
                ? Selector.provedPart(mission, run).map(Verdict::fromMs).orElse(run.toMs())
                : run.fromMs();
        for (long atMs = fromMs; atMs < run.toMs(); atMs += WINDOW_MS) {
          shown.put(
              new Window(
                  names.rule(run.rule()),
                  names.place(run.rule(), run.place()),
                  (atMs - World.START_MS) / 1000),
              Shown.of(run));
        }
      }
    }
    return shown;
  }
}
