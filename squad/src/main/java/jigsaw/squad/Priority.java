package jigsaw.squad;

/** The kinds of work that share a stripe, most pressing first. Each has its own peer topic. */
enum Priority {
  LIVE,
  REPLAY,
  BULK
}
