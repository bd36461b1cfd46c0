package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.core.log.Log;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/** Answers the fetches of a peer that is repairing itself, with durable content only. */
final class Supplies {
  private static final int ANSWER_ENTRIES = 4 * Parcel.STEP_EVENTS;
  private static final long ANSWER_HEAP_BYTES = 1 << 20;
  private static final int MOST_UNANSWERED = 64;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final int[] unanswered = new int[Priority.values().length];

  Supplies(StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
  }

  void onFetch(Peer peer, Priority priority, PeerMessage.Fetch fetch) {
    if (unanswered[priority.ordinal()] < MOST_UNANSWERED) {
      unanswered[priority.ordinal()]++;
      stripe.scheduler().defer(priority, new Answer(peer, priority, fetch)::step);
    }
  }

  /** One answer, read from the disk a step at a time. */
  private final class Answer {
    private final Peer peer;
    private final Priority priority;
    private final long id;
    private final Deque<PeerMessage.Want> wants;
    private final List<Parcel> parcels = new ArrayList<>();
    private int entries;
    private long heapBytes;

    Answer(Peer peer, Priority priority, PeerMessage.Fetch fetch) {
      this.peer = peer;
      this.priority = priority;
      this.id = fetch.id();
      this.wants = new ArrayDeque<>(fetch.wants());
    }

    int step() {
      int entriesBefore = entries;
      while (!isComplete() && entries - entriesBefore < Parcel.STEP_EVENTS) {
        Parcel parcel = readNext(wants.getFirst());
        if (parcel == null) {
          wants.removeFirst();
        } else {
          parcels.add(parcel);
          entries += parcel.count();
          heapBytes += parcel.heapBytes();
        }
      }
      if (isComplete()) {
        unanswered[priority.ordinal()]--;
        channels.send(peer, priority, new PeerMessage.Supply(id, parcels));
      } else {
        stripe.scheduler().defer(priority, this::step);
      }
      return entries - entriesBefore;
    }

    private boolean isComplete() {
      return wants.isEmpty() || entries >= ANSWER_ENTRIES || heapBytes >= ANSWER_HEAP_BYTES;
    }

    /** Reads the next run and strikes it from the want; null if there is no more to give. */
    private @Nullable Parcel readNext(PeerMessage.Want want) {
      AgentReplica agent = replicas.sharedWith(peer, want.agent());
      if (agent == null) {
        return null;
      }
      for (Log log : Log.values()) {
        RangeSet wanted = want.entries().of(log);
        RangeSet durable = agent.durable.of(log);
        while (!wanted.isEmpty()) {
          long from = durable.nextPresent(wanted.first(0));
          long through = Math.min(wanted.last(0), durable.nextAbsent(from) - 1);
          Parcel parcel = from <= through ? logs.read(agent.index, log, from, through) : null;
          wanted.remove(wanted.first(0), parcel == null ? wanted.last(0) : parcel.last());
          if (parcel != null) {
            return parcel;
          }
        }
      }
      return null;
    }
  }
}
