package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.StoredBlock;
import org.jspecify.annotations.Nullable;

/**
 * A block of one store's segment, with its index entry, on its way into another's. It keeps the
 * checksum with which it was first written, and neither side need unpack it.
 */
public final class ShippedBlock {
  private final int agent;
  private final StoredBlock entry;
  private final byte[] sealed;

  private ShippedBlock(int agent, StoredBlock entry, byte[] sealed) {
    this.agent = agent;
    this.entry = entry;
    this.sealed = sealed;
  }

  /** Null unless the checksum fits, and the bytes are those that the entry names. */
  static @Nullable ShippedBlock ifSound(int agent, StoredBlock entry, byte[] sealed) {
    return entry.isHole() || SegmentReader.content(agent, entry, sealed) == null
        ? null
        : new ShippedBlock(agent, entry, sealed);
  }

  public void write(ByteWriter out) {
    ByteWriter head = new ByteWriter().varint(agent);
    entry.write(head);
    out.blob(Checksums.seal(head, 0).toBytes()).raw(sealed);
  }

  public static ShippedBlock read(ByteReader in) {
    ByteReader head = Checksums.open(in.blob());
    if (head != null) {
      int agent = head.index();
      StoredBlock entry = StoredBlock.read(head);
      ShippedBlock block = ifSound(agent, entry, in.raw(entry.length()));
      if (block != null) {
        return block;
      }
    }
    throw new MalformedException("a block of evidence is damaged");
  }

  /** Its entries in the form in which agents send them. {@code columns} is only room to work in. */
  public List<EncodedBatch> unpack(EventColumns columns) {
    List<EncodedBatch> batches = new ArrayList<>();
    ByteReader in = SegmentReader.entries(agent, entry, sealed, columns);
    if (in == null) {
      throw new MalformedException("a block of evidence cannot be unpacked");
    } else if (log() == LogKind.EVENTS) {
      batches.add(EncodedBatch.of(EvidenceReader.decode(agent, entry, in, first(), last())));
    } else {
      for (long window = first(); window <= last(); window++) {
        batches.add(EncodedBatch.of(Marker.read(agent, in)));
      }
    }
    return batches;
  }

  public int agent() {
    return agent;
  }

  public LogKind log() {
    return entry.log();
  }

  public long first() {
    return entry.first();
  }

  public long last() {
    return entry.last();
  }

  public int count() {
    return (int) (last() - first() + 1);
  }

  public int length() {
    return sealed.length;
  }

  StoredBlock entry() {
    return entry;
  }

  byte[] sealed() {
    return sealed;
  }
}
