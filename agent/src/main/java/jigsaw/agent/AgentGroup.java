package jigsaw.agent;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.mission.Member;
import jigsaw.agent.mission.RulebookCompiler;
import jigsaw.agent.spool.ClusterCache;
import jigsaw.agent.spool.Shelf;
import jigsaw.agent.spool.Spool;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Agents that share one loop, one spool with its syncs, and one signing thread. A robot's group has
 * one member; see {@link RobotAgent}.
 */
public final class AgentGroup {
  /**
   * What a group works for.
   *
   * @param clockMs the agents' clock, which is taken on trust, as when a trace is played
   * @param stopsMs they mark no window from then on, however the mission's end changes
   * @param partner whom to ask if their region's nodes are gone, until a node has named another
   */
  public record Setup(
      Rulebook rulebook,
      Placement placement,
      AgentSettings settings,
      LongSupplier clockMs,
      long stopsMs,
      ToAgent.@Nullable Partner partner) {
    public Setup(
        Rulebook rulebook,
        Placement placement,
        AgentSettings settings,
        LongSupplier clockMs,
        long stopsMs) {
      this(rulebook, placement, settings, clockMs, stopsMs, null);
    }

    public Setup(
        Rulebook rulebook, Placement placement, AgentSettings settings, LongSupplier clockMs) {
      this(rulebook, placement, settings, clockMs, Mission.NO_END);
    }
  }

  private final Spool spool;
  private final List<Agent> agents = new ArrayList<>();
  private @Nullable UncheckedIOException failure;

  /**
   * Recovers the spool, blocking the calling thread. Nothing runs before {@link #start}.
   *
   * @param folder the spool's folder on the host, which no other running group may use
   * @throws MalformedException if the spool is damaged, or is another mission's or group's
   */
  public AgentGroup(
      Host host,
      Loop loop,
      String folder,
      Setup setup,
      List<Member> members,
      GroupListener listener) {
    this(
        host,
        loop,
        folder,
        setup,
        members,
        listener,
        RobotClock.trusted(setup.clockMs(), loop::wallMs));
  }

  /** With a robot's own clock, the group has one member and a disk of its own. */
  public AgentGroup(
      Host host,
      Loop loop,
      String folder,
      Setup setup,
      List<Member> members,
      GroupListener listener,
      RobotClock robotClock) {
    List<Integer> indexes = members.stream().map(Member::agent).toList();
    Mission enrolled = setup.rulebook().mission();
    Loop signer = host.newBackgroundWorker(folder + "-sign");
    ClusterCache clusterCache =
        new ClusterCache(host.disk(folder + "-tidings"), signer, enrolled, setup.placement());
    if (setup.partner() != null && clusterCache.partner().isEmpty()) {
      clusterCache.keep(setup.partner());
    }
    spool =
        new Spool(
            host,
            loop,
            folder,
            enrolled.endingAt(clusterCache.endsMs()),
            indexes,
            !robotClock.isRobotsOwn()
                ? null
                : new Shelf.Room(setup.settings().spoolBytes(), setup.settings().memoryBytes()),
            found -> {
              found.logs().forEach(log -> log.staging().firstSetting(robotClock.setting()));
              OldTail.takeOver(found, robotClock);
            },
            this::diskFailed);
    GroupParts parts =
        new GroupParts(
            setup.rulebook(),
            setup.placement(),
            setup.settings(),
            setup.clockMs(),
            robotClock,
            loop,
            signer,
            host.newRandom(),
            spool,
            clusterCache,
            new RulebookCompiler(),
            setup.stopsMs(),
            listener);
    for (int i = 0; i < members.size(); i++) {
      agents.add(new Agent(parts.of(members.get(i)), spool.logs().get(i), members.get(i)));
    }
  }

  /** In the order of the members. */
  public List<Agent> agents() {
    return Collections.unmodifiableList(agents);
  }

  /** On the loop: false while the disk is too far behind to take events, or has failed. */
  public boolean accepting() {
    return spool.accepting();
  }

  /** On the loop: runs the task once all that the agents have been told is durable. */
  public void whenSynced(Runnable task) {
    spool.whenSynced(false, task);
  }

  /** On the loop: begins marking, and connects the agents one by one over the given time. */
  public void start(long connectOverMs) {
    for (int i = 0; i < agents.size(); i++) {
      agents.get(i).start(connectOverMs * i / agents.size());
    }
  }

  /** On the loop: closes the links and stores what is held, then runs the task. */
  public void close(Runnable closed) {
    agents.forEach(Agent::close);
    spool.close(
        () -> agents.forEach(agent -> agent.spoolStopped(true)),
        () -> {
          agents.forEach(agent -> agent.spoolStopped(true));
          closed.run();
        });
  }

  /** On the loop: why the spool has failed, if it has, also while it closed. */
  @Nullable UncheckedIOException failure() {
    return failure;
  }

  private void diskFailed(UncheckedIOException cause) {
    failure = cause;
    for (Agent agent : agents) {
      agent.spoolStopped(false);
      agent.report(Trouble.Kind.FAILED, "the spool's disk failed: " + cause.getMessage());
    }
  }
}
