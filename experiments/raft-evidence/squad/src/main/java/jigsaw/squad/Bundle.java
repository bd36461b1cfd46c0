package jigsaw.squad;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** Parcels that one node has proposed together. A Raft entry is one or more bundles. */
record Bundle(long origin, long id, Priority priority, List<Item> items) {
  private static final int FORMAT = 1;
  private static final Offers.Outcome NOBODY = _ -> {};

  /** Only the proposing node has someone waiting for the outcome. */
  record Item(Parcel parcel, boolean urgent, Offers.Outcome outcome) {}

  byte[] encode() {
    return new ByteWriter(1024)
        .u8(FORMAT)
        .int64(origin)
        .varint(id)
        .choice(priority)
        .list(items, (item, out) -> item.parcel.write(out.u8(item.urgent ? 1 : 0)))
        .toBytes();
  }

  /** Decodes it, unless the proposer still has it in memory. */
  static Bundle decode(byte[] bytes, Proposer proposer) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "a bundle of evidence");
    long origin = in.int64();
    long id = in.varint();
    Bundle own = proposer.committed(origin, id);
    return own != null
        ? own
        : new Bundle(origin, id, in.choice(Priority.values()), in.list(Bundle::readItem));
  }

  private static Item readItem(ByteReader in) {
    boolean urgent = in.u8() == 1;
    return new Item(Parcel.read(in), urgent, NOBODY);
  }
}
