package jigsaw.files.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PermitHolders;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** The table of permits. Several rows may share a name, to give one permit several places. */
public final class PermitsFile {
  static final String KEY = "permits";
  private static final List<String> COLUMNS =
      List.of("permit", "rule", "place", "agents", "from", "to");

  /** Names that are not checked against the roster, such as retired agents' and other regions'. */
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
    accountForTheRest(file, table, header, findings);
    PermitHolders holders = new PermitHolders(roster);
    Set<String> known = Permit.namesIn(roster);
    Map<String, Map<String, List<Permit>>> byRule = new LinkedHashMap<>();
    Set<List<String>> shared = new HashSet<>();
    for (RuleSpec rule : rules) {
      Map<String, List<Permit>> byPlace =
          byRule.computeIfAbsent(inCell(rule.name()), _ -> new LinkedHashMap<>());
      for (PlaceSpec place : rule.places()) {
        if (byPlace.put(inCell(place.name()), new ArrayList<>()) != null) {
          shared.add(List.of(inCell(rule.name()), inCell(place.name())));
        }
      }
    }
    int refused = 0;
    for (CsvTable.Row row : table.rows()) {
      UnaryOperator<String> cell =
          column -> header.contains(column) ? row.cell(header.indexOf(column)) : "";
      // To seek the nearest name takes long, and only the first errors are shown.
      boolean hints = refused < InputException.MAX_SHOWN;
      try {
        table.requireWidth(row);
        if (row.cell(0).matches("(#(?!\\d)|//).*")) {
          throw new IllegalArgumentException(
              "a table has no comments, so this would be a permit; remove the row, or the mark before it");
        }
        String rule = inCell(cell.apply("rule"));
        String place = inCell(cell.apply("place"));
        List<Permit> permits = named("place", place, named("rule", rule, byRule, hints), hints);
        if (shared.contains(List.of(rule, place))) {
          throw new IllegalArgumentException(
              "two places are called '" + place + "' but for spaces at their ends; rename one");
        }
        List<String> elsewhere = PermitNames.split(cell.apply(ELSEWHERE));
        List<String> listed = new ArrayList<>(PermitNames.read(cell.apply("agents"), holders));
        listed.removeAll(Set.copyOf(elsewhere));
        requireKnown(listed, holders, hints ? known : Set.of());
        listed.addAll(elsewhere);
        permits.add(
            checked(
                cell.apply("permit"),
                listed,
                Times.parseRecent(cell.apply("from")),
                Times.parseRecent(cell.apply("to"))));
      } catch (IllegalArgumentException e) {
        refused++;
        findings.error(file, row.line(), String.valueOf(e.getMessage()));
      }
    }
    return rules.stream()
        .map(
            rule ->
                rule.withEachPlace(
                    place ->
                        place.withPermits(
                            byRule
                                .getOrDefault(inCell(rule.name()), Map.of())
                                .getOrDefault(inCell(place.name()), List.of()))))
        .toList();
  }

  /** Any further column may narrow or end a permit, unless it says that it is a remark. */
  private static void accountForTheRest(
      Path file, CsvTable table, List<String> header, FileProblems findings) {
    long line = table.header().line();
    if (table.hasTitle()) {
      findings.note(file, line, CsvTable.TITLE_NOTE);
    }
    for (int column :
        table.leftOver(
            Stream.concat(COLUMNS.stream(), Stream.of(ELSEWHERE)).map(header::indexOf).toList())) {
      if (table.isRemark(column) || table.column(column).allMatch(String::isEmpty)) {
        findings.note(file, line, "the " + table.nameOf(column) + " is ignored");
      } else {
        findings.error(
            file,
            line,
            "every row would be a whole permit, whatever the %s says. Keep only such rows, and begin that column's heading with 'note:'"
                .formatted(table.nameOf(column)));
      }
    }
  }

  /** A cell has lost the spaces at its ends. */
  private static String inCell(String name) {
    return Unicode.composed(name).strip();
  }

  private static <T> T named(String what, String name, Map<String, T> byName, boolean hints) {
    T found = byName.get(name);
    if (found == null) {
      throw new IllegalArgumentException(
          Spelling.unknown(what, name, hints ? byName.keySet() : Set.of()));
    }
    return found;
  }

  /** A misspelt name would make lawful work a Violation. Throws IllegalArgumentException. */
  public static void requireKnown(List<String> agents, PermitHolders holders, Set<String> hints) {
    for (String name : agents) {
      if (!holders.isKnown(name)) {
        throw new IllegalArgumentException(
            Spelling.unknown("agent or squad", name, hints)
                + (hints.stream().anyMatch(each -> each.startsWith(name + " "))
                    ? " (in a list, put a name with spaces in single quotes)"
                    : ""));
      }
      holders.refuseTwoMeanings(name);
    }
  }

  /** A permit that the table can hold. Throws IllegalArgumentException. */
  public static Permit checked(String name, List<String> agents, long fromMs, long toMs) {
    if (agents.isEmpty()) {
      throw new IllegalArgumentException("a permit needs names of agents or squads");
    }
    if (toMs <= fromMs) {
      throw new IllegalArgumentException("a permit must end after it starts");
    }
    return new Permit(Values.name(name), agents, fromMs, toMs);
  }

  static String write(Mission mission) {
    PermitHolders holders = new PermitHolders(mission.agents());
    List<List<String>> table = new ArrayList<>();
    for (Row row : rowsOf(mission.rules())) {
      Permit permit = row.permit;
      List<String> listed = permit.agents().stream().filter(holders::hasOneMeaning).toList();
      List<String> elsewhere =
          permit.agents().stream().filter(name -> !holders.hasOneMeaning(name)).toList();
      table.add(
          List.of(
              permit.name(),
              row.rule,
              row.place,
              PermitNames.write(listed, holders),
              Times.format(permit.fromMs()),
              Times.format(permit.toMs()),
              PermitNames.write(elsewhere, holders)));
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
