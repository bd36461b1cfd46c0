package jigsaw.decide.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/** One place's proved runs of windows that are not settled yet, or are reserved. */
public final class Violations {
  /** A joined run with more ranges names each agent's events from its first to its last. */
  private static final int MOST_RANGES = 64;

  private final NavigableMap<Long, ProvedRun> byFirstWindow = new TreeMap<>();

  /** The shortfalls that have their mark, as a Violation or as a Clear. Other rules have none. */
  private final RangeSet contradicted = new RangeSet();

  /** Not a copy. */
  public RangeSet contradicted() {
    return contradicted;
  }

  /** The Violation of windows from that one on, which end by {@link #nextChange}. */
  public Verdict marked(long window, Verdict violation) {
    return contradicted.contains(window) ? violation.asContradicted() : violation;
  }

  /** Joins it to the run before, if the same events prove that. */
  public void extend(ProvedRun proof) {
    ProvedRun before = at(proof.from() - 1);
    long from =
        before != null && before.events().equals(proof.events()) ? before.from() : proof.from();
    put(new ProvedRun(from, proof.to(), proof.events()));
  }

  public void put(ProvedRun proof) {
    byFirstWindow.put(proof.from(), proof);
  }

  /** What a run has before and after the windows {@code [from, to)} stays. */
  public void remove(long from, long to) {
    ProvedRun first = at(from);
    ProvedRun last = at(to);
    byFirstWindow.subMap(from, to).clear();
    if (first != null && first.from() < from) {
      put(new ProvedRun(first.from(), from, first.events()));
    }
    if (last != null) {
      put(new ProvedRun(to, last.to(), last.events()));
    }
  }

  public void remove(ProvedRun proof) {
    byFirstWindow.remove(proof.from());
  }

  public @Nullable ProvedRun at(long window) {
    Map.Entry<Long, ProvedRun> entry = byFirstWindow.floorEntry(window);
    return entry != null && entry.getValue().to() > window ? entry.getValue() : null;
  }

  /** The window after the last run, or 0. */
  public long end() {
    return byFirstWindow.isEmpty() ? 0 : byFirstWindow.lastEntry().getValue().to();
  }

  /**
   * Joins the runs that start in {@code [from, to)} to those before them, back to {@code floor}, so
   * that a breach which lasts for days takes the room of one.
   *
   * @param sealedSeq gives the number through which an agent's log has no gap
   */
  public void join(long floor, long from, long to, IntToLongFunction sealedSeq) {
    for (ProvedRun next : List.copyOf(byFirstWindow.subMap(Math.min(from, to), to).values())) {
      ProvedRun before = at(next.from() - 1);
      if (before != null && next.from() > floor) {
        List<EventRange> events = new ArrayList<>(before.events());
        events.addAll(next.events());
        events = EventRange.joined(events);
        events = events.size() > MOST_RANGES ? bridged(events, sealedSeq) : events;
        int ofOne = Math.min(before.events().size(), next.events().size());
        if (events.size() <= ProvedRun.MOST_JOINED_RANGES + ofOne) {
          remove(next);
          put(new ProvedRun(before.from(), next.to(), events));
        }
      }
    }
  }

  private static List<EventRange> bridged(List<EventRange> ranges, IntToLongFunction sealedSeq) {
    List<EventRange> bridged = new ArrayList<>();
    for (EventRange range : ranges) {
      if (!bridged.isEmpty()
          && bridged.getLast().agent() == range.agent()
          && range.first() <= sealedSeq.applyAsLong(range.agent())) {
        range = new EventRange(range.agent(), bridged.removeLast().first(), range.last());
      }
      bridged.add(range);
    }
    return bridged;
  }

  public boolean anyFrom(long window) {
    return end() > window;
  }

  /** The first window after the given one at which a run starts or ends. */
  public long nextChange(long window) {
    ProvedRun proof = at(window);
    Long next = proof != null ? Long.valueOf(proof.to()) : byFirstWindow.higherKey(window);
    return Math.min(
        next == null ? Long.MAX_VALUE : next,
        contradicted.contains(window)
            ? contradicted.nextAbsent(window)
            : contradicted.nextPresent(window));
  }

  public void write(ByteWriter out) {
    out.list(byFirstWindow.values(), ProvedRun::write);
  }

  public void restore(ByteReader in) {
    in.list(ProvedRun::read).forEach(this::put);
  }
}
