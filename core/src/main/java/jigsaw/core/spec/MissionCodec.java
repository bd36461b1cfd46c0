package jigsaw.core.spec;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKBWriter;

/**
 * The binary form of a mission, in which nodes and agents store and exchange it. The tolerance
 * comes last, and only if there is one: missions that were stored without it keep their bytes, and
 * so their digests, and agents that know nothing of it can read the rest.
 */
public final class MissionCodec {
  private static final int VERSION = 1;

  private MissionCodec() {}

  public static byte[] encode(Mission mission) {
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
        .list(new TreeMap<>(mission.history().services()).entrySet(), MissionCodec::writeService);
    Tolerance tolerance = mission.tolerance();
    if (!tolerance.isNone()) {
      out.varint(tolerance.clockMs()).float64(tolerance.fixM()).varint(tolerance.silenceMs());
    }
    return out.toBytes();
  }

  public static Mission decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(VERSION, "the mission");
    return new Mission(
        in.text(),
        in.index(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.float64(),
        in.list(MissionCodec::readAgent),
        in.list(MissionCodec::readPlace),
        in.list(MissionCodec::readRule),
        new History(in.list(ByteReader::varint), readServices(in)),
        in.remaining() == 0 ? Tolerance.NONE : readTolerance(in));
  }

  private static Tolerance readTolerance(ByteReader in) {
    try {
      return new Tolerance(in.varint(), in.float64(), in.varint());
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  private static void writeService(Map.Entry<Integer, Service> entry, ByteWriter out) {
    Service service = entry.getValue();
    out.varint(entry.getKey()).varint(service.joinsMs()).varint(service.leavesMs());
    out.bool(service.lost()).signed(service.earlierLog());
    out.list(service.earlierRows(), (row, to) -> writeAgent(row.spec(), to.varint(row.untilMs())));
  }

  private static Map<Integer, Service> readServices(ByteReader in) {
    Map<Integer, Service> services = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      services.put(
          in.index(),
          new Service(
              in.varint(),
              in.varint(),
              in.bool(),
              (int) in.signed(),
              in.list(MissionCodec::readRow)));
    }
    return Map.copyOf(services);
  }

  private static Service.Row readRow(ByteReader in) {
    long untilMs = in.varint();
    return new Service.Row(readAgent(in), untilMs);
  }

  private static void writeAgent(AgentSpec agent, ByteWriter out) {
    out.text(agent.name()).text(agent.squad()).text(agent.region());
    Fix.write(agent.start(), out);
    out.float64(agent.maxSpeedMps())
        .list(agent.kinds(), (kind, to) -> to.text(kind))
        .float64(agent.sensorRangeM())
        .varint(agent.maxEmit())
        .signed(agent.area())
        .text(agent.key());
  }

  private static AgentSpec readAgent(ByteReader in) {
    return new AgentSpec(
        in.text(),
        in.text(),
        in.text(),
        Fix.read(in),
        in.float64(),
        in.list(ByteReader::text),
        in.float64(),
        in.varint(),
        (int) in.signed(),
        in.text());
  }

  private static void writePlace(PlaceSpec place, ByteWriter out) {
    out.text(place.name()).blob(new WKBWriter().write(place.shape())).varint(place.limit());
    place.span().write(out);
  }

  private static PlaceSpec readPlace(ByteReader in) {
    String name = in.text();
    try {
      return new PlaceSpec(name, new WKBReader().read(in.blob()), in.varint(), Span.read(in));
    } catch (ParseException e) {
      throw new MalformedException("the shape of " + name + ": " + e.getMessage());
    }
  }

  private static void writeRule(RuleSpec rule, ByteWriter out) {
    out.text(rule.name())
        .text(rule.type())
        .choice(rule.scope())
        .list(rule.places(), MissionCodec::writePlace)
        .varint(rule.withinMs())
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
