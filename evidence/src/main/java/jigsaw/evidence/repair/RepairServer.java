package jigsaw.evidence.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.store.ShippedBlock;
import jigsaw.evidence.store.format.EncodedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Answers the fetches of a peer that is repairing itself, with durable content only. Those of one
 * priority are answered in order, which {@link FetchQueue} relies on.
 */
public final class RepairServer {
  private static final int ANSWER_ENTRIES = 4 * Scheduler.READ_EVENTS;
  private static final long ANSWER_BYTES = 1 << 20;
  private static final int MOST_UNANSWERED = 64;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Map<Priority, Deque<Answer>> unanswered = new EnumMap<>(Priority.class);

  public RepairServer(
      StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
  }

  public void onFetch(Peer peer, Priority priority, PeerMessage.Fetch fetch) {
    Deque<Answer> queue = unanswered.computeIfAbsent(priority, _ -> new ArrayDeque<>());
    if (queue.size() < MOST_UNANSWERED) {
      queue.add(new Answer(peer, priority, fetch));
      if (queue.size() == 1) {
        stripe.scheduler().defer(priority, () -> step(priority, queue));
      }
    }
  }

  private int step(Priority priority, Deque<Answer> queue) {
    // The worker reads the second answer while the loop sends the first.
    queue.stream().limit(2).forEach(Answer::readBlocks);
    if (queue.getFirst().isReading) {
      queue.getFirst().whenRead =
          () -> stripe.scheduler().defer(priority, () -> step(priority, queue));
      return 0;
    }
    logs.old.begin();
    int entries = queue.getFirst().step();
    if (queue.getFirst().isComplete()) {
      queue.removeFirst();
    }
    if (!queue.isEmpty()) {
      logs.old.resume(priority.queue, () -> step(priority, queue));
    }
    return entries;
  }

  /** One answer, read from the disk a step at a time. */
  private final class Answer {
    private final Peer peer;
    private final Priority priority;
    private final long id;
    private final Deque<PeerMessage.Want> wants;
    private final List<EncodedBatch> batches = new ArrayList<>();
    private List<ShippedBlock> blocks = List.of();
    private int blockBytes;
    private boolean isReading;
    private Runnable whenRead = () -> {};
    private int entries;
    private long bytes;

    Answer(Peer peer, Priority priority, PeerMessage.Fetch fetch) {
      this.peer = peer;
      this.priority = priority;
      this.id = fetch.id();
      this.wants = new ArrayDeque<>(fetch.wants());
      this.blockBytes = (int) Math.min(fetch.blockBytes(), ANSWER_BYTES);
    }

    /** Begins, once, to read stored blocks. If it finds any, they are the answer. */
    void readBlocks() {
      if (blockBytes == 0) {
        return;
      }
      isReading = true;
      SortedMap<Integer, EntryRanges> durable = new TreeMap<>();
      for (PeerMessage.Want want : wants) {
        AgentReplica agent = replicas.sharedWith(peer, want.agent());
        if (agent != null) {
          durable.put(agent.index, want.entries().sharedWith(agent.durable()));
        }
      }
      logs.store()
          .shipping()
          .read(
              durable,
              blockBytes,
              read -> {
                blocks = read;
                isReading = false;
                whenRead.run();
              });
      blockBytes = 0;
    }

    int step() {
      int entriesBefore = entries;
      while (!isComplete() && entries - entriesBefore < Scheduler.READ_EVENTS) {
        EncodedBatch batch = readNext(wants.getFirst());
        if (logs.old.hasMissed()) {
          wants.forEach(this::fetchToo);
          break;
        } else if (batch == null) {
          wants.removeFirst();
        } else {
          batches.add(batch);
          entries += batch.count();
          bytes += batch.length();
        }
      }
      if (isComplete()) {
        channels.send(peer, priority, new PeerMessage.FetchResponse(id, batches, blocks));
      }
      return entries - entriesBefore;
    }

    private void fetchToo(PeerMessage.Want want) {
      for (LogKind log : LogKind.values()) {
        RangeSet wanted = want.entries().of(log);
        if (!wanted.isEmpty() && replicas.sharedWith(peer, want.agent()) != null) {
          boolean _ = logs.old.isAtHand(want.agent(), log, wanted.first(0), wanted.max());
        }
      }
    }

    boolean isComplete() {
      return wants.isEmpty()
          || !blocks.isEmpty()
          || entries >= ANSWER_ENTRIES
          || bytes >= ANSWER_BYTES;
    }

    /** Reads the next run and strikes it from the want; null if no more is there, or at hand. */
    private @Nullable EncodedBatch readNext(PeerMessage.Want want) {
      AgentReplica agent = replicas.sharedWith(peer, want.agent());
      if (agent == null) {
        return null;
      }
      for (LogKind log : LogKind.values()) {
        RangeSet wanted = want.entries().of(log);
        RangeSet durable = agent.durable().of(log);
        while (!wanted.isEmpty()) {
          long from = durable.nextPresent(wanted.first(0));
          long through = Math.min(wanted.last(0), durable.nextAbsent(from) - 1);
          if (from <= through && !logs.old.isAtHand(agent.index, log, from, wanted.max())) {
            return null;
          }
          EncodedBatch batch = from <= through ? logs.read(agent.index, log, from, through) : null;
          wanted.remove(wanted.first(0), batch == null ? wanted.last(0) : batch.last());
          if (batch != null) {
            return batch;
          }
        }
      }
      return null;
    }
  }
}
