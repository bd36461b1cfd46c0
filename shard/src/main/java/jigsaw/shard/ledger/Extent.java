package jigsaw.shard.ledger;

/**
 * A ledger from its start to some block's end.
 *
 * @param chain a hash of those blocks' checksums, which tells this history from any other
 */
record Extent(long bytes, long chain) {
  static final Extent EMPTY = new Extent(0, 0);

  Extent plus(LedgerBlock next) {
    return new Extent(
        next.end(), (Long.rotateLeft(chain, 23) + next.checksum()) * 0x9E3779B97F4A7C15L);
  }
}
