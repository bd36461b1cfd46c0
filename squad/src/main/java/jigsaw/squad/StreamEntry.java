package jigsaw.squad;

import java.util.List;
import jigsaw.core.log.Log;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/** One batch in a {@link ReplicationStream}. The object is reused once every peer is past it. */
final class StreamEntry {
  /** Hears what becomes of entries. One instance serves many. */
  interface Outcome {
    /** These numbers are synced here and on a partner. */
    default void durable(StreamEntry entry, Log log, long first, long last) {}

    /** These numbers have another account, here or on the partners. */
    default void contradicted(StreamEntry entry, Log log, RangeSet numbers) {}

    /** The last call. Unless answered, some of the batch is neither durable nor contradicted. */
    void finished(StreamEntry entry, boolean answered);
  }

  @SuppressWarnings("NullAway.Init") // Set on each use.
  AgentReplica agent;

  @SuppressWarnings("NullAway.Init") // Set on each use.
  Outcome outcome;

  /** The link that it came on, if any, and the credit that it frees when it has finished. */
  @Nullable Session session;

  int creditBytes;
  boolean urgent;

  /** Those to whom it is sent: the squad's partners when it was appended. */
  List<Peer> partners = List.of();

  /** Where its record lies among all the bytes that the stream has ever had. */
  long offset;

  int length;
  long syncedMs;

  /** How many partners may still answer; 0 once it has finished. */
  int awaited;

  /** The numbers of which every partner so far has another account; null before a conflict. */
  @Nullable RangeSet contradicted;
}
