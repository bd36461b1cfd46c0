package jigsaw.files.trace;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import jigsaw.core.log.Event;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Compression;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table of positions, one to a row, in any order.
 *
 * @param headings the user's choice of a column for agent, time, date, lat, lon, agl, amsl, ns, ew
 *     or fix
 * @param ignored the headings, or {@code title}, whose words the user has said to pass over
 */
public record TrackCsv(
    Map<String, String> headings,
    List<String> ignored,
    @Nullable ZoneId zone,
    TrackTimes.@Nullable DateOrder dateOrder,
    @Nullable RowOrder rowOrder) {
  private static final int MAX_PROBLEMS = 20;

  public TrackCsv(
      Map<String, String> headings,
      @Nullable ZoneId zone,
      TrackTimes.@Nullable DateOrder dateOrder) {
    this(headings, List.of(), zone, dateOrder, null);
  }

  /** Each agent's events in time order. {@code progress} hears each one's time. */
  public Map<String, List<Event>> read(
      Path file, Consumer<FileProblem> notes, LongConsumer progress) {
    return read(file, notes, progress, _ -> {});
  }

  /** The same, and {@code errorM} hears the greatest error that the table states for any fix. */
  public Map<String, List<Event>> read(
      Path file, Consumer<FileProblem> notes, LongConsumer progress, DoubleConsumer errorM) {
    Reading reading = reading(file, _ -> false, notes);
    Map<String, List<Event>> tracks = reading.tracks(progress);
    errorM.accept(reading.greatestErrorM);
    return tracks;
  }

  /** The same, but it refuses a file with a row that is cut short. */
  Map<String, List<Event>> readWhole(
      Path file, LongPredicate isExpected, Consumer<FileProblem> notes) {
    Reading reading = reading(file, isExpected, notes);
    Map<String, List<Event>> tracks = reading.tracks(_ -> {});
    if (reading.tornRows > 0) {
      throw new InputException(file.toString(), 0, "a row is cut short, so others may be missing");
    }
    return tracks;
  }

  private Reading reading(Path file, LongPredicate isExpected, Consumer<FileProblem> notes) {
    CsvTable table = TrackColumns.readTable(file, headings);
    TrackColumns columns = new TrackColumns(file, table, headings, ignored);
    notes.accept(new FileProblem(file.toString(), table.header().line(), columns.account()));
    if (table.hasTitle()) {
      notes.accept(
          new FileProblem(
              file.toString(),
              table.header().line(),
              CsvTable.TITLE_NOTE + ", but for what they say of units, zones and the like"));
    }
    TrackTimes times;
    try {
      times = columns.when().reading(zone, dateOrder, isExpected);
    } catch (IllegalArgumentException e) {
      throw columns.question(String.valueOf(e.getMessage()));
    }
    columns.askAboutUnheeded(times);
    return new Reading(file, table, columns, times, rowOrder, notes);
  }

  private static final class Reading {
    private final Path file;
    private final CsvTable table;
    private final TrackColumns columns;
    private final TrackTimes times;
    private final @Nullable RowOrder rowOrder;
    private final Consumer<FileProblem> notes;
    private final List<RivalColumn> rivals;
    private final TornRows torn;
    private final int lastUsed;
    private final String stem;
    private final Map<String, List<RivalColumn.Numbered>> tracks = new TreeMap<>();
    private final Map<String, Integer> denials = new TreeMap<>();
    private int rows;
    private int tornRows;
    private int flatRows;
    private double greatestErrorM;

    Reading(
        Path file,
        CsvTable table,
        TrackColumns columns,
        TrackTimes times,
        @Nullable RowOrder rowOrder,
        Consumer<FileProblem> notes) {
      this.file = file;
      this.table = table;
      this.columns = columns;
      this.times = times;
      this.rowOrder = rowOrder;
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
      Optional<String> unordered = sortTracks();
      // Two vehicles under one name are at two places at once too, so that is asked first.
      rivals.forEach(rival -> rival.askIfRival(tracks.values()));
      if (unordered.isPresent()) {
        throw columns.question(
            "%s. Which came last? Add --row-order oldest-first or --row-order newest-first, for how rows of one time are listed"
                .formatted(unordered.get()));
      }
      denials.forEach(
          (heading, count) ->
              note(table.header(), "rows with no fix, by the column '" + heading + "': " + count));
      Map<String, String> spellings = new TreeMap<>();
      for (String name : tracks.keySet()) {
        String first = spellings.putIfAbsent(Spelling.bare(name), name);
        if (first != null) {
          note(table.header(), "'%s' is another agent than '%s'".formatted(name, first));
        }
      }
      if (flatRows > 0) {
        note(
            table.header(),
            "rows with no height, by a 2D fix or a mark such as -9999: " + flatRows);
      }
      if (tornRows > MAX_PROBLEMS) {
        note(table.header(), "rows that seem cut short, in all: " + tornRows);
      }
      Map<String, List<Event>> events = new TreeMap<>();
      tracks.forEach(
          (name, track) ->
              events.put(name, track.stream().map(RivalColumn.Numbered::event).toList()));
      return events;
    }

    /** Returns the first rows of one time whose order matters and is not known, in words. */
    private Optional<String> sortTracks() {
      RowOrder.Steps none = new RowOrder.Steps(0, 0);
      RowOrder.Steps ofTable =
          tracks.values().stream().map(RowOrder.Steps::of).reduce(none, RowOrder.Steps::plus);
      Optional<String> unordered = Optional.empty();
      for (Map.Entry<String, List<RivalColumn.Numbered>> agent : tracks.entrySet()) {
        List<RivalColumn.Numbered> track = agent.getValue();
        RowOrder.Steps own = RowOrder.Steps.of(track);
        Optional<RowOrder> order =
            Optional.ofNullable(rowOrder).or((own.equals(none) ? ofTable : own)::direction);
        order.orElse(RowOrder.OLDEST_FIRST).sort(track);
        if (rowOrder == null
            && unordered.isEmpty()
            && (order.isEmpty() || order.get().isBelied(track))) {
          unordered =
              RowOrder.firstClashMs(track)
                  .map(
                      atMs ->
                          "'%s' has rows that differ at %s"
                              .formatted(agent.getKey(), Times.format(atMs)));
        }
      }
      return unordered;
    }

    private void take(CsvTable.Row row, boolean ended, LongConsumer progress) {
      table.requireWidth(row);
      int last = row.cells().size() - 1;
      int agent = columns.of("agent");
      String name = Unicode.composed(agent == TrackColumns.ABSENT ? stem : row.cell(agent));
      boolean unfinished = torn.isUnfinished(row, ended);
      boolean shorter = torn.isShorter(name, row, ended);
      if (unfinished && lacksWhoOrWhen(name, row, ended)) {
        noteTorn(row, "is left out");
        return;
      }
      Values.name(name);
      long timeMs = columns.when().timeMs(row, times);
      if (!unfinished || rows == 0) {
        columns.when().requireOneZone(row, times, timeMs);
        columns.when().requireNextDay(name, row, timeMs);
      }
      boolean mayBeCut =
          shorter && last <= lastUsed && (last > columns.lastOfWhoAndWhen() || last < lastUsed);
      boolean cut =
          mayBeCut
              && unfinished
              && (!ended
                  || last < columns.lastOfWhere()
                  || !torn.mayEndThere(name, row)
                  || row.cell(last).matches(".*[-+.,]"));
      Event noFix = Event.position(timeMs, 0, 0);
      Event event = cut || hasNoFix(row) ? noFix : columns.position(timeMs, row);
      if (cut || (mayBeCut && torn.isBeyondReach(name, event))) {
        noteTorn(row, "counts as no fix");
        event = noFix;
      }
      torn.remember(name, row, event);
      greatestErrorM = Math.max(greatestErrorM, event.hasFix() ? columns.errorM(row) : 0);
      flatRows += event.hasFix() && columns.losesHeight(row, event) ? 1 : 0;
      CsvTable.Row whole =
          shorter && unfinished ? new CsvTable.Row(row.line(), row.cells().subList(0, last)) : row;
      rivals.forEach(rival -> rival.see(whole, timeMs));
      tracks
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new RivalColumn.Numbered(rows++, event));
      progress.accept(timeMs);
    }

    /**
     * Whether an unfinished row stops before it has said whose it is, and of when. Throws
     * IllegalArgumentException if it may have, and may as well be whole.
     */
    private boolean lacksWhoOrWhen(String name, CsvTable.Row row, boolean ended) {
      int last = row.cells().size() - 1;
      if (last != columns.lastOfWhoAndWhen()) {
        // A position with no agent or time is an error, unless the file ends there.
        return last < columns.lastOfWhoAndWhen() && (!ended || last < columns.lastOfWhere());
      }
      boolean isName = last == columns.of("agent");
      boolean mayBeCut =
          isName
              ? torn.beginsAnotherName(name) && !(ended && torn.isKnown(name))
              : torn.isShorter(name, row, ended);
      if (!mayBeCut) {
        return false;
      }
      boolean mayBeWhole =
          isName ? ended || torn.isKnown(name) || name.matches(".*\\d") : isDated(row);
      if (mayBeWhole && (ended || last > columns.lastOfWhere())) {
        throw new IllegalArgumentException(
            "the row may be cut short after '%s'. If it is whole, give it all its cells and a line break; if not, remove it"
                .formatted(row.cell(last)));
      }
      return true;
    }

    private boolean isDated(CsvTable.Row row) {
      try {
        columns.when().timeMs(row, times);
        return true;
      } catch (IllegalArgumentException _) {
        return false;
      }
    }

    private void noteTorn(CsvTable.Row row, String fate) {
      if (++tornRows <= MAX_PROBLEMS) {
        note(
            row,
            "the row seems cut short, and %s. If it is whole, give it all its cells and digits, and a line break"
                .formatted(fate));
      }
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
