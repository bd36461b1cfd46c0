package jigsaw.client.folder;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.agent.ToAgent.Address;
import jigsaw.wire.agent.ToAgent.Partner;

/**
 * The stored form of a region's partner. Release 0.6.0 refuses any byte after the addresses, so the
 * checksum is the number of one more address, which repeats the first. That release only calls that
 * node twice as often. In its own files each number follows from the name.
 */
public final class PartnerFile {
  /** No node's number is as high. */
  private static final int FIRST_CHECKSUM = 1 << 29;

  private PartnerFile() {}

  public static byte[] encode(Partner partner) {
    List<Address> addresses = new ArrayList<>(partner.addresses());
    if (!addresses.isEmpty()) {
      Address first = addresses.getFirst();
      int checksum = Checksums.of(new ByteWriter().raw(partner.encode()));
      int number = FIRST_CHECKSUM + Math.floorMod(checksum, FIRST_CHECKSUM);
      addresses.add(new Address(number, first.name(), first.host(), first.port()));
    }
    return new Partner(partner.region(), addresses).encode();
  }

  public static Partner decode(byte[] file) {
    if (ToAgent.decode(file) instanceof Partner held) {
      List<Address> nodes =
          held.addresses().stream().filter(at -> at.node() == Partner.numberOf(at.name())).toList();
      Partner partner = new Partner(held.region(), nodes);
      if (partner.equals(held) || Arrays.equals(encode(partner), file)) {
        return partner;
      }
    }
    throw new MalformedException("the partner's addresses fail their checksum");
  }
}
