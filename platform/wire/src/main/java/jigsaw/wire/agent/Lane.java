package jigsaw.wire.agent;

/** The two kinds of traffic that share a link, each with its own credit. */
public enum Lane {
  LIVE,
  REPLAY
}
