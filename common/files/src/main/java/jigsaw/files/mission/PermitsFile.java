package jigsaw.files.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import jigsaw.files.places.HoursJson;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** The table of permits. Several rows may share a name, to give one permit several places. */
public final class PermitsFile {
  static final String KEY = "permits";
  private static final List<String> COLUMNS =
      List.of("permit", "rule", "place", "agents", "from", "to");

  /** Further names that the roster lacks: those of retired agents, and of other regions'. */
  private static final String ELSEWHERE = "unlisted";

  /** A permit, with the names of its rule and its place. */
  public record Row(String rule, String place, Permit permit) {}

  private PermitsFile() {}

  /** Every permit that those rules' places hold. */
  public static List<Row> rowsOf(List<RuleSpec> rules) {
    List<Row> rows = new ArrayList<>();
    for (RuleSpec rule : rules) {
      for (PlaceSpec place : rule.places()) {
        place
            .terms()
            .permits()
            .forEach(permit -> rows.add(new Row(rule.name(), place.name(), permit)));
      }
    }
    return rows;
  }

  /** The rules, with the file's permits at their places. */
  static List<RuleSpec> read(
      Path file, List<RuleSpec> rules, List<AgentSpec> roster, FileProblems findings) {
    CsvTable table =
        CsvTable.read(
            file,
            cell -> COLUMNS.contains(Spelling.plain(cell)),
            "the columns " + String.join(",", COLUMNS));
    List<String> header = table.header().cells().stream().map(Spelling::plain).toList();
    for (String column : COLUMNS) {
      if (Collections.frequency(header, column) != 1) {
        findings.error(
            file, table.header().line(), "the column '" + column + "' must be given once");
        return rules;
      }
    }
    Map<String, Map<String, List<Permit>>> byRule = new LinkedHashMap<>();
    for (RuleSpec rule : rules) {
      Map<String, List<Permit>> byPlace = new LinkedHashMap<>();
      rule.places()
          .forEach(place -> byPlace.put(Unicode.composed(place.name()), new ArrayList<>()));
      byRule.put(Unicode.composed(rule.name()), byPlace);
    }
    Set<String> known = Permit.namesIn(roster);
    for (CsvTable.Row row : table.rows()) {
      UnaryOperator<String> cell =
          column -> header.contains(column) ? row.cell(header.indexOf(column)) : "";
      try {
        table.requireWidth(row);
        named("place", cell.apply("place"), named("rule", cell.apply("rule"), byRule))
            .add(permit(cell, known));
      } catch (IllegalArgumentException e) {
        findings.error(file, row.line(), String.valueOf(e.getMessage()));
      }
    }
    return rules.stream()
        .map(
            rule ->
                rule.withEachPlace(
                    place ->
                        place.withPermits(
                            named("place", place.name(), named("rule", rule.name(), byRule)))))
        .toList();
  }

  private static <T> T named(String what, String name, Map<String, T> byName) {
    T found = byName.get(Unicode.composed(name));
    if (found == null) {
      throw new IllegalArgumentException(Spelling.unknown(what, name, byName.keySet()));
    }
    return found;
  }

  private static Permit permit(UnaryOperator<String> cell, Set<String> known) {
    List<String> listed = words(cell.apply("agents"));
    requireKnown(listed, known);
    return checked(
        cell.apply("permit"),
        Stream.concat(listed.stream(), words(cell.apply(ELSEWHERE)).stream()).toList(),
        Times.parse(cell.apply("from")),
        HoursJson.instant(cell.apply("to")));
  }

  /** A misspelt name would make lawful work a Violation. Throws IllegalArgumentException. */
  public static void requireKnown(List<String> agents, Set<String> known) {
    for (String name : agents) {
      if (!known.contains(Unicode.composed(name))) {
        throw new IllegalArgumentException(Spelling.unknown("agent or squad", name, known));
      }
    }
  }

  /** A permit that the table can hold. Throws IllegalArgumentException. */
  public static Permit checked(String name, List<String> agents, long fromMs, long toMs) {
    if (agents.isEmpty() || !words(String.join(" ", agents)).equals(agents)) {
      throw new IllegalArgumentException(
          "a permit needs names of agents or squads, each of one word");
    }
    if (toMs <= fromMs) {
      throw new IllegalArgumentException("a permit must end after it starts");
    }
    return new Permit(Values.name(name), agents, fromMs, toMs);
  }

  private static List<String> words(String cell) {
    return Stream.of(cell.split("[\\s\\p{Zs}]+", -1)).filter(word -> !word.isEmpty()).toList();
  }

  static String write(Mission mission) {
    Set<String> known = Permit.namesIn(mission.agents());
    List<List<String>> table = new ArrayList<>();
    for (Row row : rowsOf(mission.rules())) {
      Permit permit = row.permit;
      Map<Boolean, String> names =
          permit.agents().stream()
              .collect(Collectors.partitioningBy(known::contains, Collectors.joining(" ")));
      table.add(
          List.of(
              permit.name(),
              row.rule,
              row.place,
              names.getOrDefault(true, ""),
              Times.format(permit.fromMs()),
              Times.format(permit.toMs()),
              names.getOrDefault(false, "")));
    }
    boolean allListed = table.stream().allMatch(row -> row.getLast().isEmpty());
    table.addFirst(Stream.concat(COLUMNS.stream(), Stream.of(ELSEWHERE)).toList());
    table.replaceAll(row -> allListed ? row.subList(0, COLUMNS.size()) : row);
    return CsvTable.MAPPER
        .writer()
        .with(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
        .writeValueAsString(table);
  }
}
