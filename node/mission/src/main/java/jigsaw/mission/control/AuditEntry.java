package jigsaw.mission.control;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * One committed change.
 *
 * @param revision the configuration that it made
 * @param changes what it did, for a person
 */
public record AuditEntry(long revision, long atMs, Order order, List<String> changes) {
  void write(ByteWriter out) {
    order.write(out.varint(revision).varint(atMs));
    out.list(changes, (change, to) -> to.text(change));
  }

  static AuditEntry read(ByteReader in) {
    return new AuditEntry(in.varint(), in.varint(), Order.read(in), in.list(ByteReader::text));
  }
}
