package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.retain.Needs;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** Judges one place's windows as facts arrive and windows begin, and finds each breach once. */
final class Findings {
  private static final int REMEMBERED_RUNS = 64;

  private final Rule rule;
  private final Mission mission;
  private final int place;
  private final PlaceState state;

  /** Windows that facts have changed since they were last judged; some have not begun. */
  private final RangeSet changed = new RangeSet();

  /** Windows found broken, including those whose events are still being gathered. */
  private final RangeSet broken = new RangeSet();

  private final NavigableMap<Long, Gathering> gatherings = new TreeMap<>();

  /** Settled windows that a lost agent's spool could still decide, and whose state is kept. */
  private final RangeSet reserved = new RangeSet();

  /** The latest windows that were settled as not broken. A fact of any age may yet break one. */
  private final RangeSet unbroken = new RangeSet();

  private long keptFrom;

  /** The events prove the rule broken in each of the windows {@code [from, to)}. */
  record Proof(long from, long to, List<EventRange> events) {
    void write(ByteWriter out) {
      out.varint(from).varint(to).list(events, EventRange::write);
    }

    static Proof read(ByteReader in) {
      return new Proof(in.varint(), in.varint(), in.list(EventRange::read));
    }
  }

  Findings(Rule rule, int place, long firstWindow) {
    this.rule = rule;
    this.mission = rule.mission();
    this.place = place;
    this.state = rule.newPlaceState(place);
    this.keptFrom = firstWindow;
  }

  PlaceState state() {
    return state;
  }

  void merge(Fact fact) {
    state.merge(
        fact,
        (fromMs, throughMs) -> {
          if (fromMs <= throughMs) {
            changed.add(Math.max(keptFrom, mission.windowOf(fromMs)), mission.windowOf(throughMs));
            if (fromMs < mission.startOf(keptFrom)) {
              changed.addAll(
                  unbroken.within(
                      mission.windowOf(fromMs), Math.min(keptFrom, mission.windowOf(throughMs))));
            }
            if (!reserved.isEmpty()) {
              changed.addAll(
                  reserved.within(mission.windowOf(fromMs), mission.windowOf(throughMs)));
            }
          }
        });
  }

  void accept(Testimony testimony) {
    Gathering gathering = gatherings.get(testimony.window());
    if (gathering != null) {
      gathering.accept(testimony);
    }
  }

  /** Judges anew the windows from this one on, of which no record has been given. */
  void retractFrom(long window) {
    changed.addAll(broken.within(window, Long.MAX_VALUE));
    broken.remove(window, Long.MAX_VALUE - 1);
  }

  void noteUnbroken(long from, long to) {
    unbroken.add(from, to - 1);
    if (unbroken.rangeCount() > REMEMBERED_RUNS) {
      unbroken.remove(0, unbroken.last(0));
    }
  }

  /** Those windows, once dropped, are never judged again. */
  void abandon(long from, long to) {
    unbroken.remove(from, to - 1);
  }

  /** The live set. */
  RangeSet reserved() {
    return reserved;
  }

  /** The window after the last one that is found broken, or 0. */
  long brokenTo() {
    return broken.isEmpty() ? 0 : broken.max() + 1;
  }

  /** The first window from the given one on that is broken, proved or not. */
  long nextBroken(long window) {
    return broken.nextPresent(window);
  }

  boolean isBroken(long window) {
    return broken.contains(window);
  }

  @Nullable Gathering gathering(long window) {
    return gatherings.get(window);
  }

  Collection<Gathering> gatherings() {
    return gatherings.values();
  }

  /** The first window that is broken but not yet proved, and so can be neither Clear nor shown. */
  long firstUnproved() {
    // A dropped window's events may expire before they are named, which must hold up no later one.
    Long first = gatherings.isEmpty() ? null : gatherings.ceilingKey(keptFrom);
    return first == null ? Long.MAX_VALUE : first;
  }

