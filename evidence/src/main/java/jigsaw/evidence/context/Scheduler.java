package jigsaw.evidence.context;

import java.util.function.BooleanSupplier;
import jigsaw.host.Loop;

/**
 * Runs a stripe's deferred work in short slices, between which the loop serves its sockets. Busy
 * queues share the time in fixed proportions, so none starves.
 */
public final class Scheduler {
  /** A short piece of work. */
  public interface Job {
    /** Does it, and returns about how many events it handled. */
    int run();
  }

  /** The kinds of deferred work. Their shares are 16 : 8 : 4 : 2 : 1. */
  public enum Queue {
    LIVE,
    ANSWERS,
    REPLAY,
    SEALING,
    BULK
  }

  /** The most events that a job handles in their encoded form. */
  public static final int STEP_EVENTS = 4096;

  /** The most that it reads from the store, or decodes. */
  public static final int READ_EVENTS = 1024;

  /** How long an urgent frame may have to wait for other work, if no job takes longer. */
  public static final int SLICE_NANOS = 200_000;

  /** Sending a frame costs about as much as handling this many events. */
  public static final int FRAME_EVENTS = 16;

  /** A job that takes longer than this for each event is charged for its time instead. */
  private static final int EVENT_NANOS = 1000;

  private static final int SLICE_EVENTS = SLICE_NANOS / EVENT_NANOS;
  private static final int LONGEST_SLICE_EVENTS = 50_000;
  private static final int LEAST_JOB_EVENTS = 8;

  private final Loop loop;

  private final RankedQueue<Job> jobs = new RankedQueue<>(1, 2, 4, 8, 16);
  private BooleanSupplier backedUp = () -> false;
  private boolean sliceScheduled;
  private long scheduledNanos;

  public Scheduler(Loop loop) {
    this.loop = loop;
  }

  /** What a job returns for events that it never turns into objects, which cost much less. */
  public static int costOf(int encodedEvents) {
    return encodedEvents / 8;
  }

  /** While this holds, work on backlogs waits. {@link #tick} takes it up again. */
  public void holdBacklogsWhile(BooleanSupplier condition) {
    backedUp = condition;
  }

  public void tick() {
    if (hasWork()) {
      scheduleSlice();
    }
  }

  /** Asking whether backlogs must wait takes a look at every squad, and mostly there are none. */
  private int openQueues() {
    boolean hasBacklog =
        jobs.has(Queue.REPLAY.ordinal())
            || jobs.has(Queue.SEALING.ordinal())
            || jobs.has(Queue.BULK.ordinal());
    return (hasBacklog && !backedUp.getAsBoolean() ? Queue.BULK : Queue.ANSWERS).ordinal() + 1;
  }

  private boolean hasWork() {
    return !jobs.isEmpty() && jobs.hasAmong(openQueues());
  }

  /** Runs live work at once, and defers the rest. */
  public void run(Priority priority, Job job) {
    if (priority == Priority.LIVE) {
      job.run();
    } else {
      defer(priority, job);
    }
  }

  public void defer(Priority priority, Job job) {
    defer(priority.queue, job);
  }

  /** Runs the job in a later slice, after those in its queue. The caller bounds their number. */
  public void defer(Queue queue, Job job) {
    jobs.add(queue.ordinal(), job);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      scheduledNanos = loop.monotonicNanos();
      // A timer and not a task: a loop may run all its tasks before it next reads a socket.
      loop.schedule(1, this::runSlice);
    }
  }

  private int runAndCharge(Job job) {
    long startNanos = loop.monotonicNanos();
    int events = Math.max(LEAST_JOB_EVENTS, job.run());
    return Math.clamp(
        (loop.monotonicNanos() - startNanos) / EVENT_NANOS, events, Integer.MAX_VALUE);
  }

  /** A slice lasts half as long as the loop kept it waiting, or live work could shut it out. */
  private void runSlice() {
    long owedEvents = (loop.monotonicNanos() - scheduledNanos) / 2 / EVENT_NANOS;
    for (int left = Math.clamp(owedEvents, SLICE_EVENTS, LONGEST_SLICE_EVENTS);
        left > 0 && hasWork(); ) {
      left -= jobs.serve(openQueues(), this::runAndCharge);
    }
    sliceScheduled = false;
    tick();
  }
}
