package jigsaw.core.rule;

/** Arithmetic on non-negative amounts that stops at the largest long, which breaks any budget. */
public final class Amounts {
  private Amounts() {}

  public static long plus(long a, long b) {
    long sum = a + b;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }

  public static long times(long amount, long count) {
    return count != 0 && amount > Long.MAX_VALUE / count ? Long.MAX_VALUE : amount * count;
  }
}
