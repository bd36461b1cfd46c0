package jigsaw.files.text;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/**
 * A table as a spreadsheet saves it, with any usual separator, and without its empty rows and
 * whatever stands above its header.
 *
 * @param above the rows above the header, such as a title
 * @param rows parsed anew on each pass, because rows take many times the memory of their text
 * @param ended whether a line break follows the last row
 */
public record CsvTable(
    char separator, List<String> above, Row header, Iterable<Row> rows, boolean ended) {
  public static final CsvMapper MAPPER = new CsvMapper();
  public static final String TITLE_NOTE = "the header is here, and the lines above it are ignored";

  private static final Pattern REMARK =
      Pattern.compile("(note|comment|remark|reason|description|purpose)s?\\b");
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern ANGLE =
      Pattern.compile(
          "(?i)[(\\[]?(°|deg(rees?)?|rad(ians?)?)[_ ]?([nsew]|north|south|east|west)?[)\\]]?");
  private static final int MAX_TITLE_LINES = 50;
  private static final Pattern NUMBER = Pattern.compile("[^\\p{L}]*\\d[^\\p{L}]*[NSEW]?\\s*");

  /** The stripped cells of the row that starts at this line. */
  public record Row(long line, List<String> cells) {
    public String cell(int column) {
      return column < cells.size() ? cells.get(column) : "";
    }
  }

  /** Reads the table whose header is the first line with two or more cells that are columns. */
  public static CsvTable read(Path file, Predicate<String> isColumn, String expected) {
    return parse(file, TextFile.read(file), isColumn, expected);
  }

  /** The same for a logger's file, which a loss of power may end with zeros or within quotes. */
  public static CsvTable readLog(Path file, Predicate<String> isColumn, String expected) {
    String text = TextFile.read(file);
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == 0) {
      end--;
    }
    text = text.substring(0, end);
    boolean open =
        !text.endsWith("\n")
            && text.chars().filter(c -> c == '"').count() % 2 == 1
            && text.lastIndexOf('"') > text.lastIndexOf('\n');
    return parse(file, open ? text + '"' : text, isColumn, expected);
  }

  private static CsvTable parse(
      Path file, String text, Predicate<String> isColumn, String expected) {
    List<String> top = text.lines().limit(MAX_TITLE_LINES).toList();
    int offset = 0;
    for (int i = 0; i < top.size(); i++) {
      for (char separator : SEPARATORS) {
        if (cellsOf(top.get(i), separator).stream().filter(isColumn).count() >= 2) {
          Body body = new Body(file, text.substring(offset), separator, i + 1);
          CsvTable table =
              new CsvTable(
                  separator,
                  top.subList(0, i),
                  body.rows().findFirst().orElseThrow(),
                  () -> body.rows().skip(1).iterator(),
                  text.endsWith("\n"));
          table.refuseRowsAbove(file);
          return table;
        }
      }
      offset += top.get(i).length() + 1;
    }
    throw new InputException(file.toString(), 1, "there is no header row; expected " + expected);
  }

  private static List<String> cellsOf(String line, char separator) {
    return List.of(line.replace("\"", "").split("[" + separator + "]", -1));
  }

  /** Sorting a sheet can move its header down. A row has its numbers where the first below has. */
  private void refuseRowsAbove(Path file) {
    for (int i = 0; i < above.size(); i++) {
      List<String> cells = cellsOf(above.get(i), separator);
      List<Integer> numeric = numericAmong(cells);
      if (!numeric.isEmpty()
          && stream()
              .limit(MAX_TITLE_LINES)
              .anyMatch(
                  row ->
                      2 * filled(cells) > filled(row.cells)
                          && cells.size() == row.cells.size()
                          && 2 * numericAmong(row.cells).stream().filter(numeric::contains).count()
                              > numericAmong(row.cells).size())) {
        throw new InputException(
            file.toString(),
            i + 1,
            "this row stands above the header; move it below, or remove it");
      }
    }
  }

  private static long filled(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isBlank()).count();
  }

  private static List<Integer> numericAmong(List<String> cells) {
    return IntStream.range(0, cells.size())
        .filter(i -> cells.get(i).matches("\\s*[-+]?\\d.*"))
        .boxed()
        .toList();
  }

  /**
   * The same table, with a first row that gives its coordinates' units as a line above the header.
   */
  public CsvTable withUnitsAbove() {
    List<String> first = stream().limit(1).flatMap(row -> row.cells.stream()).toList();
    if (!areUnits(first)) {
      return this;
    }
    List<String> lines = new ArrayList<>(above);
    lines.add(String.join(String.valueOf(separator), first));
    return new CsvTable(separator, lines, header, () -> stream().skip(1).iterator(), ended);
  }

  /** The column's cell in a row of units, or empty. */
  public String unitOf(int column) {
    return above.stream()
        .filter(this::isRowOfUnits)
        .map(line -> new Row(0, cellsOf(line, separator)).cell(column).strip())
        .findFirst()
        .orElse("");
  }

  /** For a line above the header. */
  public boolean isRowOfUnits(String line) {
    return areUnits(cellsOf(line, separator));
  }

  private static boolean areUnits(List<String> cells) {
    return numericAmong(cells).isEmpty()
        && cells.stream().filter(ANGLE.asMatchPredicate()).count() >= 2;
  }

  /** What stands over a column in the lines above the header that are as wide, as its unit may. */
  public List<String> cellsAbove(int column) {
    return above.stream()
        .map(line -> cellsOf(line, separator))
        .filter(cells -> cells.size() == header.cells.size())
        .map(cells -> cells.get(column))
        .toList();
  }

  /** Whether anything is written above the header, which {@link #TITLE_NOTE} then reports. */
  public boolean hasTitle() {
    return above.stream().anyMatch(line -> line.chars().anyMatch(Character::isLetterOrDigit));
  }

  /** The other columns than these, but for those that have neither a heading nor a value. */
  public List<Integer> leftOver(Collection<Integer> used) {
    List<Integer> rest =
        IntStream.range(0, header.cells.size()).boxed().filter(i -> !used.contains(i)).toList();
    if (rest.stream().noneMatch(i -> header.cell(i).isEmpty())) {
      return rest;
    }
    BitSet filled = new BitSet();
    Stream.concat(Stream.of(header), stream())
        .forEach(
            row ->
                IntStream.range(0, row.cells.size())
                    .filter(i -> !row.cell(i).isEmpty())
                    .forEach(filled::set));
    return rest.stream().filter(filled::get).toList();
  }

  /** For a message: "column 'lat'", or "column 7" if it has no heading. */
  public String nameOf(int column) {
    return "column "
        + (header.cell(column).isEmpty() ? column + 1 : "'" + header.cell(column) + "'");
  }

  /** Whether its heading says that the column is only for people. */
  public boolean isRemark(int column) {
    return REMARK.matcher(Spelling.words(header.cell(column))).lookingAt();
  }

  public Stream<String> column(int column) {
    return stream().map(row -> row.cell(column));
  }

  public Stream<Row> stream() {
    return StreamSupport.stream(rows.spliterator(), false);
  }

  /** Throws IllegalArgumentException if the row's cells cannot be matched with the headings. */
  public void requireWidth(Row row) {
    if (row.cells.stream().skip(header.cells.size()).anyMatch(cell -> !cell.isEmpty())) {
      throw new IllegalArgumentException(
          "the row has %d cells, and the header %d; quote a cell that holds '%s'"
              .formatted(row.cells.size(), header.cells.size(), separator));
    }
  }

  private record Body(Path file, String text, char separator, long firstLine) {
    Stream<Row> rows() {
      return Stream.generate(new Cursor(this)::next).takeWhile(row -> !row.cells().isEmpty());
    }
  }

  private static final class Cursor {
    private final Path file;
    private final JsonParser in;
    private final char separator;
    private long line;
    private int headerCells;

    Cursor(Body body) {
      separator = body.separator;
      file = body.file;
      line = body.firstLine;
      in =
          MAPPER
              .reader(CsvSchema.emptySchema().withColumnSeparator(body.separator))
              .createParser(body.text);
    }

    /** The next row that is not empty, or one without cells at the end. */
    Row next() {
      List<String> cells = new ArrayList<>();
      int breaks = 1;
      try {
        for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
          if (token == JsonToken.END_ARRAY) {
            line += breaks;
            if (cells.stream().anyMatch(cell -> !cell.isEmpty())) {
              headerCells = headerCells == 0 ? cells.size() : headerCells;
              return new Row(line - breaks, cells);
            }
            cells.clear();
            breaks = 1;
          } else if (token.isScalarValue()) {
            String cell = in.getString();
            refuseSwallowedRows(cell);
            breaks += (int) cell.chars().filter(c -> c == '\n').count();
            cells.add(cell.replace('\u00A0', ' ').strip());
          }
        }
      } catch (JacksonException e) {
        throw new InputException(file.toString(), line, "not valid CSV: " + Json.cause(e));
      }
      return new Row(line, List.of());
    }

    /**
     * All between two stray quotation marks is one cell, with the separators or the numbers of
     * rows, which may be short.
     */
    private void refuseSwallowedRows(String cell) {
      if (headerCells == 0 || cell.indexOf('\n') < 0) {
        return;
      }
      long rows = cell.lines().skip(1).filter(text -> !text.isBlank()).count();
      long separators = cell.chars().filter(c -> c == separator).count();
      long numbers =
          Stream.of(cell.split("[\n" + separator + "]")).filter(NUMBER.asMatchPredicate()).count();
      if (rows > 0
          && (separators >= rows * (headerCells - 1) || (separators > 0 && numbers >= 2))) {
        throw new InputException(
            file.toString(),
            line,
            "a quotation mark makes one cell of the next %d rows; remove it, or write it twice within quotes"
                .formatted(rows));
      }
    }
  }
}
