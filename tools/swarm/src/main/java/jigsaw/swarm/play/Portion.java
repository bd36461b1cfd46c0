package jigsaw.swarm.play;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The agents that one of several load machines plays. Runs of them go round the machines in turn.
 *
 * @param index from 0
 * @param run how many agents in a row go to one machine
 */
public record Portion(int index, int count, int run) {
  public static final Portion WHOLE = new Portion(0, 1, 1);

  private static final int LONG_RUNS = 5;

  private static final Pattern TEXT = Pattern.compile("(\\d{1,4})/(\\d{1,4})(?:x([1-9]\\d{0,5}))?");

  public Portion {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("there is no portion " + (index + 1) + " of " + count);
    }
  }

  /** Reads {@code 1/4} as the first of four, or throws IllegalArgumentException. */
  public static Portion parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a portion such as 1/4");
    }
    return new Portion(
        Integer.parseInt(parts.group(1)) - 1,
        Integer.parseInt(parts.group(2)),
        parts.group(3) == null ? 1 : Integer.parseInt(parts.group(3)));
  }

  /**
   * The same share of a fleet in a few long runs. A machine pays for each region that it plays, so
   * it should have few. But with only one, it alone would make all of that region's handshakes
   * after a fault, which real robots make each on its own computer.
   */
  public Portion inLongRuns(int fleet) {
    return new Portion(index, count, Math.ceilDiv(fleet, count * LONG_RUNS));
  }

  public boolean holds(int agent) {
    return agent / run % count == index;
  }

  /** How many agents of a fleet it holds. */
  public int sizeIn(int fleet) {
    long round = (long) run * count;
    return (int) (fleet / round) * run + Math.clamp(fleet % round - (long) index * run, 0, run);
  }

  /** The roster's index of its {@code rank}th agent. */
  int agent(int rank) {
    return (rank / run * count + index) * run + rank % run;
  }

  public int rankOf(int agent) {
    return agent / run / count * run + agent % run;
  }

  @Override
  public String toString() {
    return (index + 1) + "/" + count + (run == 1 ? "" : "x" + run);
  }
}
