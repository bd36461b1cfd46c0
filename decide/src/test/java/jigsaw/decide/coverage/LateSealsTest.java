package jigsaw.decide.coverage;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Event;
import jigsaw.decide.ScriptedShard;
import org.junit.jupiter.api.Test;

/** A shard can tell which windows an agent had yet to seal at any earlier time. */
class LateSealsTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 0));

  @Test
  void onlyATimeWithinASilenceIsDatedBack() {
    sealOnTime(10, 30);
    shard.seal(100, 0);
    shard.decide(101);
    sealOnTime(110, 150);
    shard.restart();
    assertThat(unsealedFromMsAt(25)).isEqualTo(at(25));
    assertThat(unsealedFromMsAt(95)).isEqualTo(at(30));
    assertThat(unsealedFromMsAt(101)).isEqualTo(at(30));
    assertThat(unsealedFromMsAt(102)).isEqualTo(at(102));
    assertThat(unsealedFromMsAt(175)).isEqualTo(at(150));
  }

  @Test
  void anAgentThatIsOffOwesNothing() {
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(100)));
    sealOnTime(10, 10);
    sealOnTime(110, 120);
    assertThat(unsealedFromMsAt(95)).isEqualTo(at(95));
  }

  @Test
  void noneOfManySilencesIsForgottenAndTheLatestStayExact() {
    for (int end = 100; end <= 50_000; end += 100) {
      shard.seal(end, 0);
      shard.decide(end + 1);
    }
    for (int end = 100; end <= 50_000; end += 100) {
      assertThat(unsealedFromMsAt(end - 5)).isLessThanOrEqualTo(at(end - 100));
    }
    assertThat(unsealedFromMsAt(49_995)).isEqualTo(at(49_900));
    assertThat(unsealedFromMsAt(49_005)).isGreaterThan(at(47_000));
  }

  private void sealOnTime(int from, int through) {
    for (int end = from; end <= through; end += 10) {
      shard.seal(end, 0);
      shard.decide(end + 1);
    }
  }

  private long unsealedFromMsAt(long seconds) {
    return shard.decider().view().unsealedFromMsAt(0, at(seconds));
  }
}
