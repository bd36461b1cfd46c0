package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MAVLink 2's signatures, under one shared key or none.
 *
 * <p>A sender's timestamps must rise, which refuses a replay of what this run has heard. They are
 * not compared with the clock, since PX4's only count on from a stored one. A replay from before
 * the run cannot answer a TIMESYNC, and so gives no fix. Where none is asked for, the stamps must
 * outlast a run, and {@link ReplayCheck} tells a recording that no run has heard.
 */
public final class Signing {
  private final byte @Nullable [] key;

  private final Consumer<String> notes;
  private final HeardStamps stamps = new HeardStamps();
  private final Set<Integer> refusedSystems = new HashSet<>();
  private long latestStamp;
  private boolean toldOfReplay;

  /** With no key it accepts every packet, and signs none. */
  public Signing(byte @Nullable [] key, Consumer<String> notes) {
    this.key = key;

    this.notes = notes;
  }

  public static Signing none() {
    return new Signing(null, _ -> {});
  }

  public boolean hasKey() {
    return key != null;
  }

  public HeardStamps stamps() {
    return stamps;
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
    int sender =
        (packet.getSystemId() << 16)
            | (packet.getComponentId() << 8)
            | (packet.getSignatureLinkId() & 0xFF);
    if (!stamps.rise(sender, stamp)) {
      if (!toldOfReplay && stamps.isBehindEarlierRun(sender, stamp)) {
        toldOfReplay = true;
        notes.accept(
            "Leaving out signed packets that are no newer than those of an earlier run. If the vehicle's timestamps have begun anew, stop the agent and delete '%s' from its spool"
                .formatted(HeardStamps.FILE));
      }
      return false;
    }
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
