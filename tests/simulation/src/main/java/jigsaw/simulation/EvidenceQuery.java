package jigsaw.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.core.log.Event;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Roster;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.node.roles.Node;

/** Reads one agent's evidence from one node, and holds each page against the agent's own log. */
final class EvidenceQuery {
  private final Stage stage;
  private final SimNodes cluster;
  private final int node;
  private final int agent;
  private final RangeSet owed;
  private final Runnable complete;

  /** {@code complete} runs if the node answers through to the log's end. */
  EvidenceQuery(Stage stage, SimNodes cluster, int node, int agent, Runnable complete) {
    this.stage = stage;
    this.cluster = cluster;
    this.node = node;
    this.agent = agent;
    this.complete = complete;
    owed = stage.logs().get(agent).acknowledged().copy();
  }

  /** Runs until each replica has given all of its agents' evidence. */
  static void readEveryReplica(Stage stage, SimNodes cluster, long patienceMs) {
    readEveryReplica(stage, cluster, patienceMs, (_, fine) -> fine.run());
  }

  /** {@code alsoCheck} then gets the node and the agent, and what to run if it is content too. */
  static void readEveryReplica(
      Stage stage,
      SimNodes cluster,
      long patienceMs,
      BiConsumer<List<Integer>, Runnable> alsoCheck) {
    Set<List<Integer>> read = new HashSet<>();
    Roster roster = new Roster(cluster.configuration().mission());
    stage.await(
        Invariant.REDUNDANCY_RETURNS,
        patienceMs,
        () -> {
          String unread = "";
          for (int agent = 0; agent < stage.logs().size(); agent++) {
            for (int node : cluster.placement().squadReplicas().get(roster.squadOf(agent))) {
              List<Integer> pair = List.of(node, agent);
              if (!read.contains(pair)) {
                new EvidenceQuery(
                        stage,
                        cluster,
                        node,
                        agent,
                        () -> alsoCheck.accept(pair, () -> read.add(pair)))
                    .readFrom(1);
                unread = "node " + node + " does not give the evidence of agent " + agent;
              }
            }
          }
          return unread;
        });
  }

  void readFrom(long fromSeq) {
    Node running = cluster.node(node);
    if (running != null) {
      cluster.whenDone(
          running.squads().evidence(agent, fromSeq),
          page -> {
            if (page instanceof EvidencePage.Events(List<Event> events)) {
              take(fromSeq, events);
            } else if (page instanceof EvidencePage.Expired(long first, long last)) {
              cluster.whenDone(
                  running.squads().base(agent), base -> skipExpired(fromSeq, first, last, base));
            }
          });
    }
  }

  /** Only an order lets evidence expire, and only through a base, which ExpiryWatch judges. */
  private void skipExpired(long fromSeq, long first, long last, Optional<LogBase> base) {
    if (owed.nextPresent(fromSeq) < first
        || RetentionSetting.keepMs(cluster.configuration()).isEmpty()
        || base.filter(own -> own.expiredEvents().containsAll(first, last)).isEmpty()) {
      wrong(fromSeq, "%d to %d as expired".formatted(first, last));
    }
    stage.invariantChecker().note("evidence read as expired", node);
    readFrom(last + 1);
  }

  private void take(long fromSeq, List<Event> events) {
    long nextSeq = fromSeq;
    for (Event event : events) {
      if (event.seq() < nextSeq
          || owed.nextPresent(nextSeq) < event.seq()
          || !event.equals(stage.logs().get(agent).events().get(event.seq()))) {
        wrong(nextSeq, event.toString());
      }
      nextSeq = event.seq() + 1;
    }
    if (!events.isEmpty()) {
      readFrom(nextSeq);
    } else if (owed.max() >= fromSeq) {
      wrong(fromSeq, "nothing");
    } else {
      stage.invariantChecker().note("evidence read", node);
      complete.run();
    }
  }

  private void wrong(long fromSeq, String answer) {
    stage
        .invariantChecker()
        .broken(
            Invariant.ACKNOWLEDGED_SURVIVES,
            "agent %d has %s acknowledged, and from %d on node %d has %s",
            agent,
            owed,
            fromSeq,
            node,
            answer);
  }
}
