package jigsaw.evidence.store;

import jigsaw.core.log.LogKind;

/** Stored evidence that somebody is about to read. */
public sealed interface Wanted {
  int agent();

  /** Whether both are entries of one log. */
  default boolean isOfTheLogOf(Wanted other) {
    return this instanceof Entry own
        && other instanceof Entry theirs
        && own.agent == theirs.agent
        && own.log == theirs.log;
  }

  /** One entry, and then the nearest others from {@code first} through {@code last}. */
  record Entry(int agent, LogKind log, long number, long first, long last) implements Wanted {}

  /** The events with times in {@code [fromMs, toMs)}. */
  record During(int agent, long fromMs, long toMs) implements Wanted {}
}
