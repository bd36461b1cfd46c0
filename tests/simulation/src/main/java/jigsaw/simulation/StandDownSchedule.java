package jigsaw.simulation;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.host.sim.World;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;

/**
 * Robots that stop, are carried elsewhere and start again by a timetable, and the orders that say
 * so. An order may come too late, and then its robot breaks its limits.
 */
final class StandDownSchedule {
  private static final int MOST_NOTICE_MS = 9000;

  private final Mission planned;
  private final Random random;

  /** It is empty outside the seeds that have stand-downs. */
  StandDownSchedule(Mission mission, long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean applies = Setup.STANDING_DOWN_FROM_SEED <= seed && seed < Setup.STANDING_DOWN_TO_SEED;
    Mission drawn = applies ? RandomMission.stoodDown(mission, random) : mission;
    planned =
        withStandDowns(
            mission,
            agent ->
                new StandDowns(
                    drawn.service(agent).standDowns().all().stream()
                        .filter(one -> one.fromMs() > World.START_MS + MOST_NOTICE_MS / 2)
                        .toList()));
  }

  /** The mission with these stand-downs, and no other history. */
  static Mission withStandDowns(Mission mission, IntFunction<StandDowns> ofAgent) {
    Map<Integer, ServicePeriod> services =
        IntStream.range(0, mission.agents().size())
            .filter(agent -> !ofAgent.apply(agent).isEmpty())
            .boxed()
            .collect(
                Collectors.toMap(
                    agent -> agent, agent -> ServicePeriod.WHOLE.with(ofAgent.apply(agent))));
    return mission.withContent(
        mission.agents(),
        mission.areas(),
        mission.rules(),
        new MissionHistory(List.of(), services, Map.of()));
  }

  /** The same, with robots that keep to the timetable. */
  Setup followedIn(Setup setup) {
    return planned.history().services().isEmpty()
        ? setup
        : setup.with(
            setup.mission(),
            RandomLog.trace(planned, random, true, random.nextInt(1, 4)),
            setup.placement());
  }

  /** Has the orders given in time, mostly, for the agents that are homed in that mission. */
  void order(Stage home, OrderSender sender) {
    Roster roster = new Roster(home.mission());
    for (int agent = 0; agent < planned.agents().size(); agent++) {
      String name = planned.agents().get(agent).name();
      int there = roster.agentNamed(name);
      if (there >= 0 && !home.mission().isGuest(there)) {
        new Operator(home, sender, name)
            .standDown(planned.service(agent).standDowns().all().iterator());
      }
    }
  }

  /** Gives one agent's orders, each when the one before is answered. */
  private final class Operator {
    private final Stage stage;
    private final OrderSender sender;
    private final String name;

    Operator(Stage stage, OrderSender sender, String name) {
      this.stage = stage;
      this.sender = sender;
      this.name = name;
    }

    void standDown(Iterator<StandDown> left) {
      if (left.hasNext()) {
        StandDown next = left.next();
        Fix base =
            Objects.requireNonNullElse(next.base(), new Fix(0, Field.lat(20), Field.lon(20), 50));
        give(
            "stood down",
            next.fromMs(),
            orders -> orders.standDown(true, 0),
            () ->
                give(
                    "resumed",
                    next.untilMs(),
                    orders -> orders.resume(base, base.radiusM()),
                    () -> standDown(left)));
      }
    }

    private void give(
        String what,
        long fromMs,
        Function<StandDownOrders, Administration.Change> change,
        Runnable then) {
      if (fromMs == Mission.NO_END) {
        return;
      }
      StandDownOrders orders =
          new StandDownOrders(
              List.of(name),
              "",
              fromMs,
              _ -> {
                throw new IllegalStateException("these orders ask no shard");
              });
      long noticeMs = random.nextInt(MOST_NOTICE_MS / 9, MOST_NOTICE_MS);
      sender.after(
          fromMs - noticeMs - stage.world().wallMs(),
          () ->
              sender.give(
                  "%s %s %d".formatted(name, what, fromMs),
                  change.apply(orders),
                  committed -> {
                    if (committed) {
                      stage.invariantChecker().note(what, name + " from " + fromMs);
                    }
                    then.run();
                  }));
    }
  }
}
