package jigsaw.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** Plays a script through the agent library on the script's own clock, so its log never varies. */
final class SimPlayer implements GroupListener {
  private static final long STEP_MS = 50;
  private static final AgentSettings SETTINGS =
      new AgentSettings(AgentSettings.MAX_SPOOL_BYTES, Event.MAX_TIME_MS);

  private final Stage stage;
  private final Setup setup;
  private final int index;
  private final List<Event> script;
  private final long stopsMs;
  private final Machine machine;
  private long clockMs;
  private @Nullable Agent agent;

  /** An event that comes after a later one in the script reaches the agent late. */
  SimPlayer(Stage stage, Setup setup, int index, List<Event> script, long stopsMs) {
    this.stage = stage;
    this.setup = setup;
    this.index = index;
    this.script = script;
    this.stopsMs = stopsMs;
    machine = stage.world().addMachine();
    machine.boot(this::boot);
  }

  Machine machine() {
    return machine;
  }

  /** Sends the whole log again, as a robot's agent sends what a restored cluster lacks. */
  void playAgain() {
    machine.disk().wipe();
    machine.restart();
  }

  String awaited() {
    return clockMs >= stopsMs
            && agent != null
            && agent.allPrepared()
            && agent.unacknowledgedEvents() + agent.unacknowledgedMarkers() == 0
        ? ""
        : "agent " + index + " has not finished";
  }

  @Override
  public void trouble(Trouble trouble) {
    stage.invariantChecker().note("agent " + trouble.kind(), trouble.message());
    if (trouble.kind() != Trouble.Kind.REFUSED) {
      stage.invariantChecker().broken(Invariant.NOTHING_IS_DROPPED, "%s", trouble.message());
    }
  }

  private void boot(SimHost host) {
    agent = null;
    clockMs = setup.mission().countsFromMs(index);
    Loop loop = host.newLoop("player");
    AgentGroup group =
        new AgentGroup(
            host,
            loop,
            "spool",
            new AgentGroup.Setup(
                setup.rulebook(), setup.placement(), SETTINGS, () -> clockMs, stopsMs),
            List.of(
                new Member(
                    index,
                    setup.keyOf(index),
                    stage.logs().get(index).tap(uninformed(host.dialer())))),
            this);
    loop.execute(
        () -> {
          group.start(0);
          agent = group.agents().getFirst();
          agent.alive();
          play(loop, group, new ArrayDeque<>(script));
        });
  }

  /** What an agent has heard of changes shows in its markers, so this one hears of none. */
  private static Dialer uninformed(Dialer dialer) {
    return (node, loop, opened, handler) ->
        dialer.dial(
            node,
            loop,
            opened,
            new Link.Handler() {
              @Override
              public void onReached() {
                handler.onReached();
              }

              @Override
              public void onFrame(byte[] frame) {
                if (!(ToAgent.decode(frame) instanceof ToAgent.Page)) {
                  handler.onFrame(frame);
                }
              }

              @Override
              public void onClose() {
                handler.onClose();
              }
            });
  }

  private void play(Loop loop, AgentGroup group, Deque<Event> toDo) {
    Agent playing = group.agents().getFirst();
    while (group.accepting() && (clockMs < stopsMs || !toDo.isEmpty())) {
      long edgeMs = setup.mission().endOf(setup.mission().windowOf(clockMs));
      boolean acts = !toDo.isEmpty() && toDo.getFirst().timeMs() < edgeMs;
      long nextMs = acts ? Math.max(clockMs, toDo.getFirst().timeMs()) : edgeMs;
      if (nextMs > loop.wallMs()) {
        break;
      }
      clockMs = nextMs;
      if (acts) {
        playing.record(toDo.removeFirst());
      } else {
        playing.alive();
        playing.markEndedWindows();
      }
    }
    loop.schedule(STEP_MS * 1000, () -> play(loop, group, toDo));
  }
}
