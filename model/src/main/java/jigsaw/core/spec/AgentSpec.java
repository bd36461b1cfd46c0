package jigsaw.core.spec;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * One row of the roster.
 *
 * @param start where it is when the mission starts, or null if it could be anywhere
 * @param maxEmit the most it may emit in one window, or {@link #UNLIMITED}
 * @param area an index into the mission's areas, or {@link #NO_AREA}
 * @param key its Ed25519 public key in base64, or empty if it has none yet
 * @param rangeLimit its range, or null if it has none
 * @param maxHeightM how far above the ground it can be, or {@link #ANY_HEIGHT}
 * @param gateway the gateway that holds its key and signs for it, or empty if it signs for itself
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
    @Nullable RangeLimit rangeLimit,
    List<String> tags,
    double maxHeightM,
    String gateway) {
  public static final double ANY_HEIGHT = Double.POSITIVE_INFINITY;
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final int NO_AREA = -1;

  /** A row of a robot that signs for itself. */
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
      @Nullable RangeLimit rangeLimit,
      List<String> tags,
      double maxHeightM) {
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
        rangeLimit,
        tags,
        maxHeightM,
        "");
  }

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
      @Nullable RangeLimit rangeLimit) {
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
        rangeLimit,
        List.of(),
        ANY_HEIGHT);
  }

  /** Whether an area or a range keeps it from some places, however long it is unheard. */
  public boolean isBounded() {
    return area != NO_AREA || rangeLimit != null;
  }

  public AgentSpec withRangeLimit(@Nullable RangeLimit newRangeLimit) {
    return edited(row -> row.rangeLimit = newRangeLimit);
  }

  public AgentSpec withStart(@Nullable Fix newStart) {
    return edited(row -> row.start = newStart);
  }

  public AgentSpec withArea(int newArea) {
    return edited(row -> row.area = newArea);
  }

  public AgentSpec withGroups(String newSquad, String newRegion) {
    return edited(
        row -> {
          row.squad = newSquad;
          row.region = newRegion;
        });
  }

  /** This row with the other's spelling of each name that differs only in its Unicode form. */
  public AgentSpec speltAs(AgentSpec other) {
    return edited(
        row -> {
          row.name = Unicode.same(name, other.name) ? other.name : name;
          row.squad = Unicode.same(squad, other.squad) ? other.squad : squad;
          row.region = Unicode.same(region, other.region) ? other.region : region;
        });
  }

  /** This row, as if the agent carried these kinds and could emit without limit. */
  public AgentSpec ableToDoAll(List<String> allKinds) {
    return edited(
        row -> {
          row.kinds = allKinds;
          row.maxEmit = UNLIMITED;
        });
  }

  public AgentSpec withKinds(List<String> newKinds) {
    return edited(row -> row.kinds = newKinds);
  }

  public AgentSpec withKey(String newKey) {
    return edited(row -> row.key = newKey);
  }

  public AgentSpec withTags(List<String> newTags) {
    return edited(row -> row.tags = newTags);
  }

  public AgentSpec withMaxHeight(double metres) {
    return edited(row -> row.maxHeightM = metres);
  }

  public AgentSpec withGateway(String newGateway) {
    return edited(row -> row.gateway = newGateway);
  }

  public boolean hasGateway() {
    return !gateway.isEmpty();
  }

  public boolean hasAnyOf(List<String> wanted) {
    for (String tag : tags) {
      if (Unicode.contains(wanted, tag)) {
        return true;
      }
    }
    return false;
  }

  private AgentSpec edited(Consumer<Draft> edit) {
    Draft row = new Draft();
    edit.accept(row);
    return new AgentSpec(
        row.name,
        row.squad,
        row.region,
        row.start,
        maxSpeedMps,
        row.kinds,
        sensorRangeM,
        row.maxEmit,
        row.area,
        row.key,
        row.rangeLimit,
        row.tags,
        row.maxHeightM,
        row.gateway);
  }

  /** The columns in which a copy of this row may differ. */
  private final class Draft {
    String name = name();
    String squad = squad();
    String region = region();
    @Nullable Fix start = start();
    List<String> kinds = kinds();
    long maxEmit = maxEmit();
    int area = area();
    String key = key();
    @Nullable RangeLimit rangeLimit = rangeLimit();
    List<String> tags = tags();
    double maxHeightM = maxHeightM();
    String gateway = gateway();
  }
}
