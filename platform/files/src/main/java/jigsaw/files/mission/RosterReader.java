package jigsaw.files.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Leftovers;
import jigsaw.files.text.Lengths;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.TableNumbers;
import jigsaw.files.text.Topic;
import jigsaw.files.text.Values;
import jigsaw.files.text.Words;
import org.jspecify.annotations.Nullable;

/** Reads the roster. */
final class RosterReader {
  static final List<String> COLUMNS =
      List.of(
          "agent",
          "squad",
          "region",
          "lat",
          "lon",
          "max_speed",
          "kinds",
          "sensor_range",
          "max_emit",
          "area",
          "range",
          "state",
          "tags",
          "max_height",
          "gateway",
          "key");
  static final String STORED = "stored";
  static final String KIND_SEPARATORS = "[\\s\\p{Z},;|，；、]+";

  /** Beyond what can be written: the range of a sensor for which the roster gives none. */
  static final double ANY_RANGE_M = 40_000_001;

  private static final List<String> REQUIRED = List.of("agent", "squad", "region", "max_speed");
  private static final Map<String, String> SYNONYMS =
      Map.of("latitude", "lat", "longitude", "lon", "long", "lon", "lng", "lon");
  private static final String OTHER_UNIT =
      " names another unit, but a roster is in metres and m/s; convert its numbers, and remove that";
  private static final int KEY_BYTES = 32;

  /** What comes before the key itself in the X.509 form that OpenSSL and the JDK write. */
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

  private final Path file;
  private final UnlistedWords unlisted = new UnlistedWords();
  private final FileProblems findings;
  private final long startsMs;
  private final @Nullable List<String> areaNames;
  private final Map<String, Integer> columns = new HashMap<>();
  private final Map<String, Long> lineOfAgent = new HashMap<>();
  private final Map<String, Long> lineOfKind = new LinkedHashMap<>();
  private final Map<String, Long> lineOfTag = new LinkedHashMap<>();
  private final Map<Long, List<String>> kindsWithNoRange = new LinkedHashMap<>();
  private final Map<String, String> groupSpellings = new HashMap<>();
  private final Set<String> otherStates = new HashSet<>();
  private final BitSet stored = new BitSet();
  private TableNumbers numbers = new TableNumbers(',', List.of());

  /** The areas are null if they could not be read; references to them then go unchecked. */
  RosterReader(Path file, FileProblems findings, long startsMs, @Nullable List<PlaceSpec> areas) {
    this.file = file;
    this.findings = findings;
    this.startsMs = startsMs;
    this.areaNames = areas == null ? null : areas.stream().map(PlaceSpec::name).toList();
  }

  List<AgentSpec> read() {
    CsvTable table;
    try {
      table =
          CsvTable.read(
              file, cell -> columnOf(cell) != null, "the columns " + String.join(",", COLUMNS));
    } catch (InputException e) {
      findings.errors(e);
      return List.of();
    }
    for (int i = 0; i < table.above().size(); i++) {
      if (Lengths.namesOtherUnit(table.above().get(i))) {
        findings.error(
            file,
            i + 1,
            "'"
                + table.above().get(i)
                + "'"
                + OTHER_UNIT
                + ". If it means no unit, only remove the line");
      }
    }
    if (table.hasTitle()) {
      findings.note(file, table.header().line(), CsvTable.TITLE_NOTE);
    }
    if (!readHeader(table)) {
      return List.of();
    }
    if (!table.rows().iterator().hasNext()) {
      findings.error(file, table.header().line(), "the roster has no agents");
    }
    numbers =
        new TableNumbers(
            table.separator(),
            table.stream().flatMap(row -> Stream.of(cell(row, "lat"), cell(row, "lon"))).toList());
    List<Integer> searched =
        Stream.concat(
                Stream.of("kinds", "tags").filter(columns::containsKey).map(columns::get),
                table.leftOver(columns.values()).stream().filter(i -> !table.isRemark(i)))
            .toList();
    List<AgentSpec> agents = new ArrayList<>();
    for (CsvTable.Row row : table.rows()) {
      try {
        table.requireWidth(row);
      } catch (IllegalArgumentException e) {
        findings.error(file, row.line(), String.valueOf(e.getMessage()));
        continue;
      }
      stored.set(agents.size(), isStored(row));
      agents.add(agent(row));
      unlisted.see(table, row, agents.getLast(), searched);
    }
    return List.copyOf(agents);
  }

  /** Whether the agent with that index is stood down from the start. */
  boolean isStored(int agent) {
    return stored.get(agent);
  }

