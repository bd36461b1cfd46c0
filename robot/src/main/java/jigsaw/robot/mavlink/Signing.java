package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MAVLink 2's signatures, under one shared key or none.
 *
 * <p>A sender's timestamps must rise, which refuses a replay of what this run has heard. They are
 * not compared with the clock, since PX4's only count on from a stored one. A replay from before
 * the run cannot answer a TIMESYNC, and so gives no fix.
 */
public final class Signing {

  private record Sender(int system, int component, int link) {}

  private final byte @Nullable [] key;

  private final Consumer<String> notes;
  private final Map<Sender, Long> lastStamps = new HashMap<>();
  private final Set<Integer> refusedSystems = new HashSet<>();
  private long latestStamp;

  /** With no key it accepts every packet, and signs none. */
  public Signing(byte @Nullable [] key, Consumer<String> notes) {
    this.key = key;

    this.notes = notes;
  }

  public static Signing none() {
    return new Signing(null, _ -> {});
  }

  /** The same key for a second reading of the same packets, with no notes. */
  Signing afresh() {
    return new Signing(key, _ -> {});
  }

  boolean accepts(MavlinkPacket packet) {
    if (key == null) {
      return true;
    }
    if (!packet.isMavlink2() || !packet.validateSignature(key)) {
      if (refusedSystems.add(packet.getSystemId())) {
        notes.accept(
            "Leaving out packets that are not signed with the key, first from MAVLink system %s, component %s"
                .formatted(packet.getSystemId(), packet.getComponentId()));
      }
      return false;
    }
    long stamp = packet.getSignatureTimestamp();
    Sender sender =
        new Sender(packet.getSystemId(), packet.getComponentId(), packet.getSignatureLinkId());
    if (stamp <= lastStamps.getOrDefault(sender, -1L)) {
      return false;
    }
    lastStamps.put(sender, stamp);
    latestStamp = Math.max(latestStamp, stamp);
    return true;
  }

  /**
   * It counts on from the vehicle's stamps. A vehicle takes up any later one that it accepts, and
   * then refuses senders that have the right time.
   */
  void send(MavlinkConnection link, int system, Object message) throws IOException {
    if (key == null) {
      link.send2(system, StatusRequests.OWN_COMPONENT, message);
    } else {
      latestStamp++;
      link.send2(system, StatusRequests.OWN_COMPONENT, message, 0, latestStamp, key);
    }
  }
}
