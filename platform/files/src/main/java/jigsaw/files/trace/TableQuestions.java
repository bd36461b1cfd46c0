package jigsaw.files.trace;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Topic;
import jigsaw.files.text.TopicWatch;

/**
 * Keeps the rule of {@link Topic} for a table. The columns that are read say which topics they
 * leave open. It holds their headings, the title and each column that is left out against those.
 */
final class TableQuestions {
  private final Path file;
  private final CsvTable table;
  private final ColumnChoices choices;
  private final Map<Topic, String> answers = new EnumMap<>(Topic.class);
  private final List<FileProblem> questions = new ArrayList<>();

  TableQuestions(Path file, CsvTable table, ColumnChoices choices) {
    this.file = file;
    this.table = table;
    this.choices = choices;
  }

  /**
   * Takes a topic that matters to the whole table.
   *
   * @param ifSo what the user is to do if the answer is yes, as in "convert them". In it, HEADING
   *     stands for that of the column which raises the topic
   */
  void open(Topic topic, String ifSo) {
    answers.putIfAbsent(topic, ifSo);
  }

  /** The same for one that matters to a column that is read, whose own heading may raise it. */
  void open(int column, Topic topic, String ifSo) {
    open(topic, ifSo);
    askAboutHeading(column, topic, ifSo);
  }

  /** Asks if the heading or the unit of a column that is read raises a topic. */
  void askAboutHeading(int column, Topic topic, String ifSo) {
    String heading = table.header().cell(column);
    if (!choices.ignores(heading)
        && Stream.of(heading, table.unitOf(column)).anyMatch(topic::isRaisedByOwnHeading)) {
      ask(table.header().line(), "the heading '" + heading + "'", topic, ifSo, heading);
    }
  }

  /** Throws InputException with all questions, so that no answer passes over one that is unseen. */
  void askAboutRest(List<Integer> leftOut) {
    for (String line : choices.ignoresTitle() ? List.<String>of() : table.above()) {
      answers.forEach(
          (topic, ifSo) -> {
            // A row of units belongs to the headings.
            if (!table.isRowOfUnits(line) && topic.isRaisedByTitle(line)) {
              ask(
                  table.header().line(),
                  "the title '" + line + "'",
                  topic,
                  ifSo,
                  ColumnChoices.TITLE);
            }
          });
    }
    List<LeftOut> columns = leftOut.stream().map(LeftOut::new).toList();
    if (!columns.isEmpty()) {
      table.rows().forEach(row -> columns.forEach(column -> column.see(row)));
    }
    if (!questions.isEmpty()) {
      throw new InputException(questions);
    }
  }

  private void ask(long line, String subject, Topic topic, String ifSo, String name) {
    questions.add(
        new FileProblem(
            file.toString(),
            line,
            "by %s, %s If so, %s; if not, add --ignore %s"
                .formatted(subject, topic.question(), ifSo, quoted(name))));
  }

  /** As a shell takes it. */
  static String quoted(String argument) {
    return argument.matches("[\\w.=:/+-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'";
  }

  private final class LeftOut {
    private final int column;
    private final String heading;
    private final TopicWatch watch;
    private final Set<Topic> asked = EnumSet.noneOf(Topic.class);

    LeftOut(int column) {
      this.column = column;
      heading = table.header().cell(column);
      watch = new TopicWatch(heading, List.copyOf(answers.keySet()));
    }

    void see(CsvTable.Row row) {
      String cell = row.cell(column);
      for (Topic topic : watch.raisedBy(cell)) {
        if (asked.add(topic)) {
          ask(
              row.line(),
              "'%s' in the %s".formatted(cell, table.nameOf(column)),
              topic,
              answers.getOrDefault(topic, "").replace("HEADING", quoted(heading)),
              heading);
        }
      }
    }
  }
}
