package jigsaw.core.verdict;

/** How much of a verdict's evidence is in. The order is part of the stored formats. */
public enum Evidence {
  INCOMPLETE,
  COMPLETE,
  LOST
}
