package jigsaw.client.folder;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * A {@code key revoke} that was given from a folder.
 *
 * @param stolenMs as the operator stated it
 * @param key the agent's new one
 * @param atMs when the cluster took it
 */
public record GivenRevocation(String agent, long stolenMs, String key, long atMs) {
  private static final int FORMAT = 1;

  void write(ByteWriter out) {
    out.text(agent).varint(stolenMs).text(key).varint(atMs);
  }

  static GivenRevocation read(ByteReader in) {
    return new GivenRevocation(in.text(), in.varint(), in.text(), in.varint());
  }

  public static byte[] encodeAll(List<GivenRevocation> all) {
    return new ByteWriter().u8(FORMAT).list(all, GivenRevocation::write).toBytes();
  }

  public static List<GivenRevocation> decodeAll(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "the revocations");
    return in.list(GivenRevocation::read);
  }
}
