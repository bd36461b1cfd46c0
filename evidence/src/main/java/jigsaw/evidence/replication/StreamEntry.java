package jigsaw.evidence.replication;

import java.util.List;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.state.AgentReplica;
import org.jspecify.annotations.Nullable;

/** One batch in a {@link ReplicationStream}. The object is reused once every peer is past it. */
public final class StreamEntry {
  /** Hears what becomes of entries. One instance serves many. */
  public interface Outcome {
    /** These numbers are synced here and on a partner. */
    default void durable(LogKind log, long first, long last) {}

    /** These numbers have another account, here or on the partners. */
    default void contradicted(LogKind log, RangeSet numbers) {}

    /** The last call. Unless answered, some of the batch is neither durable nor contradicted. */
    void finished(StreamEntry entry, boolean answered);
  }

  static final Outcome NOBODY = (_, _) -> {};

  @SuppressWarnings("NullAway.Init") // Set on each use.
  AgentReplica agent;

  /** Nobody's once it has finished, so that it keeps no closed link in memory. */
  Outcome outcome = NOBODY;

  /** The credit that its sender gets back when it has finished. */
  public int creditBytes;

  public boolean urgent;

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

  public int length() {
    return length;
  }
}
