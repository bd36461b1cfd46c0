package jigsaw.swarm.play;

import java.util.concurrent.CompletableFuture;
import jigsaw.agent.Agent;
import jigsaw.files.TraceLine;
import jigsaw.swarm.proxy.Conditions;
import jigsaw.swarm.proxy.ProxyLink;

/** An agent and its link through the fault proxy. */
record Unit(Agent agent, ProxyLink link) {
  /** Whether acknowledgements can come. */
  boolean inTouch() {
    return link.conditions().bothWays();
  }

  /** Whether the link has carried all that it can, in its present state, of what is recorded. */
  boolean drained() {
    agent.flush();
    if (inTouch()) {
      return agent.allAnswered();
    }
    // A deaf agent sends all that it ever will as soon as it is synced and signed.
    return !link.conditions().outward() || (agent.allPrepared() && link.heldOutwardBytes() == 0);
  }

  CompletableFuture<Void> apply(TraceLine.LinkChange change) {
    return switch (change.effect()) {
      case UP ->
          link.set(
              Conditions.up(change.delayMs(), change.jitterMs(), change.kbitS(), change.loss()));
      case JAM -> link.set(Conditions.JAM);
      case DEAF -> link.set(Conditions.DEAF);
      case RESET -> link.reset();
    };
  }
}
