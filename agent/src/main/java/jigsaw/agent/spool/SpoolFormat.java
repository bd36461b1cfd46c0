package jigsaw.agent.spool;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;

/** What a spool's snapshots and log records hold. */
final class SpoolFormat {
  /**
   * Version 1 has only the first two kinds of record, and version 2 no {@link Staging}. Version 3
   * knows only numbered feeds, and not which of an agent's logs it holds. Version 4 has clients
   * with no names, and no open doubts. Version 5 does not say which actions were reported.
   */
  static final int VERSION = 6;

  /** A spool of an earlier version must be completed by {@link #upgrade}. */
  static final int FIRST_COMPLETE_VERSION = 5;

  private static final int MARKER = 0;
  private static final int WHOLE_EVENT = 1;

  /** An event relative to its agent's last. */
  private static final int NEXT_EVENT = 2;

  /** Which window comes next depends on the mission's end, which may have changed by a restart. */
  private static final int MARKER_OF_WINDOW = 3;

  private static final int STAGING = 4;

  private SpoolFormat() {}

  /** Captures the logs; any thread may then ask for the bytes. */
  static Supplier<byte[]> snapshot(Mission mission, List<SpooledLog> logs) {
    List<Consumer<ByteWriter>> states =
        logs.stream().map(log -> log.snapshot().andThen(log.staging().snapshot())).toList();
    return () -> {
      ByteWriter out = new ByteWriter().u8(VERSION).text(identity(mission));
      out.list(names(mission, logs), (name, to) -> to.text(name));
      logs.forEach(log -> out.varint(earlierLogs(mission, log)));
      states.forEach(state -> state.accept(out));
      return out.toBytes();
    };
  }

  /** Returns the version that it was written in. */
  static int restore(Mission mission, List<SpooledLog> logs, ByteReader in) {
    int version = in.versionUpTo(VERSION, "the spool");
    String identity = in.text();
    if (!identity.equals(identity(mission))) {
      throw new MalformedException("it belongs to " + identity + ", not " + identity(mission));
    }
    List<String> names = in.list(ByteReader::text);
    if (!names.equals(names(mission, logs))) {
      throw new MalformedException("it belongs to other agents: " + names);
    }
    for (SpooledLog log : logs) {
      if (version >= 4 && in.varint() != earlierLogs(mission, log)) {
        throw ofAnotherLog(mission, log);
      }
    }
    for (SpooledLog log : logs) {
      log.restore(in, version);
      if (version >= 3) {
        log.staging().restore(in, version);
      }
    }
    return version;
  }

  /** Completes a log that was recovered from an earlier version. */
  static void upgrade(Mission mission, SpooledLog log, int version) {
    if (version < 4
        && earlierLogs(mission, log) > 0
        && log.isMarkedOnlyBefore(mission.joinsMs(log.agent()))) {
      throw ofAnotherLog(mission, log);
    }
    log.staging().upgrade(log, version);
  }

  private static int earlierLogs(Mission mission, SpooledLog log) {
    int count = 0;
    for (int at = log.agent(); (at = mission.service(at).earlierLog()) >= 0; ) {
      count++;
    }
    return count;
  }

  private static MalformedException ofAnotherLog(Mission mission, SpooledLog log) {
    return new MalformedException(
        ("it holds another log of %s, which has been enrolled again. Move it aside, and start"
                + " with an empty one; `jigsaw agent import` delivers what an ended log still holds")
            .formatted(mission.agents().get(log.agent()).name()));
  }

  static ByteWriter beginStaging(SpooledLog log, ByteWriter out) {
    return out.varint(log.slot()).u8(STAGING);
  }

  /** Begins the record that the event, encoded relative to the log's last, completes. */
  static ByteWriter beginEvent(SpooledLog log, ByteWriter out) {
    return out.varint(log.slot()).u8(NEXT_EVENT);
  }

  /** The rest of a marker follows from the log before it. */
  static void writeMarker(SpooledLog log, Marker marker, ByteWriter out) {
    out.varint(log.slot()).u8(MARKER_OF_WINDOW).varint(marker.window()).bool(marker.withinLimits());
  }

  static void replay(List<SpooledLog> logs, ByteReader block) {
    while (block.remaining() > 0) {
      SpooledLog log = logs.get(block.index(logs.size()));
      switch (block.u8()) {
        case MARKER -> log.mark(log.nextWindow(), block.bool());
        case MARKER_OF_WINDOW -> log.mark(block.varint(), block.bool());
        case WHOLE_EVENT ->
            log.add(EventCodec.read(log.lastSeq() + 1, EventCodec.ORIGIN, block), new ByteWriter());
        case NEXT_EVENT ->
            log.add(EventCodec.read(log.lastSeq() + 1, log.last(), block), new ByteWriter());
        case STAGING -> log.staging().replay(block);
        default -> throw new MalformedException("the spool's log has an unknown record");
      }
    }
  }

  private static String identity(Mission mission) {
    return "mission %s from %s in windows of %s s"
        .formatted(
            mission.name(), Instant.ofEpochMilli(mission.startsMs()), mission.windowMs() / 1000);
  }

  private static List<String> names(Mission mission, List<SpooledLog> logs) {
    return logs.stream().map(log -> mission.agents().get(log.agent()).name()).toList();
  }
}