  /**
   * Older rosters may have a column of that name for something else. To serve is the safe reading.
   */
  private boolean isStored(CsvTable.Row row) {
    String state = cell(row, "state");
    if (!state.isEmpty() && !state.equalsIgnoreCase(STORED)) {
      String cause = "the state '" + state + "' is not '" + STORED + "'";
      if (Spelling.suggestion(state, List.of(STORED)) != null) {
        findings.error(file, row.line(), cause + "; write that, or leave it empty");
      } else if (otherStates.add(state)) {
        findings.note(file, row.line(), cause + ", so such agents serve");
      }
    }
    return state.equalsIgnoreCase(STORED);
  }

  /** The kinds that the agents carry, composed, each with the line that first names it. */
  Map<String, Long> lineOfKind() {
    return lineOfKind;
  }

  Map<String, Long> lineOfTag() {
    return lineOfTag;
  }

  /** Refuses a row that has one of these kinds or tags where it would not count. */
  void requireListed(Set<String> ruled) {
    unlisted.refuse(ruled, file, findings);
  }

  /** A range may be left out only while no rule asks what the sensor can reach. */
  void requireRanges(Set<String> ruledKinds) {
    kindsWithNoRange.forEach(
        (line, kinds) -> {
          if (Unicode.composed(kinds).stream().anyMatch(ruledKinds::contains)) {
            findings.error(
                file, line, "'sensor_range' is empty, and a rule counts what this agent collects");
          }
        });
  }

  private boolean readHeader(CsvTable table) {
    CsvTable.Row header = table.header();
    List<String> absent = new ArrayList<>(COLUMNS);
    header.cells().stream().map(RosterReader::columnOf).forEach(absent::remove);
    List<String> missing = new ArrayList<>(REQUIRED);
    missing.retainAll(absent);
    boolean usable = missing.isEmpty();
    for (int i = 0; i < header.cells().size(); i++) {
      String column = columnOf(header.cell(i));
      if (column != null && columns.put(column, i) != null) {
        findings.error(file, header.line(), "the column '" + column + "' is given twice");
      }
    }
    for (int i : table.leftOver(columns.values())) {
      String meant = table.isRemark(i) ? null : meantBy(header.cell(i), absent);
      if (meant != null) {
        findings.error(
            file,
            header.line(),
            "unknown column '%s'; did you mean '%s'?".formatted(header.cell(i), meant)
                + (Spelling.misspelt(header.cell(i), absent) != null
                    ? ""
                    : " Lengths are in metres. If not, begin its heading with 'note:'"));
        missing.remove(meant);
        usable = false;
      } else if (!table.isRemark(i)
          && Topic.UNIT.isNamedBy(Words.of(header.cell(i)))
          && table.column(i).anyMatch(Lengths::namesOtherUnit)) {
        findings.error(file, header.line(), "the " + table.nameOf(i) + OTHER_UNIT);
      } else {
        findings.note(file, header.line(), "the " + table.nameOf(i) + " is ignored");
      }
    }
    missing.forEach(
        column -> findings.error(file, header.line(), "the column '" + column + "' is missing"));
    return usable;
  }

  private static @Nullable String meantBy(String heading, List<String> absent) {
    // Without these an agent would count for less, so even a part of a heading is asked about.
    Matcher part =
        Pattern.compile("\\b(kinds|tags|max emit|max height)\\b").matcher(Spelling.words(heading));
    String meant = part.find() ? part.group().replace(' ', '_') : Leftovers.meant(heading, absent);
    return meant != null || heading.isEmpty() ? meant : Spelling.suggestion(heading, absent);
  }

  private AgentSpec agent(CsvTable.Row row) {
    String name = required(row, "agent", Values::name, "");
    Long earlier =
        name.isEmpty() ? null : lineOfAgent.putIfAbsent(Unicode.composed(name), row.line());
    if (earlier != null) {
      findings.error(file, row.line(), "the agent '" + name + "' is already on line " + earlier);
    }
    List<String> kinds = optional(row, "kinds", RosterReader::splitKinds, List.of());
    kinds.forEach(kind -> lineOfKind.putIfAbsent(Unicode.composed(kind), row.line()));
    Function<String, Double> size = text -> Values.atMost(numbers.quantity(text), 40_000_000);
    if (cell(row, "sensor_range").isEmpty()) {
      kindsWithNoRange.put(row.line(), kinds);
    }
    List<String> tags = optional(row, "tags", RosterReader::splitKinds, List.of());
    tags.forEach(tag -> lineOfTag.putIfAbsent(Unicode.composed(tag), row.line()));
    Fix start = start(row);
    double rangeM = optional(row, "range", size, -1.0);
    if (rangeM >= 0 && start == null) {
      findings.error(file, row.line(), "a 'range' needs 'lat' and 'lon', which give its base");
    }
    return new AgentSpec(
        name,
        required(row, "squad", text -> group(row, "squad", text), ""),
        required(row, "region", text -> group(row, "region", text), ""),
        start,
        required(row, "max_speed", size, 0.0),
        kinds,
        optional(row, "sensor_range", size, kinds.isEmpty() ? 0 : ANY_RANGE_M),
        optional(row, "max_emit", text -> Values.integer(text, 0), AgentSpec.UNLIMITED),
        optional(row, "area", this::area, AgentSpec.NO_AREA),
        optional(row, "key", RosterReader::key, ""),
        rangeM < 0 || start == null ? null : new RangeLimit(start.latE7(), start.lonE7(), rangeM),
        tags,
        optional(row, "max_height", size, AgentSpec.ANY_HEIGHT),
        optional(row, "gateway", text -> group(row, "gateway", text), ""));
  }

