package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;

/** Decides whose links are jammed, and when. One agent's outages never overlap. */
final class Jamming {
  private static final double JAMMED_SHARE = 0.02;
  private static final long MEDIAN_MS = 10_000;
  private static final double LOG_SPREAD = 1.3;
  private static final long LONGEST_MS = 600_000;
  private static final double JAMMER_SHARE = 0.5;
  private static final int MAX_AROUND_JAMMER = 20;
  private static final long STEP_MS = 97;

  /** Keeps the return from the dark off a window's edge. */
  private static final long RETURN_OFFSET_MS = 3700;

  private final Workload workload;
  private final Fleet fleet;
  private final SplittableRandom random;
  private final List<Outage> outages = new ArrayList<>();
  private final List<Outage> hiding = new ArrayList<>();
  private final @Nullable Outage dark;

  Jamming(Workload workload, Fleet fleet, SplittableRandom random) {
    this.workload = workload;
    this.fleet = fleet;
    this.random = random;
    dark = workload.preset() == Preset.DEMO ? null : darken();
  }

  /** The long outage of a whole squad or region. Its agents are the last of the roster. */
  @Nullable Outage dark() {
    return dark;
  }

  boolean isDark(PlannedAgent member, long timeMs) {
    return dark != null
        && member.index >= dark.agents().getFirst()
        && timeMs >= dark.fromMs()
        && timeMs < dark.toMs();
  }

  /** When the mission must start to hold the whole of the dark spell. */
  long startsMs() {
    long firstMs = Math.min(workload.liveFromMs(), dark == null ? Long.MAX_VALUE : dark.fromMs());
    return Math.floorDiv(firstMs, Workload.WINDOW_MS) * Workload.WINDOW_MS;
  }

  /** Jams the agent from a little before this time to some seconds after, if its link is free. */
  boolean hide(PlannedAgent member, long timeMs) {
    long fromMs = Math.max(workload.liveFromMs(), timeMs - random.nextLong(500, 4000));
    long toMs = Math.min(workload.endsMs() - 1, timeMs + random.nextLong(7000, 9000));
    if (!member.link.isFree(fromMs, toMs)) {
      return false;
    }
    hiding.add(add(fromMs, toMs, List.of(member), false));
    return true;
  }

  /**
   * Starts a jam whenever too few agents are jammed, and returns all outages in order. It begins
   * long before the live part, so that the jams under way then have their usual mix of lengths.
   */
  List<Outage> fill(List<Route> routes) {
    double target = JAMMED_SHARE * fleet.members.size();
    int maxGroup = (int) Math.clamp(target / 4, 1, MAX_AROUND_JAMMER);
    List<Route.Follower> followers = routes.stream().map(Route::follow).toList();
    hiding.sort(Comparator.comparingLong(Outage::fromMs));
    Deque<Outage> coming = new ArrayDeque<>(hiding);
    PriorityQueue<Outage> active = new PriorityQueue<>(Comparator.comparingLong(Outage::toMs));
    int jammed = 0;
    for (long nowMs = workload.liveFromMs() - LONGEST_MS;
        nowMs < workload.endsMs() - 1000;
        nowMs += STEP_MS) {
      while (!active.isEmpty() && active.element().toMs() <= nowMs) {
        jammed -= active.remove().agents().size();
      }
      while (!coming.isEmpty() && coming.getFirst().fromMs() <= nowMs) {
        active.add(coming.removeFirst());
        jammed++;
      }
      while (jammed + maxGroup / 4.0 < target) {
        Outage outage = jam(nowMs, maxGroup, followers);
        if (outage.agents().isEmpty()) {
          break;
        }
        active.add(outage);
        jammed += outage.agents().size();
      }
    }
    List<Outage> live = new ArrayList<>();
    for (Outage outage : outages) {
      long fromMs =
          outage.replay() ? outage.fromMs() : Math.max(outage.fromMs(), workload.liveFromMs());
      if (fromMs < outage.toMs() && !outage.agents().isEmpty()) {
        live.add(new Outage(fromMs, outage.toMs(), outage.agents(), outage.replay()));
      }
    }
    live.sort(Comparator.comparingLong(Outage::fromMs));
    return List.copyOf(live);
  }

  /** Jams one agent alone, or those nearest to a jammer that stands where a random agent is. */
  private Outage jam(long nowMs, int maxGroup, List<Route.Follower> followers) {
    long lengthMs = (long) (MEDIAN_MS * StrictMath.exp(LOG_SPREAD * random.nextGaussian()));
    long toMs = Math.min(workload.endsMs() - 1, nowMs + Math.clamp(lengthMs, 1000, LONGEST_MS));
    PlannedAgent first = fleet.members.get(random.nextInt(fleet.members.size()));
    int size =
        random.nextDouble() < JAMMER_SHARE
            ? random.nextInt(Math.ceilDiv(maxGroup, 4), maxGroup + 1)
            : 1;
    Route.Follower jammer = followers.get(first.index).moveTo(nowMs);
    Comparator<PlannedAgent> nearest =
        Comparator.comparingDouble(
            member -> {
              Route.Follower at = followers.get(member.index).moveTo(nowMs);
              return (at.x - jammer.x) * (at.x - jammer.x) + (at.y - jammer.y) * (at.y - jammer.y);
            });
    Stream<PlannedAgent> hit =
        size == 1 ? Stream.of(first) : first.area.members.stream().sorted(nearest).limit(size);
    return add(nowMs, toMs, hit.filter(member -> member.link.isFree(nowMs, toMs)).toList(), false);
  }

  private Outage darken() {
    PlannedAgent last = fleet.members.getLast();
    boolean region = workload.preset() == Preset.REGION_REPLAY;
    List<PlannedAgent> members =
        fleet.members.stream()
            .filter(
                member ->
                    region ? member.area.region == last.area.region : member.squad == last.squad)
            .toList();
    boolean hours = workload.preset() == Preset.LONG;
    long toMs =
        workload.liveFromMs()
            + (hours
                ? workload.durationMs() / 10 * 9
                : workload.durationMs() / 5 * 2 + RETURN_OFFSET_MS);
    long fromMs = toMs - (hours ? workload.durationMs() / 5 * 2 : LONGEST_MS);
    members.forEach(member -> member.activeFromMs = Math.min(member.activeFromMs, fromMs));
    return add(fromMs, toMs, members, true);
  }

  private Outage add(long fromMs, long toMs, List<PlannedAgent> members, boolean replay) {
    members.forEach(member -> member.link.book(fromMs, toMs));
    Outage outage =
        new Outage(
            fromMs, toMs, members.stream().map(member -> member.index).sorted().toList(), replay);
    outages.add(outage);
    return outage;
  }
}
