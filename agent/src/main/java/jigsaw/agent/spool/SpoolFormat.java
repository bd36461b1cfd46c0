package jigsaw.agent.spool;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;

/** What a spool's snapshots and log records hold. */
final class SpoolFormat {
  private static final int VERSION = 1;

  private SpoolFormat() {}

  /** Captures the logs; any thread may then ask for the bytes. */
  static Supplier<byte[]> snapshot(Mission mission, List<AgentLog> logs) {
    List<Consumer<ByteWriter>> states = logs.stream().map(AgentLog::snapshot).toList();
    return () -> {
      ByteWriter out = new ByteWriter().u8(VERSION).text(identity(mission));
      out.list(names(mission, logs), (name, to) -> to.text(name));
      states.forEach(state -> state.accept(out));
      return out.toBytes();
    };
  }

  static void restore(Mission mission, List<AgentLog> logs, ByteReader in) {
    in.version(VERSION, "the spool");
    String identity = in.text();
    if (!identity.equals(identity(mission))) {
      throw new MalformedException("it belongs to " + identity + ", not " + identity(mission));
    }
    List<String> names = in.list(ByteReader::text);
    if (!names.equals(names(mission, logs))) {
      throw new MalformedException("it belongs to other agents: " + names);
    }
    logs.forEach(log -> log.restore(in));
  }

  static void writeEvent(AgentLog log, Event event, ByteWriter out) {
    EventCodec.write(event, EventCodec.ORIGIN, out.varint(log.slot()).bool(true));
  }

  /** The rest of a marker follows from the log before it. */
  static void writeMarker(AgentLog log, Marker marker, ByteWriter out) {
    out.varint(log.slot()).bool(false).bool(marker.withinLimits());
  }

  static void replay(List<AgentLog> logs, ByteReader block) {
    while (block.remaining() > 0) {
      AgentLog log = logs.get(block.index(logs.size()));
      if (block.bool()) {
        log.add(EventCodec.read(log.lastSeq() + 1, EventCodec.ORIGIN, block));
      } else {
        log.mark(block.bool());
      }
    }
  }

  private static String identity(Mission mission) {
    return "mission %s from %s in windows of %s s"
        .formatted(
            mission.name(), Instant.ofEpochMilli(mission.startsMs()), mission.windowMs() / 1000);
  }

  private static List<String> names(Mission mission, List<AgentLog> logs) {
    return logs.stream().map(log -> mission.agents().get(log.agent()).name()).toList();
  }
}
