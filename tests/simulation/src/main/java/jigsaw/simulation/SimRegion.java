package jigsaw.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Host;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;

/**
 * One region of a {@link RegionRun}. It has a {@link Stage} of its own, in its slice's numbering,
 * so the faults and checks of a single cluster work on it unchanged.
 */
final class SimRegion {
  private final Stage stage;
  private final SliceNumbers numbers;
  private final SimNodes nodes;
  private final Faults faults;
  private final FeedReader reader;
  private final FeedReader restlessReader;
  private final Poller poller;
  private final Shown shown;
  private final Map<String, JournalTap> standInTaps = new HashMap<>();
  private final List<SimRobot> robots = new ArrayList<>();
  private final Set<SimRobot> readBack = new HashSet<>();

  /** Adds its nodes' machines to the world. */
  SimRegion(Stage whole, Configuration first, Supervisor supervisor) {
    Mission slice = first.mission();
    numbers = new SliceNumbers(slice, whole.mission());
    Trace actions = new Trace(slice);
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      for (Event action :
          slice.isDelegate(agent)
              ? List.<Event>of()
              : whole.setup().actions().log(numbers.agent(agent)).events()) {
        actions.add(agent, action);
      }
    }
    stage = whole.ofRegion(whole.setup().with(slice, actions, first.placement()));
    nodes = new SimNodes(stage, first, 0);
    faults = new Faults(stage, nodes, supervisor);
    shown = new Shown(stage, this::isForeign);
    reader = new FeedReader(stage, nodes, shown, false);
    restlessReader = new FeedReader(stage, nodes, shown, true);
    poller = new Poller(stage, nodes, shown);
  }

  /** After all regions' nodes, since a node's name gives its machine. */
  void addRobots() {
    IntStream.range(0, stage.setup().agentCount())
        .filter(agent -> !stage.mission().isGuest(agent))
        .forEach(agent -> robots.add(new SimRobot(stage, agent)));
  }

  String name() {
    return stage.mission().homes().own();
  }

  Stage stage() {
    return stage;
  }

  /** With the places that an out-of-bounds agent has had copied since the start. */
  SliceNumbers numbers() {
    return numbers(numbers.whole());
  }

  /** The same for a mission that has changed. */
  SliceNumbers numbers(Mission whole) {
    return new SliceNumbers(nodes.configuration().mission(), whole);
  }

  /** Starts the robots that orders have added. They work at the places of these rules. */
  void addNewRobots(List<RuleSpec> rules, Random random) {
    Configuration known = nodes.configuration();
    Mission latest = known.mission();
    // A take-over may have lost the latest guests, whose numbers are then given out again.
    int kept =
        Math.max(
            stage.setup().agentCount(),
            robots.stream().mapToInt(SimRobot::index).max().orElse(0) + 1);
    if (nodes.isTakenOver()) {
      stage.logs().subList(kept, stage.logs().size()).clear();
    }
    for (int agent = stage.logs().size(); agent < latest.agents().size(); agent++) {
      stage
          .logs()
          .add(new SentLog(agent, latest, stage.world(), stage.invariantChecker(), stage.copies()));
      if (!latest.isGuest(agent)) {
        Trace actions = RandomLog.trace(ChangeRun.partFrom(latest, agent, rules), random, true, 3);
        robots.add(
            new SimRobot(
                stage.with(stage.setup().with(latest, actions, known.placement())), agent));
        stage.invariantChecker().note("agent joins", latest.agents().get(agent));
      }
    }
  }

  /**
   * A stand-in's syncs count as those of the node whose image it runs, which it follows in the
   * placement.
   */
  Host tapStandIn(Host host, String name, Placement placement) {
    return standInTaps
        .computeIfAbsent(
            name, _ -> new JournalTap(stage, placement.indexOf(name) - stage.setup().nodeCount()))
        .around(host);
  }

  void expectTakeOver() {
    shown.expectTakeOver();
  }

  /** Its readers and operators follow a take-over. */
  void passTo(SimRegion partner, RegionMap.Region entry) {
    nodes.replaceBy(Partners.inService(entry).map(Placement.Node::name).toList(), partner.nodes);
    shown.takenOver();
    reader.followTakeOver();
    restlessReader.followTakeOver();
  }

  SimNodes nodes() {
    return nodes;
  }

  List<Integer> machines() {
    return IntStream.range(0, nodes.size()).map(stage::machineOf).boxed().toList();
  }

  void judgeAcknowledgements(long promptFromMs) {
    FinalCheck.judgeAcknowledgements(stage, promptFromMs);
  }

  Faults faults() {
    return faults;
  }

  FeedReader reader() {
    return reader;
  }

  Poller poller() {
    return poller;
  }

  List<SimRobot> robots() {
    return robots;
  }

  String awaitedRobots() {
    return robots.stream().allMatch(SimRobot::finished) ? "" : "a robot has not finished";
  }

  /** Empty once some node has given back all of each robot's log. Call it until then. */
  String awaitedEvidence() {
    List<SimRobot> unread = robots.stream().filter(robot -> !readBack.contains(robot)).toList();
    for (SimRobot robot : unread) {
      for (int node = 0; node < nodes.size(); node++) {
        new EvidenceQuery(stage, nodes, node, robot.index(), () -> readBack.add(robot)).readFrom(1);
      }
    }
    return unread.isEmpty() ? "" : "no node gives the log of agent " + unread.getFirst().index();
  }

  boolean isForeign(Verdict record) {
    return record.rule() != Verdict.LIMITS
        && nodes.configuration().mission().isForeign(record.rule(), record.place());
  }
}
