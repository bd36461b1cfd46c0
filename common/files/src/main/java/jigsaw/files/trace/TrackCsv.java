package jigsaw.files.trace;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Unicode;
import jigsaw.files.text.Compression;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table of positions, one to a row, in any order.
 *
 * @param headings the user's choice of a column for agent, time, date, lat, lon, agl, amsl, ns, ew
 *     or fix
 */
public record TrackCsv(
    Map<String, String> headings, @Nullable ZoneId zone, TrackTimes.@Nullable DateOrder dateOrder) {
  private static final int MAX_PROBLEMS = 20;

  /** Each agent's events in time order. {@code progress} hears each one's time. */
  public Map<String, List<Event>> read(
      Path file, Consumer<FileProblem> notes, LongConsumer progress) {
    return reading(file, notes).tracks(progress);
  }

  /** The same, but it refuses a file with a row that is cut short. */
  Map<String, List<Event>> readWhole(Path file, Consumer<FileProblem> notes) {
    Reading reading = reading(file, notes);
    Map<String, List<Event>> tracks = reading.tracks(_ -> {});
    if (reading.tornRows > 0) {
      throw new InputException(file.toString(), 0, "a row is cut short, so others may be missing");
    }
    return tracks;
  }

  private Reading reading(Path file, Consumer<FileProblem> notes) {
    CsvTable table = TrackColumns.readTable(file, headings);
    TrackColumns columns = new TrackColumns(file, table, headings);
    notes.accept(new FileProblem(file.toString(), table.header().line(), columns.account()));
    TrackTimes times = new TrackTimes(zone, dateOrder, table.stream().map(columns::timeText));
    return new Reading(file, table, columns, times, notes);
  }

  private static final class Reading {
    private final Path file;
    private final CsvTable table;
    private final TrackColumns columns;
    private final TrackTimes times;
    private final Consumer<FileProblem> notes;
    private final List<RivalColumn> rivals;
    private final TornRows torn;
    private final int lastUsed;
    private final String stem;
    private final Map<String, List<RivalColumn.Numbered>> tracks = new TreeMap<>();
    private final Map<String, Integer> denials = new TreeMap<>();
    private int rows;
    private int tornRows;

    Reading(
        Path file,
        CsvTable table,
        TrackColumns columns,
        TrackTimes times,
        Consumer<FileProblem> notes) {
      this.file = file;
      this.table = table;
      this.columns = columns;
      this.times = times;
      this.notes = notes;
      rivals = columns.leftOut().stream().map(i -> new RivalColumn(columns, i, times)).toList();
      torn = new TornRows(table);
      lastUsed = columns.lastUsed();
      stem = Compression.unpackedName(file).replaceFirst("\\.[^.]*$", "");
    }

    Map<String, List<Event>> tracks(LongConsumer progress) {
      List<FileProblem> problems = new ArrayList<>();
      for (Iterator<CsvTable.Row> each = table.rows().iterator(); each.hasNext(); ) {
        CsvTable.Row row = each.next();
        try {
          take(row, each.hasNext() || table.ended(), progress);
        } catch (IllegalArgumentException e) {
          String cause = String.valueOf(e.getMessage());
          problems.add(new FileProblem(file.toString(), row.line(), cause));
          // A question would be the same for every row.
          if (cause.contains("?") || problems.size() == MAX_PROBLEMS) {
            break;
          }
        }
      }
      if (!problems.isEmpty()) {
        throw new InputException(problems);
      }
      if (rows > 1 && tracks.size() == rows && !columns.isChosen("agent")) {
        throw columns.question(
            "'%s' differs in every row. Which column names the agent? Add --column agent=HEADING"
                .formatted(columns.heading(columns.of("agent"))));
      }
      tracks
          .values()
          .forEach(track -> track.sort(Comparator.comparingLong(each -> each.event().timeMs())));
      rivals.forEach(rival -> rival.askIfRival(tracks.values()));
      denials.forEach(
          (heading, count) ->
              note(table.header(), "rows with no fix, by the column '" + heading + "': " + count));
      if (tornRows > MAX_PROBLEMS) {
        note(table.header(), "rows that seem cut short, in all: " + tornRows);
      }
      Map<String, List<Event>> events = new TreeMap<>();
      tracks.forEach(
          (name, track) ->
              events.put(name, track.stream().map(RivalColumn.Numbered::event).toList()));
      return events;
    }

    private void take(CsvTable.Row row, boolean ended, LongConsumer progress) {
      table.requireWidth(row);
      int firstTorn = torn.firstTorn(row, ended);
      boolean dated = firstTorn > columns.lastOfWhoAndWhen();
      if (firstTorn <= lastUsed && ++tornRows <= MAX_PROBLEMS) {
        note(
            row,
            "the row seems cut short, and %s. If it is whole, give it all its cells and a line break"
                .formatted(dated ? "counts as no fix" : "is left out"));
      }
      if (!dated) {
        return;
      }
      int agent = columns.of("agent");
      String name =
          Unicode.composed(Values.name(agent == TrackColumns.ABSENT ? stem : row.cell(agent)));
      long timeMs = columns.timeMs(row, times);
      Event event =
          firstTorn <= lastUsed || hasNoFix(row)
              ? Event.position(timeMs, 0, 0)
              : columns.position(timeMs, row);
      CsvTable.Row whole =
          new CsvTable.Row(
              row.line(), row.cells().subList(0, Math.min(firstTorn, row.cells().size())));
      rivals.forEach(rival -> rival.see(whole, timeMs));
      tracks
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new RivalColumn.Numbered(rows++, event));
      progress.accept(timeMs);
    }

    private boolean hasNoFix(CsvTable.Row row) {
      String denier = columns.denierOfFix(row);
      if (denier != null) {
        denials.merge(denier, 1, Integer::sum);
      }
      return denier != null;
    }

    private void note(CsvTable.Row row, String remark) {
      notes.accept(new FileProblem(file.toString(), row.line(), remark));
    }
  }
}
