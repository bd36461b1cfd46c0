package jigsaw.simulation;

import java.util.List;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.host.Loop;
import jigsaw.host.sim.SimHost;
import jigsaw.wire.Placement;

/** A second robot with an agent's key and an empty spool, which tells that agent's log anew. */
final class Twin implements GroupListener {
  private final Stage stage;
  private final int agent;
  private boolean rejected;
  private boolean refused;

  Twin(Stage stage, int agent, Placement placement) {
    this.stage = stage;
    this.agent = agent;
    stage.world().addMachine().boot(host -> boot(host, placement));
  }

  boolean wasRefused() {
    return refused;
  }

  boolean wasRejected() {
    return rejected;
  }

  @Override
  public void acknowledged(int index, long firstSeq, long lastSeq) {
    if (firstSeq == 1) {
      stage
          .invariantChecker()
          .broken(Invariant.SECOND_ACCOUNT_IS_REFUSED, "agent %d, number 1", agent);
    }
  }

  @Override
  public void trouble(Trouble trouble) {
    refused |= trouble.kind() == Trouble.Kind.REFUSED;
    rejected |= trouble.kind() == Trouble.Kind.REJECTED;
  }

  /** Its clock stands at the mission's start, so it signs no marker. */
  private void boot(SimHost host, Placement placement) {
    long startsMs = stage.mission().startsMs();
    Loop loop = host.newLoop("twin");
    AgentGroup group =
        new AgentGroup(
            host,
            loop,
            "spool",
            new AgentGroup.Setup(
                stage.setup().rulebook(), placement, AgentSettings.DEFAULT, () -> startsMs),
            List.of(new Member(agent, Setup.key(agent), host.dialer())),
            this);
    loop.execute(
        () -> {
          group.start(0);
          group.agents().getFirst().record(Event.position(startsMs, 1, 1));
        });
  }
}
