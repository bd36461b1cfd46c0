package jigsaw.swarm.play;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The agents that one of several load machines plays. They go round the machines in turn.
 *
 * @param index from 0
 */
public record Portion(int index, int count) {
  public static final Portion WHOLE = new Portion(0, 1);

  private static final Pattern TEXT = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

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
    return new Portion(Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)));
  }

  public boolean holds(int agent) {
    return agent % count == index;
  }

  /** How many agents of a fleet it holds. */
  public int sizeIn(int fleet) {
    return Math.ceilDiv(fleet - index, count);
  }

  /** The roster's index of its {@code rank}th agent. */
  int agent(int rank) {
    return rank * count + index;
  }

  int rankOf(int agent) {
    return agent / count;
  }

  @Override
  public String toString() {
    return (index + 1) + "/" + count;
  }
}
