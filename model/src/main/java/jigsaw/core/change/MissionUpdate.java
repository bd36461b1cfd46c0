package jigsaw.core.change;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.ServicePeriod;

/**
 * What an update for an agent is made of: which rows it needs, and how its parts are compressed.
 */
public final class MissionUpdate {
  private static final int MAX_INFLATED_BYTES = 8 << 20;

  private MissionUpdate() {}

  /**
   * Whether its limits have changed since, or its service has an end or a stand-down, or follows an
   * earlier log.
   */
  public static boolean concerns(Mission latest, int knownChangeNumber, int agent) {
    long sinceMs = latest.history().agreesWithUntilMs(knownChangeNumber);
    AgentSpec row = latest.agents().get(agent);
    ServicePeriod service = latest.service(agent);
    return service.isEverExcused()
        || service.earlierLog() != ServicePeriod.FIRST_LOG
        || service.earlierRows().stream()
            .anyMatch(earlier -> earlier.untilMs() >= sinceMs && !sameLimits(earlier.spec(), row));
  }

  public static byte[] deflated(Mission part) {
    try (InputStream in =
        new DeflaterInputStream(new ByteArrayInputStream(MissionCodec.encode(part)))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Mission inflated(byte[] part) {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(part))) {
      return MissionCodec.decode(in.readNBytes(MAX_INFLATED_BYTES));
    } catch (IOException e) {
      throw new MalformedException("a mission update cannot be inflated: " + e.getMessage());
    }
  }

  private static boolean sameLimits(AgentSpec one, AgentSpec other) {
    return one.maxSpeedMps() == other.maxSpeedMps()
        && one.kinds().equals(other.kinds())
        && one.sensorRangeM() == other.sensorRangeM()
        && one.maxEmit() == other.maxEmit()
        && one.area() == other.area()
        && one.tags().equals(other.tags())
        && one.maxHeightM() == other.maxHeightM()
        && Objects.equals(one.rangeLimit(), other.rangeLimit());
  }
}
