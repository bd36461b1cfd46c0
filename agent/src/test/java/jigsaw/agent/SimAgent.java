package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.ToAgent;

/** A {@link Rig} with the calls of a {@link RobotAgent}, for the tests of what feeds one. */
public final class SimAgent {
  public static final String PUBLIC_KEY = Rig.KEY.publicBase64();

  private final Rig rig;

  /** The mission's only agent is named "robot". */
  public SimAgent(long seed, AgentSettings settings, Mission mission) {
    rig = new Rig(seed, settings, mission, true);
  }

  /** The cluster tells the agent what counts at a place. */
  public void hear(ToAgent.News news) {
    rig.squad.tell(news);
    rig.world.runFor(100);
  }

  public World world() {
    return rig.world;
  }

  public Machine machine() {
    return rig.robot;
  }

  public Mission mission() {
    return rig.agent().mission();
  }

  public long systemMs() {
    return rig.systemMs();
  }

  public long steadyMs() {
    return rig.steadyMs();
  }

  public CompletableFuture<Receipt> tell(Line line) {
    CompletableFuture<Receipt> answer = new CompletableFuture<>();
    rig.post(line, answer::complete);
    return answer;
  }

  public CompletableFuture<Receipt> submit(Line line) {
    CompletableFuture<Receipt> answer = new CompletableFuture<>();
    rig.submit(line, answer::complete);
    return answer;
  }

  public void recover(SensorRecord card, Consumer<Receipt> answer) {
    rig.execute(
        () -> {
          if (rig.agent().isSettled()) {
            rig.agent().recover(card, answer);
          } else {
            answer.accept(Receipt.refused("it is not ready"));
          }
        });
  }

  public long sleptMs() {
    return rig.countedSleepMs();
  }

  /** It does not wait for the true receipt. */
  public Receipt tellSteady(Line line) {
    rig.execute(() -> rig.agent().take(line));
    return Receipt.NOTED;
  }

  public void close(Runnable closed) {
    rig.execute(() -> rig.group().close(closed));
  }

  /** The machine's next start is a new boot. */
  public void cutPower() {
    rig.robot.crash();
    rig.boot++;
  }

  /** The machine, which is paused, has slept for so long. */
  public void wake(long sleptMs) {
    rig.sleptMs += sleptMs;
    rig.robot.resume();
  }

  /** The cluster tells of a changed mission. */
  public void announce(Mission changed) {
    rig.squad.follow(changed);
  }

  /** Takes those that were reported since the last call. */
  public List<Trouble> takeTroubles() {
    List<Trouble> taken = new ArrayList<>(rig.troubles);
    rig.troubles.clear();
    return taken;
  }

  /** What the cluster holds. */
  public List<Event> log() {
    return List.copyOf(rig.squad.events.values());
  }

  /** The cluster's markers, which must be true of its log. */
  public List<Marker> checkedMarkers() {
    rig.squad.assertSealed();
    return List.copyOf(rig.squad.markers.values());
  }
}
