package jigsaw.core.change;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;

/**
 * What an agent of 0.5.0 needs of the changes since the version that it knows: the end, the rules
 * and places, and its own limits. It leaves out the rest of the roster, which is most of a mission.
 * The part for all agents comes first, and {@link #forAgent} follows it.
 */
public final class MissionUpdate {
  private static final int VERSION = 1;
  private static final int MAX_INFLATED_BYTES = 8 << 20;

  private MissionUpdate() {}

  /** A mission with no roster and only the added places; then the places that have ended. */
  public static byte[] forAll(Mission latest, int knownChangeNumber) {
    long sinceMs = latest.history().agreesWithUntilMs(knownChangeNumber);
    List<RuleSpec> added = new ArrayList<>();
    ByteWriter ended = new ByteWriter();
    for (RuleSpec rule : latest.rules()) {
      List<PlaceSpec> places = rule.places();
      int known =
          (int) places.stream().filter(p -> p.span().changeNumber() <= knownChangeNumber).count();
      added.add(
          rule.withPlaces(places.subList(known, places.size()))
              .withEachPlace(place -> place.withTerms(PlaceTerms.NONE)));
      ended.list(
          IntStream.range(0, known)
              .filter(i -> !places.get(i).span().open() && places.get(i).span().toMs() >= sinceMs)
              .boxed()
              .toList(),
          (place, out) -> out.varint(place).varint(places.get(place).span().toMs()));
    }
    byte[] news = deflated(with(latest, List.of(), List.of(), added, Map.of()));
    return new ByteWriter().u8(VERSION).blob(news).raw(ended.toBytes()).toBytes();
  }

  /**
   * A mission with only that agent and the areas, or nothing. Only the cluster checks its range.
   */
  public static byte[] forAgent(Mission latest, int knownChangeNumber, int agent) {
    if (!concerns(latest, knownChangeNumber, agent)) {
      return new byte[0];
    }
    AgentSpec row = plain(latest.agents().get(agent));
    ServicePeriod alone =
        latest
            .service(agent)
            .withRows(MissionUpdate::plain)
            .following(ServicePeriod.FIRST_LOG)
            .with(StandDowns.NONE);
    return deflated(with(latest, List.of(row), latest.areas(), List.of(), Map.of(0, alone)));
  }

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

  /** Without what only the cluster checks, and such an agent could not read. */
  private static AgentSpec plain(AgentSpec row) {
    return row.withTether(null).withTags(List.of()).withMaxHeight(AgentSpec.ANY_HEIGHT);
  }

  private static boolean sameLimits(AgentSpec one, AgentSpec other) {
    return one.maxSpeedMps() == other.maxSpeedMps()
        && one.kinds().equals(other.kinds())
        && one.sensorRangeM() == other.sensorRangeM()
        && one.maxEmit() == other.maxEmit()
        && one.area() == other.area()
        && one.tags().equals(other.tags())
        && one.maxHeightM() == other.maxHeightM()
        && Objects.equals(one.tether(), other.tether());
  }

  private static Mission with(
      Mission terms,
      List<AgentSpec> agents,
      List<PlaceSpec> areas,
      List<RuleSpec> rules,
      Map<Integer, ServicePeriod> services) {
    return new Mission(
        terms.name(),
        terms.version(),
        terms.startsMs(),
        terms.endsMs(),
        terms.windowMs(),
        terms.positionErrorM(),
        List.copyOf(agents),
        areas,
        List.copyOf(rules),
        new MissionHistory(terms.history().changesFromMs(), Map.copyOf(services), Map.of()),
        terms.tolerance());
  }
}
