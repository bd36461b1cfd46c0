package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.regions.orders.MissionDivision;
import jigsaw.regions.orders.MissionSurvey;
import jigsaw.regions.orders.ShareRehearsals;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import org.jspecify.annotations.Nullable;

/** A regional cluster and a plain one, which are given the same logs and the same orders. */
final class TwinClusters {
  static final long WINDOW_MS = ThreeRegions.WINDOW_MS;
  private static final long LONGEST_LOOKBACK_MS = 6 * WINDOW_MS;

  private enum Shown {
    CLEAR,
    MARKED,
    VIOLATION,
    UNKNOWN,
    NOTHING;

    static Shown of(@Nullable Said said) {
      if (said == null) {
        return NOTHING;
      }
      Verdict verdict = said.verdict;
      return switch (verdict.answer()) {
        case CLEAR -> verdict.isAllClear() ? CLEAR : MARKED;
        case VIOLATION -> VIOLATION;
        case UNKNOWN -> UNKNOWN;
      };
    }
  }

  private record Window(String rule, String place, long second) {}

  /** With the names of the agents whose events it holds or doubts. */
  private record Said(Verdict verdict, Set<String> agents) {}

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

  void apply(List<RuleSpec> rules, long fromMs) {
    apply(files.withRules(rules), fromMs);
  }

  /** Gives an order that says its own time, and returns what it changed. */
  String order(String home, Administration.Change change) {
    AuditEntry entry = plain.order(plain.node("n1"), change);
    regional.order(home, change);
    runFor(0);
    return entry.changes().toString();
  }

  void orderAll(Administration.Change change) {
    plain.order(plain.node("n1"), change);
    Borderland.REGIONS.forEach(region -> regional.order(region, change));
    runFor(0);
  }

  /** Cancels all that is planned, which leaves those files. */
  void cancelPlans(Mission left) {
    files = left;
    Node node = plain.node("n1");
    node.control().current().plans().forEach(plan -> plain.order(node, Plans.cancel(plan.id())));
    for (String region : Borderland.REGIONS) {
      regional
          .configuration(region)
          .plans()
          .forEach(plan -> regional.await(regional.give(region, Plans.cancel(plan.id()))));
    }
    runFor(0);
  }

  /** Adds it to the roster, and starts it as it begins to serve. */
  void enrol(AgentSpec row) {
    apply(
        files.withAgents(Stream.concat(files.agents().stream(), Stream.of(row)).toList()),
        MissionChanges.SOON);
    runFor(regional.slice(row.region()).latestOrderedFromMs() - nowMs() - 1000);
    regional.startRobot(row.region(), row.name());
    plain.startRobot(plain.node("n1").control().current(), row.name());
    runFor(2000);
  }

  void leaveOutOfFiles(String agent) {
    files =
        files.withAgents(files.agents().stream().filter(row -> !row.name().equals(agent)).toList());
  }

  /**
   * Gives each region its share of whole files, by the steps of the node that takes the order.
   *
   * @return what that changed
   */
  String apply(Mission stated, long fromMs) {
    FilesBasis basis = new FilesBasis.Overwrite();
    MissionPatch patch = new MissionPatch(List.copyOf(MissionItems.of(stated).items()), stated);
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
    files = stated;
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
    List<String> changes =
        given.stream().flatMap(one -> regional.await(one).changes().stream()).toList();
    for (String region : shares.keySet().stream().limit(1).toList()) {
      long edgeMs =
          fromMs == MissionChanges.SOON ? regional.slice(region).latestOrderedFromMs() : fromMs;
      plain.order(plain.node("n1"), new MissionApplication(_ -> files, basis, false, edgeMs));
    }
    runFor(0);
    return changes.toString();
  }

  /** Whether the plain cluster calls the place broken in its last window but one. */
  boolean isBroken(String rule, String place) {
    long second = (nowMs() / WINDOW_MS * WINDOW_MS - 2 * WINDOW_MS - World.START_MS) / 1000;
    return Shown.of(shownBy(plain, plain.node("n1"), false).get(new Window(rule, place, second)))
        == Shown.VIOLATION;
  }

  /**
   * Heals all cuts. The owners' verdicts must then be the plain cluster's, and no region may show a
   * Violation at a foreign place that its owner does not.
   *
   * @param marksMayStand whether a place's home may not have heard in time that an agent broke its
   *     limits. For a lookback after such a breach, a marked Clear may then stand for another
   *     answer that names that agent
   */
  void assertAlike(boolean marksMayStand) {
    regional.world.network().heal();
    runFor(4 * WINDOW_MS - nowMs() % WINDOW_MS + WINDOW_MS / 2);
    Map<Window, Said> expected = shownBy(plain, plain.node("n1"), false);
    Map<Window, Said> owners = new LinkedHashMap<>();
    Map<Window, Said> proofs = new LinkedHashMap<>();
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
              Shown owner = Shown.of(owners.get(window));
              Shown right = Shown.of(expected.get(window));
              Set<String> offenders = offendersBefore(window, expected.keySet());
              if (marksMayStand
                  && (standsFor(owners.get(window), expected.get(window), offenders)
                      || standsFor(expected.get(window), owners.get(window), offenders))) {
                return;
              }
              if (owner != right) {
                differences.add(
                    window
                        + " is "
                        + describe(owners.get(window))
                        + ", and with no regions "
                        + describe(expected.get(window)));
              } else if (Shown.of(proofs.get(window)) == Shown.VIOLATION
                  && owner != Shown.VIOLATION) {
                differences.add(window + " is " + owner + ", and in another region a VIOLATION");
              }
            });
    assertThat(expected).isNotEmpty();
    assertThat(differences).isEmpty();
  }

  /**
   * Whether it is a Clear with the mark that an offender's part in the other answer leaves: a
   * contradiction for a Violation, and a question for a close call.
   */
  private static boolean standsFor(
      @Nullable Said marked, @Nullable Said other, Set<String> offenders) {
    if (marked == null
        || other == null
        || Shown.of(marked) != Shown.MARKED
        || Collections.disjoint(other.agents, offenders)) {
      return false;
    }
    return marked.verdict.contradicted()
        ? Shown.of(other) == Shown.VIOLATION
        : Shown.of(other) == Shown.UNKNOWN && !Collections.disjoint(marked.agents, offenders);
  }

  private static Set<String> offendersBefore(Window window, Set<Window> shown) {
    return shown.stream()
        .filter(other -> other.rule.equals("limits") && other.second <= window.second)
        .filter(offence -> 1000 * (window.second - offence.second) <= LONGEST_LOOKBACK_MS)
        .map(Window::place)
        .collect(Collectors.toSet());
  }

  private static String describe(@Nullable Said said) {
    return Shown.of(said) + (said == null ? "" : " " + said.agents + " " + said.verdict.missing());
  }

  /** Of limits it gives only the Violations. */
  private Map<Window, Said> shownBy(ThreeRegions cluster, Node node, boolean foreign) {
    long toMs = nowMs() / WINDOW_MS * WINDOW_MS - WINDOW_MS;
    Map<Window, Said> shown = new LinkedHashMap<>();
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
        Set<String> agents =
            Stream.concat(
                    run.events().stream().map(EventRange::agent),
                    run.missing().stream().map(Missing::agent))
                .map(names::agent)
                .collect(Collectors.toSet());
        for (long atMs = fromMs; atMs < run.toMs(); atMs += WINDOW_MS) {
          shown.put(
              new Window(
                  names.rule(run.rule()),
                  names.place(run.rule(), run.place()),
                  (atMs - World.START_MS) / 1000),
              new Said(run, agents));
        }
      }
    }
    return shown;
  }
}
