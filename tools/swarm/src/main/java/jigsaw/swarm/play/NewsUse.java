package jigsaw.swarm.play;

/**
 * What a swarm's agents do with the cluster's news. A trace is a finished log, so by default they
 * ask for none. journal/warnings.md has what the others cost and gain.
 */
enum NewsUse {
  NONE,
  /** They follow it as the agent of a robot does that never asks. */
  FOLLOW,
  /** They follow it as if they recorded first, but play the trace as it is, so it can be judged. */
  PROMPT,
  /** They also leave out each action that would break a rule, and record only its position. */
  UNLESS_BREACH;

  /** A worker's system property, whose value is a constant's name. */
  static final String PROPERTY = "jigsaw.swarm.news";

  static NewsUse ofThisProcess() {
    return valueOf(System.getProperty(PROPERTY, NONE.name()));
  }
}
