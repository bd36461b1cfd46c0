package jigsaw.evidence;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.repair.Reconciler;
import jigsaw.evidence.retention.ReturnedLogs;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.store.Wanted;

/** Serves pages of durable events that never skip an acknowledged one. */
final class EvidencePager {
  private static final int PAGE_MARKERS = 256;

  private final StoredLogs logs;
  private final Replicas replicas;
  private final Reconciler reconciler;
  private final ReturnedLogs returns;

  EvidencePager(StoredLogs logs, Replicas replicas, Reconciler reconciler, ReturnedLogs returns) {
    this.returns = returns;
    this.logs = logs;
    this.replicas = replicas;
    this.reconciler = reconciler;
  }

  void read(int index, long fromSeq, Consumer<EvidencePage> answer) {
    AgentReplica agent = replicas.agent(index);
    if (agent == null) {
      answer.accept(
          new EvidencePage.Unavailable("this node holds no replica of the agent's squad"));
    } else if (!agent.squad.isReconciled() || agent.durable().events().contains(fromSeq)) {
      readLater(agent, fromSeq, answer);
    } else {
      // Only the peers can tell a real gap, or the log's end, from this replica's lag.
      reconciler.awaitAcknowledged(
          agent,
          caughtUp -> {
            if (returns.areAwaited(agent.squad.index)) {
              answer.accept(
                  new EvidencePage.Unavailable(
                      "a restored node is still sending it the squad's logs"));
            } else if (caughtUp) {
              readLater(agent, agent.durable().events().nextPresent(fromSeq), answer);
            } else {
              answer.accept(new EvidencePage.Unavailable("it cannot catch up with its peers"));
            }
          });
    }
  }

  /** Durable numbers that a reader of {@code [fromMs, toMs)} may skip. */
  RangeSet outside(int index, long fromMs, long toMs) {
    AgentReplica agent = replicas.agent(index);
    RangeSet held =
        agent == null ? new RangeSet() : logs.store().eventsOutside(index, fromMs, toMs);
    return agent == null ? held : held.minus(held.minus(agent.durable().events()));
  }

  RangeSet durable(int index) {
    AgentReplica agent = replicas.agent(index);
    return agent == null ? new RangeSet() : agent.durable().events().copy();
  }

  /** Gives the next durable markers here; none says only that this replica has no later one. */
  void markers(int index, long fromWindow, long throughWindow, Consumer<List<Marker>> answer) {
    AgentReplica agent = replicas.agent(index);
    RangeSet windows =
        agent == null
            ? new RangeSet()
            : agent.durable().windows().minus(logs.expired(index, LogKind.MARKERS));
    long first = windows.nextPresent(fromWindow);
    if (first == Long.MAX_VALUE) {
      answer.accept(List.of());
      return;
    }
    long last =
        Math.clamp(
            throughWindow, first, Math.min(windows.nextAbsent(first), first + PAGE_MARKERS) - 1);
    whenAtHand(
        new Wanted.Entry(index, LogKind.MARKERS, first, first, last),
        Scheduler.Queue.ANSWERS,
        () -> {
          List<Marker> markers = new ArrayList<>();
          for (long window = first;
              window == first
                  || (window <= last && logs.old.isAtHand(index, LogKind.MARKERS, window, last));
              window++) {
            Optional.ofNullable(logs.store().marker(index, window)).ifPresent(markers::add);
          }
          answer.accept(markers);
          return markers.size();
        });
  }

  private void readLater(AgentReplica agent, long fromSeq, Consumer<EvidencePage> answer) {
    whenAtHand(
        new Wanted.Entry(agent.index, LogKind.EVENTS, fromSeq, fromSeq, Long.MAX_VALUE),
        Scheduler.Queue.BULK,
        () -> {
          EvidencePage page = page(agent, fromSeq);
          answer.accept(page);
          return page instanceof EvidencePage.Events(List<Event> events) ? events.size() : 0;
        });
  }

  private void whenAtHand(Wanted wanted, Scheduler.Queue queue, Scheduler.Job job) {
    logs.old.begin();
    boolean _ = logs.old.isAtHand(wanted);
    logs.old.resume(queue, job);
  }

  private EvidencePage page(AgentReplica agent, long fromSeq) {
    if (!agent.squad.isReconciled() || agent.squad.isDropped()) {
      return new EvidencePage.Unavailable("it has not yet reconciled with its peers");
    }
    if (fromSeq == Long.MAX_VALUE) {
      return new EvidencePage.Events(List.of());
    }
    RangeSet expired = logs.expired(agent.index, LogKind.EVENTS);
    if (expired.contains(fromSeq)) {
      return new EvidencePage.Expired(fromSeq, expired.nextAbsent(fromSeq) - 1);
    }
    long throughSeq = agent.durable().events().nextAbsent(fromSeq) - 1;
    EventBatch batch =
        logs.store()
            .read(agent.index, fromSeq, Math.min(throughSeq, fromSeq + Scheduler.READ_EVENTS - 1));
    return batch != null
        ? new EvidencePage.Events(List.copyOf(batch.events()))
        : new EvidencePage.Unavailable("its copy of event " + fromSeq + " cannot be read");
  }
}
