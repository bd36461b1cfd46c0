package jigsaw.store;

import jigsaw.core.log.LogKind;

/** Consecutive entries of one log. Where two blocks overlap, the newer one counts. */
sealed interface Block permits OpenBlock, StoredBlock {
  LogKind log();

  long first();

  long last();

  /** The earliest event time; 0 for markers. */
  long minTimeMs();

  /** The latest event time; 0 for markers. */
  long maxTimeMs();
}
