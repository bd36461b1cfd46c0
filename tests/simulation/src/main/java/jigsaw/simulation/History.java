package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.HandIns;
import jigsaw.judge.sample.RandomLog;

/** What the agents do and what the operators order, apart from when any of it arrives. */
final class History {
  private static final long LENGTH_MS = 24_000;
  private static final long NEVER_REPLACED_MS = 3_600_000;

  /** An order that counts from that time. Some may be given after it. */
  record Dated(String id, long fromMs, boolean mayBeLate, Administration.Change change) {}

  private final long seed;
  private final Setup setup;
  private final List<Dated> orders = new ArrayList<>();
  private final long[] leavesMs = {Mission.NO_END, Mission.NO_END};
  private final boolean allHonest;
  private final boolean handsIn;
  private final OptionalLong keepMs;

  History(long seed, boolean mayExpire) {
    this.seed = seed * 0x9E3779B97F4A7C15L;
    Random random = new Random(this.seed);
    Setup drawn = ChangeRun.lengthened(Setup.draw(random).forSeed(seed), random, LENGTH_MS);
    setup =
        new Setup(
            drawn.rulebook(),
            drawn.actions(),
            drawn.placement(),
            new ControlSettings(NEVER_REPLACED_MS, drawn.control().group()),
            drawn.store(),
            Setup.Severity.ONE_MACHINE);
    handsIn = seed >= Setup.HANDING_IN_FROM_SEED;
    allHonest = random.nextInt(3) > 0;
    Mission stated = setup.mission();
    for (int i = 1; i <= 2; i++) {
      stated = RandomChange.of(stated, stated.endsMs(), random).endingAt(stated.endsMs());
      long fromMs = edgeAfter(8000 * i + random.nextInt(-2000, 2000));
      orders.add(new Dated("apply " + i, fromMs, false, MissionChanges.apply(stated, fromMs)));
    }
    for (int agent = 0; agent < leavesMs.length; agent++) {
      if (random.nextBoolean()) {
        long fromMs = edgeAfter(random.nextInt(4000, 20_000));
        String name = stated.agents().get(agent).name();
        orders.add(
            new Dated("end " + name, fromMs, true, MissionChanges.end(name, fromMs, agent == 0)));
        leavesMs[agent] = agent == 0 || random.nextBoolean() ? fromMs : Mission.NO_END;
      }
    }
    keepMs = mayExpire && random.nextInt(3) == 0 ? OptionalLong.of(1000) : OptionalLong.empty();
    if (keepMs.isPresent()) {
      orders.add(
          new Dated(
              "retention",
              World.START_MS,
              true,
              (current, _) -> new Outcome(RetentionSetting.with(current, keepMs), List.of())));
    }
  }

  Setup setup() {
    return setup;
  }

  List<Dated> orders() {
    return orders;
  }

  OptionalLong keepMs() {
    return keepMs;
  }

  /** An agent that is lost stops then. One that retires may work on. */
  long stopsMs(int agent) {
    return Math.min(
        setup.mission().endsMs(), agent < leavesMs.length ? leavesMs[agent] : Mission.NO_END);
  }

  /** The agent's events in the order in which they reach it, given the mission that it joins. */
  List<Event> script(Mission joined, int agent) {
    Random random = new Random(seed + agent);
    // Its script must not depend on the other rows, which vary with the order of the orders.
    Mission part = ChangeRun.partFrom(joined, agent, setup.mission().rules());
    int row = agent < setup.agentCount() ? agent : 0;
    part = row == agent ? part : part.withAgents(List.of(joined.agents().get(agent)));
    Trace deeds = RandomLog.trace(part, random, allHonest, 2);
    List<Event> script =
        new ArrayList<>((handsIn ? HandIns.of(deeds, random, false) : deeds).log(row).events());
    script.removeIf(event -> event.timeMs() >= stopsMs(agent));
    for (int i = 0; i < script.size(); i++) {
      if (script.get(i).type() != EventType.OFF && random.nextInt(40) == 0) {
        Collections.rotate(
            script.subList(i, Math.min(script.size(), i + random.nextInt(2, 30))), -1);
      }
    }
    return script;
  }

  private long edgeAfter(long afterMs) {
    return setup.mission().endOf(setup.mission().windowOf(World.START_MS + afterMs));
  }
}
