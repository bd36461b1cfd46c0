package jigsaw.core.verdict;

/** What a verdict says. The order is part of the stored formats. */
public enum Answer {
  UNKNOWN,
  CLEAR,
  VIOLATION
}
