package jigsaw.evidence.context;

/** The kinds of work that share a stripe, most pressing first. Each has its own peer topic. */
public enum Priority {
  LIVE(Scheduler.Queue.LIVE),
  REPLAY(Scheduler.Queue.REPLAY),
  BULK(Scheduler.Queue.BULK);

  public final Scheduler.Queue queue;

  Priority(Scheduler.Queue queue) {
    this.queue = queue;
  }
}
