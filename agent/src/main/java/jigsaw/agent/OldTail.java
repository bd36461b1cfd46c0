package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.spool.Spool;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.agent.spool.WaitingLines;
import jigsaw.core.bytes.ByteReader;

/**
 * Takes over the lines that 0.4.0 left waiting. That release kept them all in its snapshot, so they
 * go to pages before the first new snapshot would copy them.
 */
final class OldTail {
  private static final int PAGE_BYTES = 256 << 10;

  private OldTail() {}

  /** It blocks. */
  static void takeOver(Spool spool, RobotClock clock) {
    SpooledLog log = spool.logs().getFirst();
    WaitingLines lines = log.staging().waiting();
    remember(log.staging());
    Waiting.Started run = new Waiting.Started(clock.steadyMs(), false, clock.origin());
    Inheritance found = Inheritance.of(lines.readTail(), run);
    if (found != null && lines.datings().length == 0) {
      lines.setDatings(WaitingRoom.encode(List.of(), found));
    }
    while (lines.tailBytes() > PAGE_BYTES) {
      ByteReader tail = lines.readTail();
      long events = WaitingRoom.eventsIn(tail, PAGE_BYTES);
      spool.pageOutNow(log, lines.tailBytes() - tail.remaining(), events);
    }
  }

  /** They may be sent again. Their times are only about the robot's. */
  private static void remember(Staging staging) {
    Map<String, Deque<Line>> latest = new LinkedHashMap<>();
    for (ByteReader in = staging.waiting().readTail(); in.remaining() > 0; ) {
      Line line =
          switch (Waiting.read(in)) {
            case Waiting.Inherited old -> old.line();
            case Waiting.Said said when said.ageMs() == Waiting.Said.UNTOLD -> said.line();
            default -> null;
          };
      if (line == null) {
        // 0.5.0 has found them before.
        return;
      } else if (line.isNumbered() && line.takesOwnNumber()) {
        Deque<Line> ofSource = latest.computeIfAbsent(line.source(), _ -> new ArrayDeque<>());
        ofSource.add(line);
        if (ofSource.size() > Staging.MOST_SEEN) {
          ofSource.removeFirst();
        }
      }
    }
    latest.values().stream()
        .flatMap(Deque::stream)
        .forEach(
            line -> staging.addSeen(line.source(), ResentLines.seen(line, line.timeMs(), false)));
  }
}
