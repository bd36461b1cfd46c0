package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Finds the packets in one sender's bytes, wherever its datagrams cut them. */
public final class PacketStream {
  private final Signing signing;
  private byte[] rest = new byte[0];
  private boolean aligned = true;

  public PacketStream(Signing signing) {
    this.signing = signing;
  }

  /**
   * The frames that these bytes complete. Noise, and damaged or forged packets, are passed over.
   */
  public List<Frame> take(byte[] datagram, int length) {
    byte[] bytes = Arrays.copyOf(rest, rest.length + length);
    System.arraycopy(datagram, 0, bytes, rest.length, length);
    List<Frame> frames = new ArrayList<>();
    int at = 0;
    while (at + Frame.PREFIX_BYTES <= bytes.length) {
      int end = at + Frame.packetBytes(bytes, at);
      if (end > bytes.length) {
        break;
      }
      Optional<MavlinkPacket> packet =
          end == at
              ? Optional.empty()
              : Frame.soundPacket(Arrays.copyOfRange(bytes, at, end), aligned);
      packet.filter(signing::accepts).map(Frame::of).ifPresent(frames::add);
      aligned = packet.isPresent();
      // A packet that lost a piece has swallowed the start of the next.
      at = aligned ? end : at + 1;
    }
    rest = Arrays.copyOfRange(bytes, at, bytes.length);
    return frames;
  }
}
