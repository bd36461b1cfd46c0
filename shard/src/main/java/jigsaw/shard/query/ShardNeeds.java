package jigsaw.shard.query;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.NeededEvidence;
import jigsaw.shard.state.ShardView;

/**
 * What a shard needs of the evidence, beyond what the first records of its feed name.
 *
 * @param revision the configuration that it follows
 * @param records how long its feed was
 */
public record ShardNeeds(long revision, long timeMs, long records, NeededEvidence needs) {
  static ShardNeeds of(ShardView state) {
    return new ShardNeeds(
        state.revision(), state.timeMs(), state.ledger().records(), state.decider().view().needs());
  }

  void write(ByteWriter out) {
    needs.write(out.varint(revision).varint(timeMs).varint(records));
  }

  static ShardNeeds read(ByteReader in) {
    return new ShardNeeds(in.varint(), in.varint(), in.varint(), NeededEvidence.read(in));
  }
}
