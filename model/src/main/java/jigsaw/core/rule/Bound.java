package jigsaw.core.rule;

/** The last part of a rule: the most that its summary may come to at one place. */
public record Bound(long most) {
  /** Reaching the limit breaks the rule. */
  public static Bound under(long limit) {
    return new Bound(limit - 1);
  }

  /** Passing the limit breaks the rule. */
  public static Bound atMost(long limit) {
    return new Bound(limit);
  }

  /** The least that breaks the rule. */
  public long breaksAt() {
    return most == Long.MAX_VALUE ? most : most + 1;
  }

  public boolean isBrokenBy(long used) {
    return used > most;
  }
}
