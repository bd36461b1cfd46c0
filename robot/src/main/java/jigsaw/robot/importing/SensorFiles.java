package jigsaw.robot.importing;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.agent.SensorRecord;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.CollectTable;
import jigsaw.files.trace.TrackCsv;

/** Puts together the records of a robot's sensors of one kind. */
public final class SensorFiles {
  private static final long SECOND_MS = 1000;
  private static final long MINUTE_MS = 60_000;

  private final String kind;
  private final List<Event> collects = new ArrayList<>();
  private final RangeSet complete;
  private final LongPredicate isExpected;

  /** Their user says that they hold all that was collected between these times. */
  public SensorFiles(String kind, long fromMs, long untilMs) {
    this.kind = kind;
    complete = RangeSet.of(fromMs, untilMs);
    // A span from the very start holds any misread time too.
    isExpected = timeMs -> fromMs > 0 && fromMs <= timeMs && timeMs <= untilMs;
  }

  /** Takes a table with one row for each collect. */
  public void addTable(
      Path file,
      TrackCsv reader,
      String agent,
      Predicate<String> isAgent,
      Consumer<FileProblem> notes) {
    List<Event> rows = CollectTable.read(file, reader, agent, isAgent, kind, isExpected, notes);
    if (rows.size() > 2 && rows.stream().allMatch(row -> row.timeMs() % MINUTE_MS == 0)) {
      throw new InputException(
          file.toString(), 0, "its times have no seconds; save it again with them");
    }
    long laterMs = rows.stream().allMatch(row -> row.timeMs() % SECOND_MS == 0) ? SECOND_MS / 2 : 0;
    rows.forEach(
        row ->
            collects.add(
                Event.collect(row.timeMs() + laterMs, row.latE7(), row.lonE7(), kind, "")
                    .at(row.height())));
  }

  /** Takes a vehicle's events from a log, which vouches for no time that it doubts or lacks. */
  public void addLog(List<Event> track) {
    complete.remove(0, track.getFirst().timeMs() - 1);
    complete.remove(track.getLast().timeMs() + 1, Event.MAX_TIME_MS);
    long lastMs = track.getFirst().timeMs();
    for (Event event : track) {
      if (event.timeMs() - lastMs > Tolerance.DEFAULT.silenceMs()) {
        complete.remove(lastMs, event.timeMs());
      }
      lastMs = event.timeMs();
      if (event.type() == EventType.COLLECT) {
        collects.add(event);
      } else if (event.type() == EventType.BLIND && Concerns.of(event).collectionOf(kind)) {
        complete.remove(event.timeMs(), event.value());
      }
    }
  }

  /** Throws IllegalArgumentException if they vouch for no time. */
  public SensorRecord record() {
    return new SensorRecord(
        collects.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList(),
        IntStream.range(0, complete.rangeCount())
            .mapToObj(
                i -> new RecoveredSpan(complete.first(i), complete.last(i), Concerns.collect(kind)))
            .toList());
  }
}
