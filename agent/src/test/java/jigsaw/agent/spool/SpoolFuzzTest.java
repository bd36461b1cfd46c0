package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.ParserFuzzer;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class SpoolFuzzTest {
  static final Mission MISSION =
      new Mission(
          "m",
          1,
          World.START_MS,
          Mission.NO_END,
          10_000,
          30,
          List.of(
              new AgentSpec("robot", "s", "r", null, 1, List.of(), 0, 0, AgentSpec.NO_AREA, "")),
          List.of(),
          List.of());

  private final SpooledLog log = new SpooledLog(0, 0, MISSION, true);
  private final byte[] block = fillLog();

  private byte[] fillLog() {
    ByteWriter out = new ByteWriter();
    for (int seq = 1; seq <= 6; seq++) {
      Event event =
          Event.collect(0, seq, seq, "kind", "site")
              .stamped(seq, World.START_MS + 4000L * (seq - 1));
      if (seq == 4) {
        SpoolFormat.writeMarker(log, log.mark(log.nextWindow(), true), out);
      }
      log.add(event, SpoolFormat.beginEvent(log, out));
    }
    return out.toBytes();
  }

  private static List<SpooledLog> emptyLogs() {
    return List.of(new SpooledLog(0, 0, MISSION, true));
  }

  @Test
  void logFiles() {
    byte[] framed = Blocks.frame(block).array();
    byte[] file =
        new ByteWriter().raw(framed).raw(framed).raw(Blocks.syncedStamp().array()).toBytes();
    ParserFuzzer.fuzz(
        List.of(file),
        bytes ->
            assertThat(Blocks.read("log", bytes))
                .allMatch(read -> Arrays.equals(read.raw(read.remaining()), block)));
  }

  @Test
  void blocksWithARightChecksum() {
    ParserFuzzer.fuzz(
        List.of(block), bytes -> SpoolFormat.replay(emptyLogs(), new ByteReader(bytes)));
  }

  @Test
  void snapshotsWithARightChecksum() {
    ParserFuzzer.fuzz(
        List.of(SpoolFormat.snapshot(MISSION, List.of(log)).get()),
        bytes -> SpoolFormat.restore(MISSION, emptyLogs(), new ByteReader(bytes)));
  }
}
