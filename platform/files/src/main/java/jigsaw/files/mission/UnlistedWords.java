package jigsaw.files.mission;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.Spelling;

/**
 * The words in a roster's rows that their writer may have meant as kinds or tags, and that are
 * none.
 */
final class UnlistedWords {
  private static final Pattern BREAK = Pattern.compile("[^\\p{L}\\p{M}\\p{N}_.-]+");

  /** Such a cell says that its heading holds of the row. */
  private static final Pattern TICK = Pattern.compile("(?i)[x✓✔]|y|yes|true|1");

  private record Place(long line, String column) {}

  private final Map<String, Place> firstOfWord = new HashMap<>();

  void see(CsvTable table, CsvTable.Row row, AgentSpec agent, List<Integer> columns) {
    List<String> listed =
        Stream.concat(agent.kinds().stream(), agent.tags().stream())
            .map(UnlistedWords::stem)
            .toList();
    for (int column : columns) {
      BREAK
          .splitAsStream(
              TICK.matcher(row.cell(column)).matches()
                  ? row.cell(column)
                      + " "
                      + table.header().cell(column).replaceFirst("(?i)^(is|has)[ _-]", "")
                  : row.cell(column))
          .map(UnlistedWords::stem)
          .filter(word -> !listed.contains(word))
          .forEach(
              word ->
                  firstOfWord.computeIfAbsent(
                      word, _ -> new Place(row.line(), table.nameOf(column))));
    }
  }

  private static String stem(String word) {
    return Spelling.plain(word).replaceFirst("(?<=...)s$", "");
  }

  /** A rule that has the whole of eo/ir for one name shows that its parts are none. */
  void refuse(Set<String> ruled, Path roster, FileProblems findings) {
    List<String> parts =
        ruled.stream().filter(BREAK.asPredicate()).flatMap(BREAK::splitAsStream).toList();
    for (String name : ruled) {
      Place place = firstOfWord.get(stem(name));
      if (place != null && !parts.contains(name)) {
        findings.error(
            roster,
            place.line,
            "a rule asks for '%s', which does not count as it stands in the %s. List it under 'kinds' or 'tags', between spaces; or remove it, or begin that heading with 'note:'"
                .formatted(name, place.column));
      }
    }
  }
}
