package jigsaw.core.spec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of the roster.
 *
 * @param start where it is when the mission starts, or null if it could be anywhere
 * @param maxEmit the most it may emit in one window, or {@link #UNLIMITED}
 * @param area an index into the mission's areas, or {@link #NO_AREA}
 * @param key its Ed25519 public key in base64, or empty if it has none yet
 * @param tether its range, or null if it has none
 * @param maxHeightM how far above the ground it can be, or {@link #ANY_HEIGHT}
 */
public record AgentSpec(
    String name,
    String squad,
    String region,
    @Nullable Fix start,
    double maxSpeedMps,
    List<String> kinds,
    double sensorRangeM,
    long maxEmit,
    int area,
    String key,
    @Nullable Tether tether,
    List<String> tags,
    double maxHeightM) {
  public static final double ANY_HEIGHT = Double.POSITIVE_INFINITY;
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final int NO_AREA = -1;

  /** A row with no range, tags or greatest height. */
  public AgentSpec(
      String name,
      String squad,
      String region,
      @Nullable Fix start,
      double maxSpeedMps,
      List<String> kinds,
      double sensorRangeM,
      long maxEmit,
      int area,
      String key) {
    this(name, squad, region, start, maxSpeedMps, kinds, sensorRangeM, maxEmit, area, key, null);
  }

  /** A row with no tags or greatest height. */
  public AgentSpec(
      String name,
      String squad,
      String region,
      @Nullable Fix start,
      double maxSpeedMps,
      List<String> kinds,
      double sensorRangeM,
      long maxEmit,
      int area,
      String key,
      @Nullable Tether tether) {
    this(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        List.of(),
        ANY_HEIGHT);
  }

  /** Whether an area or a range keeps it from some places, however long it is unheard. */
  public boolean isBounded() {
    return area != NO_AREA || tether != null;
  }

  public AgentSpec withTether(@Nullable Tether newTether) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        newTether,
        tags,
        maxHeightM);
  }

  public AgentSpec withStart(@Nullable Fix newStart) {
    return new AgentSpec(
        name,
        squad,
        region,
        newStart,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        tags,
        maxHeightM);
  }

  public AgentSpec withArea(int newArea) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        newArea,
        key,
        tether,
        tags,
        maxHeightM);
  }

  public AgentSpec withGroups(String newSquad, String newRegion) {
    return new AgentSpec(
        name,
        newSquad,
        newRegion,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        tags,
        maxHeightM);
  }

  /** This row with the other's spelling of each name that differs only in its Unicode form. */
  public AgentSpec speltAs(AgentSpec other) {
    return new AgentSpec(
        Unicode.same(name, other.name) ? other.name : name,
        Unicode.same(squad, other.squad) ? other.squad : squad,
        Unicode.same(region, other.region) ? other.region : region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        tags,
        maxHeightM);
  }

  /** This row, as if the agent carried these kinds and could emit without limit. */
  public AgentSpec ableToDoAll(List<String> allKinds) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        allKinds,
        sensorRangeM,
        UNLIMITED,
        area,
        key,
        tether,
        tags,
        maxHeightM);
  }

  public AgentSpec withKey(String newKey) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        newKey,
        tether,
        tags,
        maxHeightM);
  }

  public AgentSpec withTags(List<String> newTags) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        newTags,
        maxHeightM);
  }

  public AgentSpec withMaxHeight(double metres) {
    return new AgentSpec(
        name,
        squad,
        region,
        start,
        maxSpeedMps,
        kinds,
        sensorRangeM,
        maxEmit,
        area,
        key,
        tether,
        tags,
        metres);
  }

  public boolean hasAnyOf(List<String> wanted) {
    for (String tag : tags) {
      if (Unicode.contains(wanted, tag)) {
        return true;
      }
    }
    return false;
  }
}
