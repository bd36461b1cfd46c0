package jigsaw.shard.state;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Fact;

/** How many facts each place of a shard has had in the last minutes. The shard's loop owns it. */
public final class PlaceLoads {
  private static final long HALF_LIFE_MS = 300_000;

  /** By rule and place. */
  private long[][] facts = {};

  private long spanMs = 1000;
  private long latestMs;

  public void count(List<Fact> reported, long nowMs) {
    spanMs += latestMs == 0 ? 0 : Math.clamp(nowMs - latestMs, 0, HALF_LIFE_MS);
    latestMs = nowMs;
    if (spanMs > 2 * HALF_LIFE_MS) {
      spanMs /= 2;
      for (long[] ofRule : facts) {
        Arrays.setAll(ofRule, place -> ofRule[place] / 2);
      }
    }
    for (Fact fact : reported) {
      countsOf(fact.rule(), fact.place())[fact.place()]++;
    }
  }

  /** Writes each place's facts a second. */
  public void write(ByteWriter out) {
    out.varint(facts.length);
    for (long[] ofRule : facts) {
      out.list(
          Arrays.stream(ofRule).boxed().toList(),
          (count, to) -> to.varint(count * 1_000_000 / spanMs));
    }
  }

  /** By rule and place. A list may end early. */
  public static List<List<Double>> readRates(ByteReader in) {
    return in.list(rule -> rule.list(place -> (double) place.varint() / 1000));
  }

  private long[] countsOf(int rule, int place) {
    while (facts.length <= rule) {
      facts = Arrays.copyOf(facts, facts.length + 1);
      facts[facts.length - 1] = new long[0];
    }
    if (facts[rule].length <= place) {
      facts[rule] = Arrays.copyOf(facts[rule], place + 1 + place / 4);
    }
    return facts[rule];
  }
}
