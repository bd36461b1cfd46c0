package jigsaw.core.decide;

/** Which places a shard decides. For {@link Verdict#LIMITS} the place is an agent. */
public interface Ownership {
  Ownership ALL = (_, _) -> true;

  boolean owns(int rule, int place);
}
