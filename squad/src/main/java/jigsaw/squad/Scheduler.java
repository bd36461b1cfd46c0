package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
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

  /** By priority, what one event costs; the shares are 16 : 4 : 1. */
  private static final int[] PRICE = {1, 4, 16};

  private final Loop loop;
  private final List<Deque<Job>> queues =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
  private final long[] spent = new long[PRICE.length];
  private long spentByLatest;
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
    int index = priority.ordinal();
    // Idle time earns no savings with which to shut the others out.
    spent[index] = Math.max(spent[index], spentByLatest);
    queues.get(index).add(job);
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
    int next = leastServed();
    for (int left = SLICE_EVENTS; left > 0 && next >= 0; next = leastServed()) {
      spentByLatest = spent[next];
      int events = Math.max(LEAST_JOB_EVENTS, queues.get(next).removeFirst().run());
      spent[next] += (long) events * PRICE[next];
      left -= events;
    }
    sliceScheduled = false;
    if (next >= 0) {
      scheduleSlice();
    }
  }

  private int leastServed() {
    int least = -1;
    for (int i = 0; i < spent.length; i++) {
      if (!queues.get(i).isEmpty() && (least < 0 || spent[i] < spent[least])) {
        least = i;
      }
    }
    return least;
  }
}
