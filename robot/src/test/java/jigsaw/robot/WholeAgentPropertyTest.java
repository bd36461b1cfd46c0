package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Through any mix of faults and by any way in, no true breach ends as an unmarked Clear, an honest
 * robot gets no Violation, each action counts once, and a healthy robot gets Clear. {@code
 * -DfirstSeed=N -Dseeds=N} runs other seeds.
 */
@Tag("slow")
class WholeAgentPropertyTest {
  @Test
  void theLogAndItsVerdictsAreTrueOfTheRobot() {
    assertTrueOfEach(Story::new);
  }

  @Test
  void andOfOneWhoseProgramCrashesAndRecoversByTheManual() {
    assertTrueOfEach(Story::ofRecoveries);
    for (long seed : new long[] {166, 239, 250, 294, 333, 372}) {
      assertThat(brokenBy(seed, Story::ofRecoveries)).isEmpty();
    }
  }

  @Test
  void andOfOneWhoseCardsAreImportedToo() {
    assertTrueOfEach(Story::ofCards);
    assertThat(brokenBy(1379, Story::ofCards)).isEmpty();
  }

  @Test
  void andOfOneThatReportsNothingForARuleThatIsAdded() {
    assertTrueOfEach(Story::ofAddedRule);
  }

  private static void assertTrueOfEach(LongFunction<Story> stories) {
    long first = Long.getLong("firstSeed", 0);
    List<String> broken =
        LongStream.range(first, first + Long.getLong("seeds", 100))
            .parallel()
            .mapToObj(seed -> brokenBy(seed, stories))
            .flatMap(List::stream)
            .toList();
    assertThat(broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        17, 312, 1209, 83, 139, 229, 262, 280, 369, 391, 569, 693, 1466, 1893, 3423, 3454, 4497,
        6037, 8574, 20384, 20869, 22150, 23325, 25003, 101317, 101697, 105769, 201005, 201017,
        201516, 201767, 202361, 410999, 412642, 413375, 502699, 506427, 507311, 510316, 512273,
        518775, 525227, 550829, 551901, 559486, 585259, 593525, 600097, 654877, 739299, 755453,
        764756, 837659, 839108, 907290, 1002370, 2002040, 2009617, 2012577, 2021308, 2021905,
        2022080, 2023112, 2024492, 2024704, 2025405, 3011277, 3012013, 4007097, 4020394, 4026448,
        6000705, 10002299, 11013501, 11015953
      })
  void aSeedThatFoundABugKeepsEveryPromise(long seed) {
    assertThat(brokenBy(seed, Story::new)).isEmpty();
  }

  @Test
  void aVehiclesEmissionIsInDoubtAndItsOtherRulesGetClear() {
    Story story = new Story(3, true);
    story.play();
    int budget = RobotTruth.DEEDS.indexOf(RobotTruth.EMIT);

    assertThat(story.truth.actions).anyMatch(action -> action.deed.equals(RobotTruth.EMIT));
    assertThat(story.toString()).containsOnlyOnce("give the row a 'max_emit' of 0");
    assertThat(StoryCheck.of(story))
        .allMatch(
            one ->
                one.startsWith("NEVER_CLEAR: rule " + budget) || one.startsWith("HEALTHY_IS_LOST"));
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 0; seed < 2L * Story.Way.values().length; seed++) {
      assertThat(played(seed).agent.log()).isEqualTo(played(seed).agent.log());
    }
  }

  private static Story played(long seed) {
    Story story = new Story(seed);
    story.play();
    return story;
  }

  /** The first promise that is broken, if any, with all that happened. */
  private static List<String> brokenBy(long seed, LongFunction<Story> stories) {
    Story story = stories.apply(seed);
    story.play();
    return StoryCheck.of(story).stream()
        .limit(1)
        .map(promise -> "seed %d: %s%n%s".formatted(seed, promise, story))
        .toList();
  }
}