  /** A squad, a region or a gateway, as it was first spelt. */
  private String group(CsvTable.Row row, String column, String text) {
    String first =
        groupSpellings.computeIfAbsent(column + Spelling.bare(Values.name(text)), _ -> text);
    if (Unicode.same(first, text)) {
      return first;
    }
    findings.note(file, row.line(), "'%s' is another %s than '%s'".formatted(text, column, first));
    return text;
  }

  private @Nullable Fix start(CsvTable.Row row) {
    if (cell(row, "lat").isEmpty() && cell(row, "lon").isEmpty()) {
      return null;
    }
    double lat = required(row, "lat", numbers::degrees, 0.0);
    double lon = required(row, "lon", numbers::degrees, 0.0);
    try {
      Degrees.check(lat, lon);
    } catch (IllegalArgumentException e) {
      findings.error(file, row.line(), String.valueOf(e.getMessage()));
      return null;
    }
    Fix start = new Fix(startsMs, Degrees.toE7(lat), Degrees.toE7(lon));
    // As in an event, exactly 0, 0 stands for no fix.
    return start.latE7() == 0 && start.lonE7() == 0 ? null : start;
  }

  private int area(String name) {
    if (areaNames == null) {
      return AgentSpec.NO_AREA;
    }
    int area = Unicode.indexOf(areaNames, name);
    if (area < 0) {
      throw new IllegalArgumentException(
          areaNames.isEmpty()
              ? "it names '" + name + "', but the mission file has no 'areas'"
              : Spelling.unknown("area", name, areaNames));
    }
    return area;
  }

  private <T> T required(CsvTable.Row row, String column, Function<String, T> parse, T standIn) {
    if (cell(row, column).isEmpty()) {
      findings.error(file, row.line(), "'" + column + "' is empty");
    }
    return optional(row, column, parse, standIn);
  }

  private <T> T optional(CsvTable.Row row, String column, Function<String, T> parse, T fallback) {
    String cell = cell(row, column);
    try {
      return cell.isEmpty() ? fallback : parse.apply(cell);
    } catch (IllegalArgumentException e) {
      findings.error(file, row.line(), column + ": " + e.getMessage());
      return fallback;
    }
  }

  private String cell(CsvTable.Row row, String column) {
    return row.cell(columns.getOrDefault(column, Integer.MAX_VALUE));
  }

  private static List<String> splitKinds(String text) {
    return Stream.of(text.split(KIND_SEPARATORS, -1))
        .filter(kind -> !kind.isEmpty())
        .map(Values::name)
        .distinct()
        .toList();
  }

  private static String key(String text) {
    String expected = "expected an Ed25519 public key: " + KEY_BYTES + " bytes in base64";
    byte[] key;
    try {
      key = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(expected, e);
    }
    int extra = key.length - KEY_BYTES;
    if (extra != 0 && (extra < 0 || !Arrays.equals(Arrays.copyOf(key, extra), X509_PREFIX))) {
      throw new IllegalArgumentException(expected + ", not " + key.length);
    }
    return Base64.getEncoder().encodeToString(Arrays.copyOfRange(key, extra, key.length));
  }

  private static @Nullable String columnOf(String heading) {
    boolean inMetres = Lengths.unitsIn(heading).equals(List.of(Lengths.Unit.M));
    String bare = Lengths.withoutUnit(heading);
    String plain =
        inMetres && bare.matches("(sensor)?range|maxheight") ? bare : Spelling.plain(heading);
    return COLUMNS.stream()
        .filter(column -> Spelling.plain(column).equals(plain))
        .findFirst()
        .orElse(SYNONYMS.get(plain));
  }
}
