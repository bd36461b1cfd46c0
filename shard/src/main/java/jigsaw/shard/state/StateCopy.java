package jigsaw.shard.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.decide.archive.Archive;
import jigsaw.shard.ledger.Ledger;

/**
 * A member's decider, handed to its {@code Draft}, and the way to a copy in its place. Copying
 * takes a tenth of a second or more, for which no Violation should wait after an election.
 */
public final class StateCopy {
  private final ShardDecider lent;
  private final ShardDecider standIn;
  private final Archive ownArchive;
  private final Ledger ledger;
  private final ShardHead.Copy head;
  private final DeferredWriter state = new DeferredWriter();

  StateCopy(ShardDecider lent, Archive ownArchive, Ledger ledger, ShardHead.Copy head) {
    this.ledger = ledger;
    this.head = head;
    this.lent = lent;
    this.ownArchive = ownArchive;
    lent.write(state);
    standIn = lent.standIn();
  }

  public ShardDecider lent() {
    return lent;
  }

  /** A {@link Ledger#draft} that goes with the decider. */
  public Ledger ledger() {
    return ledger;
  }

  /** The rest of the state at the time. */
  public ShardHead.Copy head() {
    return head;
  }

  ShardDecider standIn() {
    return standIn;
  }

  /** Encodes a little more of the state as it was lent, and says whether any is left. */
  public boolean advance() {
    return state.advance();
  }

  ByteReader saved() {
    return new ByteReader(state.toBytes());
  }

  /** Any thread may call this once nothing is left to encode. */
  public ShardDecider copy() {
    return standIn.restored(saved(), ownArchive);
  }
}
