package jigsaw.robot;

import io.dronefleet.mavlink.common.MavCmd;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.agent.SimAgent;
import jigsaw.robot.RobotTruth.Action;
import jigsaw.robot.RobotTruth.Film;
import jigsaw.robot.mavlink.LiveVehicle;
import jigsaw.robot.mavlink.packet.Frame;
import org.jspecify.annotations.Nullable;

/** A vehicle that goes on whatever its agent does, and the link between the two. */
final class MavlinkSoftware implements Software {
  /** A shorter recording could fall between two answers. */
  private static final long SHORTEST_MS = 3000;

  /** The agent believes a receiver's last word for five seconds. */
  private static final long ESTIMATE_MS = 5500;

  private record Report(Action action, long dueMs, Runnable send) {}

  private final Story story;
  private final SimAgent agent;
  private final RobotTruth truth;
  private final RandomGenerator random;
  private final SimVehicle vehicle;
  private final Deque<Frame> queued = new ArrayDeque<>();
  private final List<Report> reports = new ArrayList<>();
  private @Nullable MavlinkFeed feed;
  private @Nullable Film film;

  /** A delay that every position of a boot has had cannot be seen, so one must come without. */
  private boolean heardPromptly;

  private long cutUntilMs;
  private long stallsUntilMs;
  private long bootsUntilMs;
  private long unfixedFromMs;
  private long unfixedUntilMs;

  MavlinkSoftware(Story story) {
    this.story = story;
    agent = story.agent;
    truth = story.truth;
    random = story.random;
    int camera = random.nextInt(4) == 0 ? SimVehicle.AUTOPILOT : SimVehicle.CAMERA;
    vehicle = new SimVehicle(camera, this::nowMs, this::carry);
    vehicle.takesVideo = camera == SimVehicle.CAMERA;
    vehicle.renumbered = random.nextInt(4) == 0;
    story.note("camera %d%s", camera, vehicle.renumbered ? ", renumbered" : "");
  }

  @Override
  public List<String> deeds() {
    return List.of(RobotTruth.IMAGERY);
  }

  @Override
  public void connect() {
    heardPromptly = false;
    feed =
        new MavlinkFeed(
            agent::tellSteady,
            agent::steadyMs,
            agent::sleptMs,
            MavlinkFeed.Link.to(1),
            () ->
                LiveVehicle.Cameras.of(
                    RobotTruth.IMAGERY, agent.mission(), 0, agent.systemMs(), vehicle.declared()),
            _ -> {});
  }

  @Override
  public void disconnect(boolean cleanly) {
    if (feed != null && cleanly) {
      feed.stop();
    }
    feed = null;
    queued.clear();
  }

  @Override
  public void step() {
    if (nowMs() >= bootsUntilMs) {
      fly();
    }
    MavlinkFeed listening = feed;
    if (listening != null && story.isAwake()) {
      heardPromptly |= nowMs() >= Math.max(Math.max(stallsUntilMs, cutUntilMs), bootsUntilMs);
      while (!queued.isEmpty() && nowMs() >= stallsUntilMs) {
        listening.take(queued.remove(), listening.nowMs());
      }
      listening.release(listening.nowMs());
      if (nowMs() >= Math.max(cutUntilMs, bootsUntilMs)) {
        listening.questionsDue(listening.nowMs()).forEach(vehicle::answer);
      }
      while (!queued.isEmpty() && nowMs() >= stallsUntilMs) {
        listening.take(queued.remove(), listening.nowMs());
      }
    }
  }

  private void fly() {
    vehicle.recording = film != null && nowMs() >= film.rollsMs;
    vehicle.hasFix = nowMs() >= unfixedUntilMs;
    // With no fix, the estimate is good for a while and then wanders off.
    boolean astray = !vehicle.hasFix && nowMs() > unfixedFromMs + ESTIMATE_MS;
    vehicle.report(RobotTruth.fix(0, truth.eastM(nowMs()) - (astray ? 20 : 0)));
    List<Report> due = reports.stream().filter(report -> report.dueMs <= nowMs()).toList();
    reports.removeAll(due);
    due.forEach(report -> report.send.run());
  }

  @Override
  public void act(String deed, long lateMs) {
    if (nowMs() < bootsUntilMs) {
      return;
    }
    Film running = film;
    if (running != null && nowMs() > running.rollsMs + SHORTEST_MS) {
      story.note("the film ends");
      endFilm();
      if (!story.isFaulty() || random.nextBoolean()) {
        vehicle.accept(MavCmd.MAV_CMD_VIDEO_STOP_CAPTURE);
      }
    } else if (running == null
        && vehicle.takesVideo
        && story.isFaulty()
        && random.nextInt(4) == 0) {
      film = new Film(nowMs(), nowMs() + (random.nextBoolean() ? 0 : random.nextLong(20_000)));
      story.note("a film rolls in %d", film.rollsMs - nowMs());
      truth.films.add(film);
      if (random.nextBoolean()) {
        vehicle.accept(MavCmd.MAV_CMD_VIDEO_START_CAPTURE);
      }
    } else {
      Action action = truth.act(deed);
      story.note("%s, late by %d", action, lateMs);
      reports.add(new Report(action, nowMs() + lateMs, vehicle.shoot(action.event)));
    }
  }

  @Override
  public void calm() {
    if (film != null && nowMs() > film.rollsMs + SHORTEST_MS) {
      endFilm();
    }
  }

  @Override
  public void fail() {
    long forMs = random.nextLong(random.nextBoolean() ? 2000 : 15_000);
    switch (random.nextInt(6)) {
      case 0 -> {
        story.note("the link is cut for %d", forMs);
        cutUntilMs = nowMs() + forMs;
      }
      case 1 -> {
        story.note("the link stalls for %d", forMs);
        stallsUntilMs = nowMs() + forMs;
      }
      case 2 -> {
        story.note("no fix for %d", forMs);
        unfixedFromMs = vehicle.hasFix ? nowMs() : unfixedFromMs;
        unfixedUntilMs = Math.max(unfixedUntilMs, nowMs() + forMs);
      }
      case 3 -> reboot(SHORTEST_MS + forMs);
      default -> {
        vehicle.losses = random.nextInt(1, 3);
        story.note("%d packets will be lost", vehicle.losses);
      }
    }
  }

  private void reboot(long forMs) {
    if (heardPromptly
        && reports.isEmpty()
        && (film == null || nowMs() > film.rollsMs + SHORTEST_MS)) {
      story.note("the vehicle reboots for %d", forMs);
      endFilm();
      heardPromptly = false;
      vehicle.reboot();
      bootsUntilMs = nowMs() + forMs;
    }
  }

  private void endFilm() {
    if (film != null) {
      film.endsMs = nowMs();
    }
    film = null;
    vehicle.recording = false;
  }

  @Override
  public void rest(long forMs) {}

  @Override
  public boolean isResting() {
    return false;
  }

  @Override
  public boolean isSettled() {
    return true;
  }

  @Override
  public boolean mayStopCleanly() {
    return true;
  }

  private void carry(Frame frame) {
    if (feed != null && !story.isAsleep() && nowMs() >= cutUntilMs) {
      queued.add(frame);
    }
  }

  private long nowMs() {
    return agent.world().wallMs();
  }
}
