package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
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
  /** What a packet's signature shows. */
  public enum Finding {
    NEW,
    NOT_SIGNED,
    /** The very same packet has just been heard, as over a second radio. */
    REPEAT,
    /** It is another packet, and its timestamp is no later than its sender's last. */
    STALE
  }

  /** Fewer stale packets in a row may only have been overtaken. */
  private static final int TELLING_RUN = 10;

  /** A few seconds of a fast link, which is more than a second radio lags by. */
  private static final int REMEMBERED_PACKETS = 4096;

  private final byte @Nullable [] key;

  private final Consumer<String> notes;
  private final HeardStamps stamps = new HeardStamps();
  private final Set<Integer> refusedSystems = new HashSet<>();
  private final LinkedHashSet<Integer> hashesOfLatest = new LinkedHashSet<>();

  /** By sender, how many stale packets have come since its last new one. */
  private final Map<Integer, Integer> staleRuns = new HashMap<>();

  private int tellingRuns;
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
  public Signing afresh() {
    return new Signing(key, _ -> {});
  }

  boolean accepts(MavlinkPacket packet) {
    return judge(packet) == Finding.NEW;
  }

  public Finding judge(MavlinkPacket packet) {
    if (key == null) {
      return Finding.NEW;
    }
    if (!packet.isMavlink2() || !packet.validateSignature(key)) {
      if (refusedSystems.add(packet.getSystemId())) {
        notes.accept(
            "Leaving out packets that are not signed with the key, first from MAVLink system %s, component %s"
                .formatted(packet.getSystemId(), packet.getComponentId()));
      }
      return Finding.NOT_SIGNED;
    }
    long stamp = packet.getSignatureTimestamp();
    int sender =
        (packet.getSystemId() << 16)
            | (packet.getComponentId() << 8)
            | (packet.getSignatureLinkId() & 0xFF);
    int hash = Arrays.hashCode(packet.getRawBytes());
    if (stamps.rise(sender, stamp)) {
      staleRuns.remove(sender);
      hashesOfLatest.add(hash);
      if (hashesOfLatest.size() > REMEMBERED_PACKETS) {
        hashesOfLatest.removeFirst();
      }
      latestStamp = Math.max(latestStamp, stamp);
      return Finding.NEW;
    }
    if (hashesOfLatest.contains(hash)) {
      return Finding.REPEAT;
    }
    tellOfStale(packet, sender, stamp);
    return Finding.STALE;
  }

  private void tellOfStale(MavlinkPacket packet, int sender, long stamp) {
    if (stamps.isBehindEarlierRun(sender, stamp)) {
      if (!toldOfReplay) {
        toldOfReplay = true;
        notes.accept(
            "Leaving out signed packets that are no newer than those of an earlier run. If the vehicle's timestamps have begun anew, stop the agent and delete '%s' from its spool"
                .formatted(HeardStamps.FILE));
      }
      return;
    }
    // It tells of the first run, the second, the fourth and so on, so that replays fill no log.
    if (staleRuns.merge(sender, 1, Integer::sum) == TELLING_RUN
        && Integer.bitCount(++tellingRuns) == 1) {
      notes.accept(
          ("Leaving out signed packets of MAVLink system %s, component %s, whose timestamps have gone back."
                  + " They are a replay, or PX4 has rebooted. It then counts on from the first signed packet that reaches it."
                  + " On a one-way link, stop the agent and delete '%s' from its spool")
              .formatted(packet.getSystemId(), packet.getComponentId(), HeardStamps.FILE));
    }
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
