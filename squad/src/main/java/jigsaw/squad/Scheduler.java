package jigsaw.squad;

import jigsaw.host.Loop;

/**
 * Runs a stripe's deferred work in short slices, between which the loop serves its sockets. Busy
 * priorities share the slices in fixed proportions, so none starves.
 */
final class Scheduler {
  /** A short piece of work. */
  interface Job {
    /** Does it, and returns about how many events it handled. */
    int run();
  }

  private static final int SLICE_EVENTS = Parcel.STEP_EVENTS;
  private static final int LEAST_JOB_EVENTS = 8;

  private final Loop loop;

  /** The priorities' shares are 16 : 4 : 1. */
  private final RankedQueue<Job> jobs = new RankedQueue<>(1, 4, 16);

  private boolean sliceScheduled;

  Scheduler(Loop loop) {
    this.loop = loop;
  }

  /** Runs live work at once, and defers the rest. */
  void run(Priority priority, Job job) {
    if (priority == Priority.LIVE) {
      job.run();
    } else {
      defer(priority, job);
    }
  }

  /** Runs the job in a later slice, after those of its priority. The caller bounds their number. */
  void defer(Priority priority, Job job) {
    jobs.add(priority.ordinal(), job);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      // A timer and not a task: a loop may run all its tasks before it next reads a socket.
      loop.schedule(1, this::runSlice);
    }
  }

  private void runSlice() {
    for (int left = SLICE_EVENTS; left > 0 && !jobs.isEmpty(); ) {
      left -= jobs.serve(job -> Math.max(LEAST_JOB_EVENTS, job.run()));
    }
    sliceScheduled = false;
    if (!jobs.isEmpty()) {
      scheduleSlice();
    }
  }
}
