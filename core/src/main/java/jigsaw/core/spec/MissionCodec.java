package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKBWriter;

/** The binary form of a mission, in which nodes and agents store and exchange it. */
public final class MissionCodec {
  private static final int VERSION = 1;

  private MissionCodec() {}

  public static byte[] encode(Mission mission) {
    return new ByteWriter()
        .u8(VERSION)
        .text(mission.name())
        .varint(mission.version())
        .varint(mission.startsMs())
        .varint(mission.endsMs())
        .varint(mission.windowMs())
        .float64(mission.positionErrorM())
        .list(mission.agents(), MissionCodec::writeAgent)
        .list(mission.areas(), MissionCodec::writePlace)
        .list(mission.rules(), MissionCodec::writeRule)
        .toBytes();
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
        in.list(MissionCodec::readRule));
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
  }

  private static PlaceSpec readPlace(ByteReader in) {
    String name = in.text();
    try {
      return new PlaceSpec(name, new WKBReader().read(in.blob()), in.varint());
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
