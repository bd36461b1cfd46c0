package jigsaw.core.spec;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One agent's stand-downs, oldest first. The times of service between them are its <i>serving
 * periods</i>. A robot may be carried anywhere between two serving periods, so no fix, stay or
 * {@code off} of one says anything about the next.
 *
 * <p>Most questions are about the present, so each search begins at the newest.
 */
public record StandDowns(List<StandDown> all) {
  public static final StandDowns NONE = new StandDowns(List.of());
  public static final StandDowns STORED = new StandDowns(List.of(StandDown.from(0)));

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** The one that holds that time, if any. */
  public @Nullable StandDown at(long timeMs) {
    int begun = begunBy(timeMs);
    return begun > 0 && timeMs < all.get(begun - 1).untilMs() ? all.get(begun - 1) : null;
  }

  public boolean holds(long timeMs) {
    return at(timeMs) != null;
  }

  /** The first that begins after that time, if any. */
  public @Nullable StandDown after(long timeMs) {
    int begun = begunBy(timeMs);
    return begun < all.size() ? all.get(begun) : null;
  }

  /** When the first after that time begins, or {@link Mission#NO_END}. */
  public long nextFromMs(long timeMs) {
    StandDown next = after(timeMs);
    return next == null ? Mission.NO_END : next.fromMs();
  }

  /** The last that is over by that time, if any. */
  public @Nullable StandDown overBy(long timeMs) {
    int over = begunBy(timeMs) - (holds(timeMs) ? 1 : 0);
    return over > 0 ? all.get(over - 1) : null;
  }

  /** The first time from this one on at which the agent serves, or {@link Mission#NO_END}. */
  public long servesFromMs(long timeMs) {
    StandDown present = at(timeMs);
    return present == null ? timeMs : present.untilMs();
  }

  /** How long an event with this stamp can speak for, as an {@code off} does. */
  public long promiseEndMs(long stampMs) {
    return holds(stampMs) ? stampMs : nextFromMs(stampMs);
  }

  /** Whether a stand-down begins or ends between the two times. */
  public boolean separate(long oneMs, long otherMs) {
    return !all.isEmpty() && (begunBy(oneMs) != begunBy(otherMs) || holds(oneMs) != holds(otherMs));
  }

  /** What the agent's reach grows from at that time, given its last fix. Null is anywhere. */
  public @Nullable Fix anchorAt(long timeMs, @Nullable Fix lastFix) {
    if (holds(timeMs)) {
      return null;
    }
    StandDown last = overBy(timeMs);
    return last == null || (lastFix != null && lastFix.timeMs() >= last.untilMs())
        ? lastFix
        : last.base();
  }

  /** Whether one begins or ends at that time or later. */
  public boolean changeFrom(long timeMs) {
    if (all.isEmpty()) {
      return false;
    }
    StandDown last = all.getLast();
    return (last.isResumed() ? last.untilMs() : last.fromMs()) >= timeMs;
  }

  /** The first so many, and then these. */
  public StandDowns continued(int kept, List<StandDown> more) {
    return new StandDowns(Stream.concat(all.stream().limit(kept), more.stream()).toList());
  }

  /** How many of the first ones the two have in common. */
  public int sharedWith(StandDowns other) {
    int shared = 0;
    while (shared < Math.min(all.size(), other.all.size())
        && all.get(shared).equals(other.all.get(shared))) {
      shared++;
    }
    return shared;
  }

  private int begunBy(long timeMs) {
    int begun = all.size();
    while (begun > 0 && all.get(begun - 1).fromMs() > timeMs) {
      begun--;
    }
    return begun;
  }

  /** Leaves out those that the reader knows, so that an order costs no more in an old mission. */
  void write(StandDowns known, ByteWriter out) {
    int shared = sharedWith(known);
    out.varint(shared).list(all.subList(shared, all.size()), StandDown::write);
  }

  static StandDowns read(StandDowns known, ByteReader in) {
    return known.continued(in.index(known.all.size() + 1), in.list(StandDown::read));
  }
}
