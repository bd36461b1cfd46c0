package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** East proves Violations at the border, which west owns. */
class ShownProofsTest {
  private static final MissionSplit SPLIT =
      new MissionSplit(Borderland.mission(), Borderland.REGIONS);
  private static final VerdictJson WEST = new VerdictJson(SPLIT.slice("west"));
  private static final VerdictJson EAST = new VerdictJson(SPLIT.slice("east"));
  private static final Cursor START = Cursor.startOfRegions(7);
  private static final int WINDOWS = 60;

  @Test
  void noVerdictGoesBackHoweverTheFeedsMixAndTheReaderResumes() {
    int longest = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Integer> broken =
          IntStream.range(0, WINDOWS).filter(_ -> random.nextBoolean()).boxed().toList();
      Deque<Verdict> proofs =
          new ArrayDeque<>(
              broken.stream().map(window -> record(EAST, window, Answer.VIOLATION)).toList());
      Deque<Verdict> owners = new ArrayDeque<>();
      IntStream.range(0, WINDOWS)
          .forEach(window -> owners.add(record(WEST, window, Answer.UNKNOWN)));
      IntStream.range(0, WINDOWS)
          .forEach(
              window ->
                  owners.add(
                      record(
                          WEST,
                          window,
                          broken.contains(window) ? Answer.VIOLATION : Answer.CLEAR)));

      ShownProofs reader = new ShownProofs(START);
      Map<Long, Verdict> shown = new HashMap<>();
      double eagerness = random.nextDouble();
      while (!owners.isEmpty()) {
        boolean proof = !proofs.isEmpty() && random.nextDouble() < eagerness;
        for (Verdict next :
            proof ? reader.pass(EAST, proofs.remove()) : reader.pass(WEST, owners.remove())) {
          Verdict before = shown.put(next.fromMs(), next);
          assertThat(before == null ? Answer.UNKNOWN : before.answer())
              .as("seed %d", seed)
              .isIn(Answer.UNKNOWN, next.answer());
        }
        String cursor = START.withProofs(reader.forCursor()).text();
        longest = Math.max(longest, cursor.length());
        reader = random.nextInt(10) == 0 ? new ShownProofs(Cursor.parse(cursor)) : reader;
      }
      assertThat(shown.values())
          .hasSize(WINDOWS)
          .noneMatch(last -> last.answer() == Answer.UNKNOWN);
    }
    assertThat(longest).isLessThan(250);
  }

  @Test
  void aProofLeavesTheCursorOnceItsOwnerHasIt() {
    ShownProofs reader = new ShownProofs(START);

    assertThat(reader.pass(EAST, record(EAST, 1, Answer.VIOLATION)))
        .map(Verdict::evidence)
        .containsExactly(Evidence.INCOMPLETE);
    assertThat(reader.forCursor()).hasSize(1);
    assertThat(reader.pass(WEST, record(WEST, 1, Answer.VIOLATION)))
        .map(Verdict::evidence)
        .containsExactly(Evidence.COMPLETE);
    assertThat(reader.pass(EAST, record(EAST, 1, Answer.VIOLATION))).isEmpty();
    assertThat(reader.forCursor()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3 * ShownProofs.MOST_LISTED})
  void aReaderThatGoesOverToTheProversSideGetsWhatItHadPassed(int proofs) {
    ShownProofs atWest = new ShownProofs(START);
    for (int window = 0; window <= 2 * proofs; window += 2) {
      assertThat(atWest.passAside(EAST, record(EAST, window, Answer.VIOLATION))).isEmpty();
    }
    assertThat(atWest.pass(WEST, record(WEST, 0, Answer.VIOLATION))).hasSize(1);

    ShownProofs atEast = new ShownProofs(Cursor.parse(START.withProofs(atWest.forCursor()).text()));
    assertThat(atEast.makeUp(EAST, record(EAST, 0, Answer.VIOLATION))).isEmpty();
    assertThat(atEast.makeUp(EAST, record(EAST, 2, Answer.VIOLATION))).hasSize(1);
    assertThat(atEast.makeUp(EAST, record(EAST, 2, Answer.VIOLATION))).isEmpty();
    assertThat(atEast.pass(WEST, record(WEST, 2, Answer.UNKNOWN))).isEmpty();
  }

  @Test
  void aProofMarksAClearThatTheReaderHasHad() {
    ShownProofs reader = new ShownProofs(START);

    assertThat(reader.pass(WEST, record(WEST, 1, Answer.CLEAR))).hasSize(1);
    assertThat(reader.pass(EAST, record(EAST, 1, Answer.VIOLATION)))
        .singleElement()
        .matches(marked -> marked.answer() == Answer.CLEAR && marked.contradicted());
  }

  @Test
  void aLateProofIsNoViolationToAReaderThatMayHaveHadTheClear() {
    Verdict proof = record(EAST, 1, Answer.VIOLATION);
    Verdict late = Verdict.lateProof(proof.subject(), proof.events());
    ShownProofs reader = new ShownProofs(START);

    assertThat(reader.pass(EAST, late)).isEmpty();
    assertThat(reader.pass(WEST, record(WEST, 1, Answer.CLEAR))).hasSize(1);
    assertThat(reader.pass(EAST, late)).singleElement().matches(Verdict::contradicted);
  }

  @Test
  @ExpectedToFail(
      value = "the cursor keeps only one span for all of an owner's proofs",
      withExceptions = MultipleFailuresError.class)
  void aReaderThatResumesWithManyProofsGetsTheUnknownBetweenThem() {
    assertThat(unknownAfterResumingWith(ShownProofs.MOST_LISTED)).hasSize(1);

    List<Verdict> shown = unknownAfterResumingWith(ShownProofs.MOST_LISTED + 1);
    assertSoftly(bug -> bug.assertThat(shown).hasSize(1));
  }

  private static List<Verdict> unknownAfterResumingWith(int proofs) {
    ShownProofs reader = new ShownProofs(START);
    for (int proof = 0; proof < proofs; proof++) {
      assertThat(reader.pass(EAST, record(EAST, 2 * proof, Answer.VIOLATION))).hasSize(1);
    }
    Verdict open =
        Verdict.unknown(
            record(WEST, 1, Answer.UNKNOWN).subject(), Evidence.INCOMPLETE, List.of(), false);
    return new ShownProofs(Cursor.parse(START.withProofs(reader.forCursor()).text()))
        .pass(WEST, open);
  }

  private static Verdict record(VerdictJson region, int window, Answer answer) {
    Verdict.Subject about =
        new Names(region.mission())
            .subjectNamed("radio", "border", window * 10_000L, (window + 1) * 10_000L);
    return switch (answer) {
      case VIOLATION ->
          Verdict.violation(about, Evidence.COMPLETE, List.of(new EventRange(0, 1, 1)), List.of());
      case CLEAR -> Verdict.clear(about, false);
      case UNKNOWN -> Verdict.unknown(about, Evidence.INCOMPLETE, List.of(), true);
    };
  }
}
