package jigsaw.core.decide;

import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.Missing;

/**
 * What a {@link Doubt} means for one place: when its agent may have made pieces there. Its sets are
 * never changed.
 *
 * @param terms if they are {@link DoubtTerms.Hidden}, they have one concern
 * @param firstSeq with {@code lastSeq}, the events that began it
 * @param sinceMs when the doubt began, wherever the agent was then
 * @param firstWindow earlier windows would never have awaited the agent
 * @param times the milliseconds in which the agent could have been here, by the fix before
 * @param lifted those that later events have ruled out
 */
record Spell(
    int agent,
    Missing.Cause cause,
    DoubtTerms terms,
    long firstSeq,
    long lastSeq,
    long sinceMs,
    long firstWindow,
    RangeSet times,
    RangeSet lifted) {
  private static final int MOST_RANGES = 8;

  /** Nothing changes it, so all spells share it. */
  static final RangeSet NOTHING_LIFTED = new RangeSet();

  /** Whether the other, which is of the same agent, can be {@linkplain #joined joined} with it. */
  boolean isOfOneSortWith(Spell other) {
    return cause == other.cause && terms.identity().equals(other.terms.identity());
  }

  boolean isOfOneDoubtWith(Spell other) {
    return firstSeq == other.firstSeq && lastSeq == other.lastSeq && sinceMs == other.sinceMs;
  }

  /** Whether the other tells of the same doubt, as another report had it. */
  boolean repeats(Spell other) {
    return isOfOneDoubtWith(other)
        && isOfOneSortWith(other)
        && (firstSeq == lastSeq || terms.equals(other.terms));
  }

  /**
   * Whether the log holds its pieces, so that they can be weighed against the room that is left.
   */
  boolean isWeighed() {
    return terms instanceof DoubtTerms.Unplaced;
  }

  boolean isBlind() {
    return terms instanceof DoubtTerms.Hidden;
  }

  /** Whether joining a later one blocks no window between theirs. Neither is wholly lifted. */
  boolean runsInto(Spell later, Rule rule) {
    long first = Math.max(later.firstWindow, rule.mission().windowOf(later.remaining().first(0)));
    return first <= lastWindowOf(remaining().max(), rule) + 1
        || remaining().rangeCount() + later.remaining().rangeCount() <= MOST_RANGES;
  }

  RangeSet remaining() {
    return lifted.isEmpty() ? times : times.minus(lifted);
  }

  /** With one that it {@linkplain #repeats repeats}. */
  Spell merged(Spell other) {
    return new Spell(
        agent,
        cause,
        other.terms.amount() > terms.amount() ? other.terms : terms,
        firstSeq,
        lastSeq,
        sinceMs,
        Math.min(firstWindow, other.firstWindow),
        union(times, other.times),
        union(lifted, other.lifted));
  }

  /** One spell that leaves at least as much in doubt as this and another of its sort. */
  Spell joined(Spell other) {
    RangeSet both = union(remaining(), other.remaining());
    if (both.rangeCount() > MOST_RANGES) {
      both.add(both.first(0), both.last(both.rangeCount() - MOST_RANGES));
    }
    DoubtTerms sum =
        terms instanceof DoubtTerms.Unplaced(int kind, long amount)
            ? new DoubtTerms.Unplaced(kind, Amounts.plus(amount, other.terms.amount()))
            : terms;
    return new Spell(
        agent,
        cause,
        sum,
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq),
        Math.min(sinceMs, other.sinceMs),
        Math.min(firstWindow, other.firstWindow),
        both,
        NOTHING_LIFTED);
  }

  /** The same, with any equal parts that are known already. It then takes a third of the room. */
  Spell sharing(Map<DoubtTerms, DoubtTerms> knownTerms, Map<RangeSet, RangeSet> knownTimes) {
    return new Spell(
        agent,
        cause,
        knownTerms.computeIfAbsent(terms, same -> same),
        firstSeq,
        lastSeq,
        sinceMs,
        firstWindow,
        knownTimes.computeIfAbsent(times, same -> same),
        lifted);
  }

  Spell without(long fromMs, long throughMs) {
    RangeSet more = union(lifted, times.within(fromMs, throughMs));
    return new Spell(agent, cause, terms, firstSeq, lastSeq, sinceMs, firstWindow, times, more);
  }

  /** The windows on which its pieces would bear, if they lay in these milliseconds. */
  RangeSet windowsOf(RangeSet instants, Rule rule) {
    RangeSet windows = new RangeSet();
    for (int i = 0; i < instants.rangeCount(); i++) {
      windows.add(
          Math.max(firstWindow, rule.mission().windowOf(instants.first(i))),
          terms instanceof DoubtTerms.ShareLost
              ? rule.mission().windowOf(instants.last(i))
              : lastWindowOf(instants.last(i), rule));
    }
    return windows;
  }

  /** The window after the last on which it ever bore. */
  long end(Rule rule) {
    return lastWindowOf(times.max(), rule) + 1;
  }

  private long lastWindowOf(long pieceMs, Rule rule) {
    if (cause == Missing.Cause.REVOKED_KEY) {
      // Its times are whole windows. Those after the theft wait for a good key instead.
      return rule.mission().windowOf(pieceMs);
    }
    return rule.mission()
        .windowOf(isWeighed() ? rule.lastCloseMs(pieceMs) : rule.lastDoubtedMs(pieceMs));
  }

  private static RangeSet union(RangeSet one, RangeSet other) {
    if (other.isEmpty()) {
      return one;
    }
    RangeSet both = one.copy();
    both.addAll(other);
    return both;
  }

  void write(ByteWriter out) {
    terms.write(out.varint(agent).choice(cause));
    times.write(out.varint(firstSeq).varint(lastSeq).varint(sinceMs).varint(firstWindow));
    lifted.write(out);
  }

  static Spell read(ByteReader in) {
    return new Spell(
        in.index(),
        in.choice(Missing.Cause.values()),
        DoubtTerms.read(in),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        RangeSet.read(in),
        union(NOTHING_LIFTED, RangeSet.read(in)));
  }
}
