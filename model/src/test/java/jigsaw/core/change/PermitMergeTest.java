package jigsaw.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import jigsaw.core.spec.Permit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row such as {@code ab08} is for a and b, from 0 to 8. The plan comes at 5. */
class PermitMergeTest {
  private static final Pattern ROW = Pattern.compile("([a-z]+)(\\d)(\\d)");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
      a former holder is put back,               b08,  ab08,    a02 b08, ab58
      a forgotten name is used for another,      -,    b59,     a02,     b59
      a holder joins one that runs out just then, b05,  b09,     b05 a35, ab59
      a holder joins and leaves,                 b05,  b09,     b05 a34, b59
      a holder joins for longer,                 b06,  b09,     b06 a38, b59 a58
      the plan adds a holder to a shortened one, b08,  ab08,    b07,     ab57
      the plan adds a holder to an ended one,    b08,  ab08,    b03,     -
      each side moves one end,                   b08,  b68,     b07,     b67
      both add it,                               -,    a58,     b37,     a58 b57
      a holder with its own times and an end,    a08,  a08 x07, a02,     -
      one shift is longer and another withdrawn, a06 a78, a06 a79, a02 a78, a79
      a shift is added and another postponed,    a07,  a07 a89, a02 a67, a67 a89
      one shift is longer and another added,     a78,  a79,     a26 a78, a56 a79
      a shift is cut in two and begins later,    a09,  a07 a89, a02 a69, a67 a89
      a shift is longer and moved away,          a06,  a07,     a02 a89, a89
      the plan swaps holders and one joins,      a08,  b08,     a08 x28, bx58
      the plan adds a holder to swapped ones,    a08,  ax08,    a02 b28, bx58
      one joins and only one other is longer,    ab06, a09 b06, abx06,   a59 bx56
      the plan adds one and one other is longer, ab06, abx06,   a09 b06, a59 bx56
      the plan adds one and one has a new shift, ab06, abx06,   ab06 a79, abx56 a79
      one joins the longer one that leaves,      a09 b06, b06,  ax09 b06, x59 b56
      the plan adds one and the longer leaves,   a09 b06, ax09 b06, a02 b06, x59 b56
      one joins the longer one that is cut,      a09 b06, ax09 b06, a07 b06, ax57 b56
      """)
  void eachSideChangesOnlyWhatItHasEdited(
      String story, String found, String planned, String present, String expected) {
    assertThat(new PermitMerge(5).of(new Versions<>(found, planned, present).of(this::rowsOf)))
        .as(story)
        .containsExactlyInAnyOrderElementsOf(rowsOf(expected));
  }

  private List<Permit> rowsOf(String text) {
    return ROW.matcher(text)
        .results()
        .map(
            row ->
                new Permit(
                    "job",
                    List.of(row.group(1).split("")),
                    Long.parseLong(row.group(2)),
                    Long.parseLong(row.group(3))))
        .toList();
  }
}
