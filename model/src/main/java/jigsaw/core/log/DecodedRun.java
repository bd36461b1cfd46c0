package jigsaw.core.log;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The events that a fold takes in one step, decoded into room that is used again for the next.
 *
 * <p>A run is one event of any kind, or several {@linkplain EventView#isRoutine routine} ones that
 * follow each other closely, in time order and in one window. So the first event and the last, with
 * the box around them all, answer most questions about the others.
 */
public final class DecodedRun {
  /** Few enough to stay in the fastest cache. */
  private static final int MOST_EVENTS = 256;

  private final EventReader reader = new EventReader();
  private final LookalikeFilter lookalikes = new LookalikeFilter();
  private @Nullable Lookalike lookalike;
  private @Nullable Event late;
  private @Nullable RecoveredSpan recovered;
  private final ByteWriter encoded = new ByteWriter();
  private final ByteWriter rewritten = new ByteWriter();
  private MutableEvent[] events = {};
  private int[] actions = {};
  private boolean more;
  private int size;
  private int actionCount;

  /** 1 if events of other types are actions too, and otherwise 0. */
  private int othersAct = 1;

  private int south;
  private int north;
  private int west;
  private int east;
  private long longestStepMs;

  private int firstHead;

  /** The canonical bytes from after the first event's position to the run's end. */
  private byte[] rest = {};

  private int restStart;
  private int restEnd;

  /** A run of this numbered event alone. */
  public static DecodedRun of(int agent, Event event) {
    DecodedRun run = new DecodedRun();
    run.open(new EventBatch(agent, List.of(event)));
    run.read(event.seq(), 0, 0);
    return run;
  }

  /** Stands before the first of the bytes that {@link EventBatch#write} gives. */
  public void open(byte[] bytes, int offset, int length) {
    more = reader.open(bytes, offset, length).next();
  }

  public void open(EventBatch batch) {
    encoded.clear();
    batch.write(encoded);
    open(encoded.array(), 0, encoded.size());
  }

  /** Reading their names takes time, which a mission whose rules name none does not spend. */
  public void takeOtherTypesAsActions(boolean named) {
    othersAct = named ? 1 : 0;
  }

  public boolean hasMore() {
    return more;
  }

  /** The number of the event that the next run would begin with. */
  public long nextSeq() {
    return reader.seq();
  }

  public long nextTimeMs() {
    return reader.timeMs();
  }

  /** Passes over the events before that number. */
  public void skipTo(long seq) {
    more &= seq <= reader.lastSeq();
    while (more && reader.seq() < seq) {
      more = reader.next();
    }
  }

  /**
   * Becomes the next run. It takes at least one event, and further ones up to that number, before
   * that time, and at most so long after the one before.
   */
  public void read(long throughSeq, long beforeMs, long mostStepMs) {
    EventReader next = reader;
    size = 0;
    actionCount = 0;
    longestStepMs = 0;
    south = north = next.latE7();
    west = east = next.lonE7();
    lookalike = lookalikes.find(next);
    late = LookalikeFilter.findLate(next);
    recovered = LookalikeFilter.findRecovered(next);
    boolean alone =
        !keepBytesOfFirst()
            || !next.isRoutine()
            || lookalike != null
            || late != null
            || recovered != null;
    long lastSeq = alone ? next.seq() : Math.min(throughSeq, next.seq() + MOST_EVENTS - 1);
    makeRoom((int) (Math.min(lastSeq, next.lastSeq()) - next.seq()) + 1);
    while (true) {
      long timeMs = next.timeMs();
      take(next);
      more = next.next();
      long stepMs = next.timeMs() - timeMs;
      if (!more
          || next.seq() > lastSeq
          || stepMs < 0
          || stepMs > mostStepMs
          || next.timeMs() >= beforeMs
          || !next.isRoutine()
          || !lookalikes.isOrdinary(next)) {
        return;
      }
      longestStepMs = Math.max(longestStepMs, stepMs);
      restEnd = next.position();
    }
  }

  /** Returns whether they could be left in place. */
  private boolean keepBytesOfFirst() {
    EventReader first = reader;
    boolean inPlace = first.isCanonical();
    if (!inPlace) {
      rewritten.clear();
      EventCodec.write(first.toEvent(), EventCodec.ORIGIN, rewritten);
      first = new EventReader().open(first.seq(), 1, rewritten.array(), 0, rewritten.size());
      first.next();
    }
    firstHead = first.head();
    rest = first.bytes();
    restStart = first.valueStart();
    restEnd = first.position();
    return inPlace;
  }

  private void take(EventReader event) {
    int other = othersAct & event.count(EventType.OTHER);
    events[size].set(event, other != 0);
    // No branch could predict the types.
    actions[actionCount] = size;
    actionCount += event.count(EventType.EMIT) + event.count(EventType.COLLECT) + other;
    size++;
    south = Math.min(south, event.latE7());
    north = Math.max(north, event.latE7());
    west = Math.min(west, event.lonE7());
    east = Math.max(east, event.lonE7());
  }

  private void makeRoom(int count) {
    int had = events.length;
    if (count > had) {
      events = Arrays.copyOf(events, Math.max(count, Math.min(2 * had, MOST_EVENTS)));
      for (int i = had; i < events.length; i++) {
        events[i] = new MutableEvent();
      }
      actions = new int[events.length];
    }
  }

  /** Writes the events in {@link EventCodec} form. */
  void write(EventView previous, ByteWriter out) {
    EventCodec.writeStep(first(), previous, out.u8(firstHead));
    out.raw(rest, restStart, restEnd - restStart);
  }

  /** What its one event looks like, if that is not what its type says. */
  public @Nullable Lookalike lookalike() {
    return lookalike;
  }

  /** What its one event holds, if that is a {@link LateRecord}. */
  public @Nullable Event late() {
    return late;
  }

  /** What its one event says, if that is a {@code recovered}. */
  public @Nullable RecoveredSpan recovered() {
    return recovered;
  }

  public int size() {
    return size;
  }

  public MutableEvent get(int index) {
    return events[index];
  }

  public MutableEvent first() {
    return events[0];
  }

  public MutableEvent last() {
    return events[size - 1];
  }

  /** How many of its events are emits or collects, or may be a rule's own actions. */
  public int actionCount() {
    return actionCount;
  }

  public MutableEvent action(int index) {
    return events[actions[index]];
  }

  /** The most time between two of its events. */
  public long longestStepMs() {
    return longestStepMs;
  }

  public int south() {
    return south;
  }

  public int north() {
    return north;
  }

  public int west() {
    return west;
  }

  public int east() {
    return east;
  }
}