  /** The new proofs for windows before {@code limit}, in order. */
  List<Proof> judge(long limit) {
    if (gatherings.isEmpty() && changed.nextPresent(0) >= limit) {
      return List.of();
    }
    NavigableMap<Long, List<EventRange>> proved = new TreeMap<>();
    for (long window = changed.nextPresent(0);
        window < limit;
        window = changed.nextPresent(window + 1)) {
      PlaceState.Finding finding = broken.contains(window) ? null : state.judge(window);
      if (finding != null) {
        broken.add(window, window);
        unbroken.remove(window, window);
        switch (finding) {
          case PlaceState.Proved(List<EventRange> events) -> proved.put(window, events);
          case PlaceState.Counted(Inquiry inquiry) ->
              gatherings.put(window, new Gathering(inquiry));
        }
      }
    }
    changed.remove(0, limit - 1);
    gatherings.forEach(
        (window, gathering) -> {
          List<EventRange> events = gathering.proof(rule.limit(place));
          if (events != null) {
            proved.put(window, events);
          }
        });
    proved.keySet().forEach(gatherings::remove);
    return joined(proved);
  }

  void forgetBefore(long window) {
    long from = Math.min(window, firstUnproved());
    if (from > keptFrom) {
      keptFrom = from;
      RangeSet over = RangeSet.of(0, from - 1).minus(reserved);
      for (int i = 0; i < over.rangeCount(); i++) {
        state.forget(mission.startOf(over.first(i)), mission.endOf(over.last(i)));
        broken.remove(over.first(i), over.last(i));
      }
    }
  }

  /** Adds the evidence of every window that may still be judged. */
  void addNeeds(Needs needs) {
    long lookbackMs = rule.spec().withinMs();
    for (int i = 0; i < reserved.rangeCount(); i++) {
      needs.keep(
          mission.startOf(reserved.first(i) - 1) - lookbackMs, mission.endOf(reserved.last(i) + 1));
    }
    gatherings.values().forEach(open -> needs.holdFrom(open.inquiry().fromMs()));
    long keptFromMs = mission.startOf(keptFrom);
    if (keptFromMs < rule.span(place).toMs()) {
      needs.holdFrom(keptFromMs - lookbackMs);
    }
    state.forEachEarlierPiece(
        keptFromMs,
        (events, lasting) -> {
          if (lasting && keptFromMs < rule.span(place).toMs()) {
            needs.holdFrom(events.agent(), events.first());
          } else if (!lasting && !reserved.isEmpty()) {
            needs.keep(events);
          }
        });
  }

  long keptFrom() {
    return keptFrom;
  }

  void write(ByteWriter out) {
    state.write(out.varint(keptFrom));
    changed.write(out);
    broken.write(out);
    reserved.write(out);
    unbroken.write(out);
    out.list(gatherings.values(), Gathering::write);
  }

  void restore(ByteReader in, int version) {
    keptFrom = in.varint();
    state.restore(in);
    changed.addAll(RangeSet.read(in));
    broken.addAll(RangeSet.read(in));
    reserved.addAll(RangeSet.read(in));
    if (version > 1) {
      unbroken.addAll(RangeSet.read(in));
    }
    in.list(Gathering::read)
        .forEach(gathering -> gatherings.put(gathering.inquiry().window(), gathering));
  }

  private static List<Proof> joined(NavigableMap<Long, List<EventRange>> proved) {
    List<Proof> proofs = new ArrayList<>();
    Set<EventRange> events = new HashSet<>();
    long from = proved.isEmpty() ? 0 : proved.firstKey();
    for (Map.Entry<Long, List<EventRange>> entry : proved.entrySet()) {
      events.addAll(entry.getValue());
      long to = entry.getKey() + 1;
      Long next = proved.ceilingKey(to);
      if (next == null || next != to) {
        proofs.add(new Proof(from, to, EventRange.joined(events)));
        events.clear();
        from = next == null ? to : next;
      }
    }
    return proofs;
  }
}
