package jigsaw.decide.coverage;

/** Which places a shard decides. For {@code Verdict.LIMITS} the place is an agent. */
public interface Ownership {
  Ownership ALL = (_, _) -> true;

  boolean owns(int rule, int place);
}
