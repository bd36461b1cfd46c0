package jigsaw.client.reading;

import static org.assertj.core.api.Assertions.assertThat;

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
import jigsaw.wire.RegionCursors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
          if (next.isUnavailable()) {
            continue;
          }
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
  void aReaderThatResumesWithFewProofsGetsTheUnknownBetweenThem() {
    assertThat(resumedWith(ShownProofs.MOST_LISTED).pass(WEST, record(WEST, 1, Answer.UNKNOWN)))
        .containsExactly(record(WEST, 1, Answer.UNKNOWN));
  }

  @Test
  void withManyThatIsUnavailableUntilTheProofsHaveBeenRead() {
    int proofs = ShownProofs.MOST_LISTED + 1;
    ShownProofs reader = resumedWith(proofs);
    for (int window = 0; window < 4; window++) {
      assertThat(reader.pass(WEST, record(WEST, window, Answer.UNKNOWN)))
          .singleElement()
          .matches(Verdict::isUnavailable);
    }
    assertThat(reader.pass(WEST, record(WEST, 3, Answer.CLEAR))).hasSize(1);

    assertThat(
            reader.narrowSpansTo(
                IntStream.range(0, proofs)
                    .mapToObj(
                        i ->
                            new RegionCursors.Proof(
                                "radio", "border", i * 20_000L, i * 20_000L + 10_000))
                    .toList()))
        .as("neither a proved window, nor one that is Clear by now")
        .map(ShownProofs.Named::record)
        .containsExactly(record(WEST, 1, Answer.UNKNOWN));
    assertThat(reader.pass(WEST, record(WEST, 4, Answer.UNKNOWN)))
        .singleElement()
        .matches(Verdict::isUnavailable);
    assertThat(reader.pass(WEST, record(WEST, 5, Answer.UNKNOWN)))
        .containsExactly(record(WEST, 5, Answer.UNKNOWN));
  }

  /** It has been shown a proof of every other window. */
  private static ShownProofs resumedWith(int proofs) {
    ShownProofs reader = new ShownProofs(START);
    for (int proof = 0; proof < proofs; proof++) {
      assertThat(reader.pass(EAST, record(EAST, 2 * proof, Answer.VIOLATION))).hasSize(1);
    }
    return new ShownProofs(Cursor.parse(START.withProofs(reader.forCursor()).text()));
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
