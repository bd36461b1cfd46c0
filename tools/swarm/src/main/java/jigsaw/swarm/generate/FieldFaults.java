package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.FieldFault;
import jigsaw.swarm.generate.fleet.FieldFault.Kind;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Stop;
import jigsaw.swarm.generate.fleet.Workload;

/**
 * Plans what real fleets do, before any task is planted. docs/internals/workloads.md gives the
 * rates.
 */
final class FieldFaults {
  private static final long MINUTE_MS = 60_000;
  private static final long SWAP_EVERY_MS = 30 * MINUTE_MS;
  private static final long NO_FIX_EVERY_MS = 30 * MINUTE_MS;
  private static final long PAUSE_EVERY_MS = 10 * MINUTE_MS;
  private static final long REBOOT_EVERY_MS = 120 * MINUTE_MS;
  private static final double CRASH_SHARE = 0.05;

  /** From its off to the loss of power. */
  private static final long POWER_DOWN_MS = 2000;

  private final Workload workload;
  private final PlannedAgent member;
  private final SplittableRandom random;
  private final List<FieldFault> planned = new ArrayList<>();

  private FieldFaults(Workload workload, PlannedAgent member, SplittableRandom random) {
    this.workload = workload;
    this.member = member;
    this.random = random;
  }

  /** The agent that stays dark is the first drone, which works in a region's busiest area. */
  static void plan(Workload workload, long startsMs, Fleet fleet, SplittableRandom random) {
    PlannedAgent dark =
        fleet.members.stream().filter(member -> member.flies).findFirst().orElseThrow();
    dark.link.book(startsMs, Long.MAX_VALUE);
    dark.fieldFaults.add(new FieldFault(Kind.DARK, startsMs, Long.MAX_VALUE));
    fleet.members.forEach(member -> new FieldFaults(workload, member, random.split()).plan());
  }

  private void plan() {
    Stop charger = Stop.random(random);
    for (long atMs = workload.liveFromMs() + 1 + random.nextLong(SWAP_EVERY_MS);
        atMs < workload.endsMs();
        atMs += SWAP_EVERY_MS) {
      long backMs = Math.min(atMs + random.nextLong(30_000, 90_000), lastMs());
      if (cutOff(Kind.BATTERY_SWAP, atMs + POWER_DOWN_MS, backMs)) {
        List<Assignment.Piece> off = List.of(new Assignment.Off(atMs, backMs));
        member.assignments.put(atMs, new Assignment(atMs, backMs, charger, off));
      }
    }
    atRandom(
        REBOOT_EVERY_MS,
        atMs -> {
          Kind kind = random.nextDouble() < CRASH_SHARE ? Kind.CRASH : Kind.REBOOT;
          cutOff(kind, atMs, atMs + random.nextLong(10_000, 30_000));
        });
    atRandom(PAUSE_EVERY_MS, atMs -> cutOff(Kind.PAUSE, atMs, atMs + random.nextLong(500, 8000)));
    atRandom(
        NO_FIX_EVERY_MS,
        atMs -> planned.add(new FieldFault(Kind.NO_FIX, atMs, atMs + random.nextLong(200, 5000))));
    member.fieldFaults.addAll(planned);
    member.fieldFaults.sort(Comparator.comparingLong(FieldFault::fromMs));
  }

  private void atRandom(long meanGapMs, LongConsumer at) {
    long atMs = workload.liveFromMs();
    while ((atMs += (long) (-meanGapMs * StrictMath.log(1 - random.nextDouble()))) < lastMs()) {
      at.accept(atMs);
    }
  }

  /** Plans it unless the agent is cut off already, and says whether it did. */
  private boolean cutOff(Kind kind, long fromMs, long untilMs) {
    long toMs = Math.min(untilMs, lastMs());
    long bookedMs = kind == Kind.BATTERY_SWAP ? fromMs - POWER_DOWN_MS : fromMs;
    // A moment's room, so that no link line shares its time with another of the agent's.
    if (fromMs >= toMs || !member.link.isFree(bookedMs - 1, toMs + 1)) {
      return false;
    }
    member.link.book(bookedMs - 1, toMs + 1);
    planned.add(new FieldFault(kind, fromMs, toMs));
    return true;
  }

  /** All are over just before the mission is, as jams are. */
  private long lastMs() {
    return workload.endsMs() - 1;
  }
}
