package jigsaw.agent;

import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.link.SquadRoute;
import jigsaw.agent.mission.Member;
import jigsaw.agent.mission.MissionUpdates;
import jigsaw.agent.mission.RulebookCompiler;
import jigsaw.agent.spool.ClusterCache;
import jigsaw.agent.spool.Spool;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.wire.Placement;

/** What the agents of a group share. */
record GroupParts(
    Rulebook rulebook,
    Placement placement,
    AgentSettings settings,
    LongSupplier clockMs,
    RobotClock robotClock,
    Loop loop,
    Loop signer,
    RandomGenerator random,
    Spool spool,
    ClusterCache clusterCache,
    RulebookCompiler compiler,
    long stopsMs,
    GroupListener listener) {

  /** The real time, also while the past is being played. */
  long presentMs() {
    return robotClock.presentMs();
  }

  /** The same parts, as that member sees them. */
  GroupParts of(Member member) {
    Loop own = Objects.requireNonNullElse(member.loop(), loop);
    return new GroupParts(
        rulebook,
        placement,
        settings,
        clockMs,
        robotClock,
        own,
        signer,
        random,
        spool,
        clusterCache,
        compiler,
        stopsMs,
        listener);
  }

  MissionUpdates updatesOf(int agent) {
    return new MissionUpdates(
        compiler,
        new RulebookCompiler.Own(rulebook, agent),
        robotClock.isRobotsOwn() ? clusterCache.briefing(mission(), agent) : null);
  }

  /** How the member reaches its squad's replicas, and proves to them who it is. */
  SquadRoute routeOf(Member member, UnaryOperator<Marker> signMarker) {
    String name = mission().agents().get(member.agent()).name();
    return new SquadRoute(
        clusterCache.enrolledNodes(),
        placement.forAgent(rulebook.roster(), member.agent()).squadReplicas().getFirst(),
        member.dialer(),
        binding ->
            member
                .key()
                .hello(mission().name(), name, loop.wallMs(), binding)
                .knowing(clusterCache.stamp())
                .withProgressToken(clusterCache.progressToken()),
        signMarker);
  }

  Mission mission() {
    return rulebook.mission();
  }
}
