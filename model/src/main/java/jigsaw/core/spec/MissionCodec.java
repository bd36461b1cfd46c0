package jigsaw.core.spec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKBWriter;

/**
 * The binary form of a mission, in which nodes and agents store and exchange it. The tolerance, the
 * revocations, the rules' default limits, their own settings and the homes come last, and only if
 * they add anything: missions that were stored without them keep their bytes, and so their digests,
 * and agents that know nothing of them can read the rest.
 */
public final class MissionCodec {
  private static final int VERSION = 1;

  /** Stands where a row's area would, and puts its range first. Other rows keep their bytes. */
  private static final int HAS_RANGE_LIMIT = -2;

  // The flags of a service.
  private static final int LOST = 1;
  private static final int STOOD_DOWN = 2;

  /** The same for its tags and its height, which come before that. */
  private static final int HAS_TAGS = -3;

  /** The same for its gateway, which comes first of all. */
  private static final int HAS_GATEWAY = -4;

  /** Stands where a place's span would, and puts its terms first. */
  private static final int HAS_TERMS = 2;

  private MissionCodec() {}

  public static byte[] encode(Mission mission) {
    return encode(mission, false);
  }

  private static byte[] encode(Mission mission, boolean inFull) {
    ByteWriter out = new ByteWriter();
    out.u8(VERSION)
        .text(mission.name())
        .varint(mission.version())
        .varint(mission.startsMs())
        .varint(mission.endsMs())
        .varint(mission.windowMs())
        .float64(mission.positionErrorM())
        .list(mission.agents(), MissionCodec::writeAgent)
        .list(mission.areas(), MissionCodec::writePlace)
        .list(mission.rules(), MissionCodec::writeRule)
        .list(mission.history().changesFromMs(), (fromMs, to) -> to.varint(fromMs))
        .list(
            new TreeMap<>(mission.history().services()).entrySet(),
            (entry, to) ->
                writeService(entry.getValue(), ServicePeriod.WHOLE, to.varint(entry.getKey())));
    Tolerance tolerance = mission.tolerance();
    Map<Integer, Revocation> revocations = mission.history().revocations();
    boolean height =
        inFull || (!tolerance.isNone() && tolerance.heightM() != Tolerance.DEFAULT.heightM());
    boolean homes =
        height
            || !mission.homes().equals(Homes.NONE)
            || mission.rules().stream()
                .flatMap(rule -> rule.places().stream())
                .anyMatch(place -> !place.region().isEmpty());
    boolean settings =
        homes || mission.rules().stream().anyMatch(rule -> !rule.settings().own().isEmpty());
    boolean defaults =
        settings
            || mission.rules().stream()
                .anyMatch(rule -> rule.defaultLimit() != RuleSpec.sharedLimit(rule.places()));
    if (!tolerance.isNone() || !revocations.isEmpty() || defaults) {
      out.varint(tolerance.clockMs()).float64(tolerance.fixM()).varint(tolerance.silenceMs());
    }
    if (!revocations.isEmpty() || defaults) {
      out.list(
          new TreeMap<>(revocations).entrySet(),
          (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
    }
    if (defaults) {
      mission.rules().forEach(rule -> out.signed(rule.defaultLimit()));
    }
    if (settings) {
      mission.rules().forEach(rule -> rule.settings().writeOwn(out));
    }
    if (homes) {
      mission.rules().forEach(rule -> rule.places().forEach(place -> out.text(place.region())));
      mission.homes().write(out);
    }
    if (height) {
      out.float64(tolerance.heightM());
    }
    return out.toBytes();
  }

  /** With all the last parts, so that no reader looks at bytes that follow. */
  public static byte[] encodeInFull(Mission mission) {
    return encode(mission, true);
  }

  /**
   * To compare missions by: without the default limits and homes, which judge nothing and older
   * ones lack.
   */
  public static byte[] encodeJudgedTerms(Mission mission) {
    List<RuleSpec> rules =
        mission.rules().stream()
            .map(
                rule ->
                    rule.withDefaultLimit(RuleSpec.NO_LIMIT)
                        .withEachPlace(place -> place.inRegion("")))
            .toList();
    return encode(mission.withRules(rules).withHomes(Homes.NONE));
  }

  public static Mission decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(VERSION, "the mission");
    Mission mission =
        new Mission(
            in.text(),
            in.index(),
            in.varint(),
            in.varint(),
            in.varint(),
            in.float64(),
            in.list(MissionCodec::readAgent),
            in.list(MissionCodec::readPlace),
            in.list(MissionCodec::readRule),
            new MissionHistory(in.list(ByteReader::varint), readServices(in), Map.of()),
            in.remaining() == 0 ? Tolerance.NONE : readTolerance(in));
    mission = in.remaining() == 0 ? mission : withRevocations(mission, in);
    mission = withTail(mission, in, rule -> rule.withDefaultLimit(in.signed()));
    mission = withTail(mission, in, rule -> rule.withSettings(rule.settings().withOwn(in)));
    mission = withTail(mission, in, rule -> rule.withEachPlace(place -> place.inRegion(in.text())));
    mission = in.remaining() == 0 ? mission : mission.withHomes(Homes.read(in));
    try {
      return in.remaining() == 0
          ? mission
          : mission.withTolerance(mission.tolerance().withHeight(in.float64()));
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** Reads something more for each rule, unless the bytes end here. */
  private static Mission withTail(Mission mission, ByteReader in, UnaryOperator<RuleSpec> read) {
    if (in.remaining() == 0) {
      return mission;
    }
    List<RuleSpec> rules = new ArrayList<>();
    mission.rules().forEach(rule -> rules.add(read.apply(rule)));
    return mission.withContent(
        mission.agents(), mission.areas(), List.copyOf(rules), mission.history());
  }

  private static Mission withRevocations(Mission mission, ByteReader in) {
    Map<Integer, Revocation> revocations = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      revocations.put(in.index(), Revocation.read(in));
    }
    MissionHistory history = mission.history();
    return mission.withContent(
        mission.agents(),
        mission.areas(),
        mission.rules(),
        new MissionHistory(history.changesFromMs(), history.services(), Map.copyOf(revocations)));
  }

  private static Tolerance readTolerance(ByteReader in) {
    try {
      return new Tolerance(in.varint(), in.float64(), in.varint());
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** {@code known} is what the reader has of the same agent. */
  public static void writeService(ServicePeriod service, ServicePeriod known, ByteWriter out) {
    out.varint(service.joinsMs()).varint(service.leavesMs());
    boolean stoodDown = !service.standDowns().isEmpty();
    out.u8((service.lost() ? LOST : 0) | (stoodDown ? STOOD_DOWN : 0)).signed(service.earlierLog());
    out.list(service.earlierRows(), (row, to) -> writeAgent(row.spec(), to.varint(row.untilMs())));
    if (stoodDown) {
      service.standDowns().write(known.standDowns(), out);
    }
  }

  private static Map<Integer, ServicePeriod> readServices(ByteReader in) {
    Map<Integer, ServicePeriod> services = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      services.put(in.index(), readService(ServicePeriod.WHOLE, in));
    }
    return Map.copyOf(services);
  }

  public static ServicePeriod readService(ServicePeriod known, ByteReader in) {
    long joinsMs = in.varint();
    long leavesMs = in.varint();
    int flags = in.index((LOST | STOOD_DOWN) + 1);
    return new ServicePeriod(
        joinsMs,
        leavesMs,
        (flags & LOST) != 0,
        (int) in.signed(),
        in.list(MissionCodec::readRow),
        (flags & STOOD_DOWN) != 0 ? StandDowns.read(known.standDowns(), in) : StandDowns.NONE);
  }

  private static ServicePeriod.Row readRow(ByteReader in) {
    long untilMs = in.varint();
    return new ServicePeriod.Row(readAgent(in), untilMs);
  }

  public static void writeAgent(AgentSpec agent, ByteWriter out) {
    out.text(agent.name()).text(agent.squad()).text(agent.region());
    Fix.write(agent.start(), out);
    out.float64(agent.maxSpeedMps())
        .list(agent.kinds(), (kind, to) -> to.text(kind))
        .float64(agent.sensorRangeM())
        .varint(agent.maxEmit());
    if (agent.hasGateway()) {
      out.signed(HAS_GATEWAY).text(agent.gateway());
    }
    if (!agent.tags().isEmpty() || agent.maxHeightM() != AgentSpec.ANY_HEIGHT) {
      out.signed(HAS_TAGS)
          .list(agent.tags(), (tag, to) -> to.text(tag))
          .float64(agent.maxHeightM());
    }
    if (agent.rangeLimit() != null) {
      agent.rangeLimit().write(out.signed(HAS_RANGE_LIMIT));
    }
    out.signed(agent.area()).text(agent.key());
  }

  public static AgentSpec readAgent(ByteReader in) {
    AgentSpec unbounded =
        new AgentSpec(
            in.text(),
            in.text(),
            in.text(),
            Fix.read(in),
            in.float64(),
            in.list(ByteReader::text),
            in.float64(),
            in.varint(),
            AgentSpec.NO_AREA,
            "");
    int area = (int) in.signed();
    if (area == HAS_GATEWAY) {
      unbounded = unbounded.withGateway(in.text());
      area = (int) in.signed();
    }
    if (area == HAS_TAGS) {
      unbounded = unbounded.withTags(in.list(ByteReader::text)).withMaxHeight(in.float64());
      area = (int) in.signed();
    }
    AgentSpec bounded =
        area == HAS_RANGE_LIMIT
            ? unbounded.withRangeLimit(RangeLimit.read(in)).withArea((int) in.signed())
            : unbounded.withArea(area);
    return bounded.withKey(in.text());
  }

  /** Without its region. */
  public static void writePlace(PlaceSpec place, ByteWriter out) {
    out.text(place.name()).blob(new WKBWriter().write(place.shape()));
    writeAfterShape(place, out);
  }

  public static void writeAfterShape(PlaceSpec place, ByteWriter out) {
    out.varint(place.limit());
    if (!place.terms().equals(PlaceTerms.NONE)) {
      place.terms().write(out.u8(HAS_TERMS));
    }
    place.span().write(out);
  }

  public static PlaceSpec readPlace(ByteReader in) {
    String name = in.text();
    return readPlace(name, shapeOf(name, in.blob()), in);
  }

  /** Reads what follows the name and the shape. */
  public static PlaceSpec readPlace(String name, Geometry shape, ByteReader in) {
    PlaceSpec place = new PlaceSpec(name, shape, in.varint());
    int next = in.u8();
    return next == HAS_TERMS
        ? place.withTerms(PlaceTerms.read(in)).during(Span.read(in.u8(), in))
        : place.during(Span.read(next, in));
  }

  public static Geometry shapeOf(String name, byte[] shape) {
    try {
      return new WKBReader().read(shape);
    } catch (ParseException e) {
      throw new MalformedException("the shape of " + name + ": " + e.getMessage());
    }
  }

  private static void writeRule(RuleSpec rule, ByteWriter out) {
    out.text(rule.name())
        .text(rule.type())
        .choice(rule.scope())
        .list(rule.places(), MissionCodec::writePlace)
        .varint(rule.settings().lengthMs(Settings.WITHIN))
        .list(rule.kinds(), (kind, to) -> to.text(kind));
  }

  private static RuleSpec readRule(ByteReader in) {
    return new RuleSpec(
        in.text(),
        in.text(),
        in.choice(RuleSpec.Scope.values()),
        in.list(MissionCodec::readPlace),
        in.varint(),
        in.list(ByteReader::text));
  }
}
