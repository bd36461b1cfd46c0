package jigsaw.swarm.generate;

import jigsaw.files.TraceLine;

/** One agent's events, in order and without end. */
interface EventLog {
  /** The time of the next event. */
  long nextMs();

  TraceLine.Recorded next();
}
