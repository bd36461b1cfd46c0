package jigsaw.shard.ledger;

/** A block that was written is not on the disk as it was written. */
public final class DamagedLedgerException extends RuntimeException {
  DamagedLedgerException(long offset) {
    super("the ledger is damaged at byte " + offset);
  }
}
