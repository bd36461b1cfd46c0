package jigsaw.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.SliceUnion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import org.jspecify.annotations.Nullable;

/** Orders on every side of the borders, whatever is cut, and the judgement of what they made. */
final class RegionOrders {
  static final long LENGTH_MS = 24_000;

  private final Stage whole;
  private final List<SimRegion> regions;
  private final Random random;
  private final Map<SimRegion, OrderSender> senders = new LinkedHashMap<>();
  private final Set<SimRegion> ordering = new HashSet<>();
  private final Set<SimRegion> toGrow = new HashSet<>();
  private @Nullable SimRegion paused;
  private int agentCount;

  /** Each region amends its own places and roster twice. */
  RegionOrders(Stage whole, List<SimRegion> regions, StandDownSchedule servingPeriods) {
    this.whole = whole;
    this.regions = regions;
    random = new Random(whole.random().nextLong());
    agentCount = whole.setup().agentCount();
    for (SimRegion region : regions) {
      OrderSender sender = new OrderSender(region.stage(), region.nodes(), () -> {});
      senders.put(region, sender);
      sender.after(random.nextInt(7000), () -> amend(region, sender, 2));
      servingPeriods.order(region.stage(), sender);
    }
    startNewRobots();
  }

  /** Each region gains a shard before its first amendment. */
  void gainShards() {
    toGrow.addAll(regions);
  }

  String awaited(SimRegion region) {
    if (hasPending(region)) {
      return "the end of a pending order";
    }
    Mission slice = region.nodes().configuration().mission();
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      if (slice.isGuest(agent) && !slice.service(agent).leaves() && !isAtItsHome(slice, agent)) {
        return "the outcome of the order for " + slice.agents().get(agent).name();
      }
    }
    return Objects.requireNonNull(senders.get(region)).awaited();
  }

  private boolean isAtItsHome(Mission slice, int guest) {
    Mission home =
        regions.stream()
            .filter(one -> one.name().equals(slice.homeOfAgent(guest)))
            .findAny()
            .orElseThrow()
            .nodes()
            .configuration()
            .mission();
    int agent = new Roster(home).agentNamed(slice.agents().get(guest).name());
    return agent >= 0 && home.joinsMs(agent) == slice.joinsMs(guest);
  }

  /** That region's operators begin no order until this is called again. */
  void pauseIn(@Nullable SimRegion region) {
    paused = region;
  }

  String awaitedInPause() {
    // One try may have been refused while another is still being prepared.
    return ordering.contains(paused) || (paused != null && hasPending(paused))
        ? "an order is open"
        : "";
  }

  private static boolean hasPending(SimRegion region) {
    return region.nodes().configuration().settings().keySet().stream()
        .anyMatch(one -> one.startsWith("pending/"));
  }

  private void amend(SimRegion region, OrderSender sender, int timesLeft) {
    if (region.equals(paused)) {
      sender.after(500, () -> amend(region, sender, timesLeft));
      return;
    }
    ordering.add(region);
    if (toGrow.remove(region)) {
      NodeOrders.gainShards(
          region.stage(),
          region.nodes(),
          sender,
          1,
          () -> {
            ordering.remove(region);
            amend(region, sender, timesLeft);
          });
      return;
    }
    Mission own = StatedMission.latest(region.nodes().configuration().mission());
    Mission stated = RandomChange.inRegion(own, region.name(), agentCount++, random);
    sender.give(
        region.name() + " " + timesLeft,
        MissionChanges.apply(stated, MissionChanges.SOON),
        _ -> {
          ordering.remove(region);
          if (timesLeft > 1) {
            sender.after(random.nextInt(3000), () -> amend(region, sender, timesLeft - 1));
          }
        });
  }

  private void startNewRobots() {
    regions.forEach(region -> region.addNewRobots(whole.mission().rules(), random));
    whole.world().after(100, this::startNewRobots);
  }

  /** The mission that the regions' own parts now make together. */
  Mission joined() {
    List<Mission> slices =
        regions.stream().map(one -> one.nodes().configuration().mission()).toList();
    Mission union = SliceUnion.of(slices);
    // The check makes a new oracle at each change, and no one slice has the times of all.
    List<Long> changesMs =
        slices.stream()
            .flatMap(slice -> slice.history().changesFromMs().stream())
            .distinct()
            .sorted()
            .toList();
    return union.withContent(
        union.agents(),
        union.areas(),
        union.rules(),
        new MissionHistory(changesMs, union.history().services(), Map.of()));
  }

  void judge(List<Verdict> finals) {
    Mission latest = joined();
    Map<Integer, SentLog> logs = new TreeMap<>();
    Copies copies = new Copies(latest, 0);
    List<Verdict> shown = new ArrayList<>();
    for (SimRegion region : regions) {
      SliceNumbers numbers = region.numbers(latest);
      for (SimRobot robot : region.robots()) {
        logs.put(numbers.agent(robot.index()), region.stage().logs().get(robot.index()));
        copies.addAll(region.stage().copies(), robot.index(), numbers.agent(robot.index()));
      }
      for (Run.Seen seen : region.reader().seen()) {
        shown.addAll(numbers.byWindow(seen.verdict()));
      }
    }
    // An order that was abandoned leaves a guest who never served.
    for (int agent = logs.size(); agent < latest.agents().size(); agent++) {
      logs.put(agent, new SentLog(agent, latest, whole.world(), whole.invariantChecker(), copies));
    }
    Stage stage =
        new Stage(
            whole.world(),
            whole.setup(),
            whole.invariantChecker(),
            copies,
            List.copyOf(logs.values()),
            0);
    stage.noteHistory(latest);
    ChangedMissionCheck check =
        new ChangedMissionCheck(stage, latest, Set.of(), _ -> new RangeSet(), _ -> Mission.NO_END);
    check.judgeShown(shown, finals);
    check.judgeFinal(finals);
  }
}
