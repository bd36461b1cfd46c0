package jigsaw.swarm.play;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.agent.Agent;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Urgency;
import jigsaw.files.trace.TraceLine;
import jigsaw.swarm.proxy.Conditions;
import jigsaw.swarm.proxy.ProxyLink;

/** An agent, the feed that hands it the trace's events, and its link through the fault proxy. */
final class Unit {
  private final LazyFeed feed;
  private final Agent agent;
  private final ProxyLink link;
  private final List<Event> held = new ArrayList<>();
  private boolean paused;

  /** A trace's agent is nowhere before its first event, so it follows the news only from then. */
  private boolean awaitsNews;

  Unit(LazyFeed feed, ProxyLink link, boolean followsNews) {
    awaitsNews = followsNews;
    this.feed = feed;
    agent = feed.agent();
    this.link = link;
  }

  Agent agent() {
    return agent;
  }

  ProxyLink link() {
    return link;
  }

  void record(Event event, Urgency foreseen) {
    if (paused) {
      held.add(event);
    } else if (awaitsNews) {
      awaitsNews = false;
      feed.record(event, Urgency.NOW);
      agent.guard().start();
    } else {
      feed.record(event, foreseen);
    }
  }

  /** Says that the trace has nothing more up to now, unless the feed is paused. */
  void alive() {
    if (!paused) {
      feed.alive();
    }
  }

  /** The same, and it marks the windows that have ended without waiting for its timer. */
  void markNow() {
    alive();
    feed.catchUp();
    agent.markEndedWindows();
  }

  /** Hands over what a paused feed has held. */
  void resume() {
    if (paused) {
      paused = false;
      held.forEach(event -> record(event, Urgency.NOW));
      held.clear();
      markNow();
      agent.flush();
    }
  }

  /** Whether acknowledgements can come. */
  boolean inTouch() {
    return link.conditions().bothWays();
  }

  /** Whether the link has carried all that it can, in its present state, of what is recorded. */
  boolean drained() {
    feed.catchUp();
    agent.flush();
    if (!feed.isEmpty()) {
      return false;
    }
    if (inTouch()) {
      return agent.allAnswered();
    }
    // A deaf agent sends all that it ever will as soon as it is synced and signed.
    return !link.conditions().outward() || (agent.allPrepared() && link.heldOutwardBytes() == 0);
  }

  CompletableFuture<Void> apply(TraceLine.LinkChange change) {
    if (change.effect() == TraceLine.Effect.PAUSE || change.effect() == TraceLine.Effect.DOWN) {
      paused = true;
    } else if (change.effect() != TraceLine.Effect.RESET) {
      resume();
    }
    return switch (change.effect()) {
      case UP ->
          link.set(
              Conditions.up(change.delayMs(), change.jitterMs(), change.kbitS(), change.loss()));
      case JAM -> link.set(Conditions.JAM);
      case DEAF -> link.set(Conditions.DEAF);
      case RESET -> link.reset();
      case PAUSE -> CompletableFuture.completedFuture(null);
      case DOWN -> CompletableFuture.allOf(link.set(Conditions.JAM), link.reset());
    };
  }
}
