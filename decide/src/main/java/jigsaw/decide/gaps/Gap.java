package jigsaw.decide.gaps;

import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Doubt} means for one place: when its agent may have made pieces there. Its sets are
 * never changed.
 *
 * @param terms if they are {@link DoubtTerms.Hidden}, they have one concern, or all those of a
 *     bundle
 * @param firstSeq with {@code lastSeq}, the events that began it
 * @param sinceMs when the doubt began, wherever the agent was then
 * @param firstWindow earlier windows would never have awaited the agent
 * @param times the milliseconds in which the agent could have been here, by the fix before
 * @param closed those that later events have ruled out
 * @param bundle the id of the {@link BlindBundle} for which it stands, if any
 */
public record Gap(
    int agent,
    Missing.Cause cause,
    DoubtTerms terms,
    long firstSeq,
    long lastSeq,
    long sinceMs,
    long firstWindow,
    RangeSet times,
    RangeSet closed,
    long bundle) {
  private static final int MOST_RANGES = 8;

  /** Nothing changes it, so all gaps share it. */
  public static final RangeSet NOTHING_CLOSED = new RangeSet();

  /** Stored before the terms, none of which begin so, if it stands for a bundle. */
  private static final int OF_BUNDLE = 0x5F;

  public static Gap of(Doubt doubt, DoubtTerms terms, long firstWindow, RangeSet times) {
    return new Gap(
        doubt.agent(),
        doubt.cause(),
        terms,
        doubt.seq(),
        doubt.seq(),
        doubt.fromMs(),
        firstWindow,
        times,
        NOTHING_CLOSED,
        BlindBundle.NONE);
  }

  /** The same at other times, with nothing closed. */
  public Gap during(RangeSet others) {
    return new Gap(
        agent,
        cause,
        terms,
        firstSeq,
        lastSeq,
        sinceMs,
        firstWindow,
        others,
        NOTHING_CLOSED,
        BlindBundle.NONE);
  }

  /** The same as the bundle's gap. The rest of that one's span counts as closed. */
  public Gap standingFor(BlindBundle all) {
    return new Gap(
        agent,
        cause,
        terms,
        firstSeq,
        lastSeq,
        sinceMs,
        firstWindow,
        all.span(),
        all.span().minus(remaining()),
        all.ids().getLast());
  }

  /** What is left of a bundle's gap, given what its blinds now leave in doubt, if anything. */
  public Gap narrowedTo(@Nullable Gap left) {
    Gap named = left == null ? this : left;
    RangeSet more = left == null ? times : union(closed, times.minus(left.times));
    return new Gap(
        agent,
        cause,
        terms,
        named.firstSeq,
        named.lastSeq,
        named.sinceMs,
        Math.max(firstWindow, named.firstWindow),
        times,
        more,
        bundle);
  }

  /** Whether the other, which is of the same agent, can be {@linkplain #joined joined} with it. */
  boolean isOfOneSortWith(Gap other) {
    return cause == other.cause && terms.identity().equals(other.terms.identity());
  }

  public boolean isOfOneDoubtWith(Gap other) {
    return firstSeq == other.firstSeq && lastSeq == other.lastSeq && sinceMs == other.sinceMs;
  }

  /** Whether the other tells of the same doubt, as another report had it. */
  boolean repeats(Gap other) {
    return isOfOneDoubtWith(other)
        && bundle == other.bundle
        && isOfOneSortWith(other)
        && (firstSeq == lastSeq || terms.equals(other.terms));
  }

  /**
   * Whether only the place of its pieces is unknown, so that they can be weighed against the room
   * that is left. For a rule that takes only presence, that is true of a blind too. Without a
   * tolerance nothing is weighed.
   */
  public boolean isWeighed(Rule rule) {
    return terms instanceof DoubtTerms.Unplaced
        || (isBlind() && rule.filter().reads().position() && !rule.mission().tolerance().isNone());
  }

  /** What the pieces of a gap that {@linkplain #isWeighed is weighed} would add to the place. */
  public DoubtTerms.Unplaced weight() {
    return terms instanceof DoubtTerms.Unplaced weight ? weight : DoubtTerms.Unplaced.PLAIN;
  }

  public boolean isBlind() {
    return terms instanceof DoubtTerms.Hidden;
  }

  public RangeSet remaining() {
    return closed.isEmpty() ? times : times.minus(closed);
  }

  /** With one that it {@linkplain #repeats repeats}. */
  Gap merged(Gap other) {
    return new Gap(
        agent,
        cause,
        other.terms.amount() > terms.amount() ? other.terms : terms,
        firstSeq,
        lastSeq,
        sinceMs,
        Math.min(firstWindow, other.firstWindow),
        union(times, other.times),
        union(closed, other.closed),
        bundle);
  }

  /** One gap that leaves at least as much in doubt as this and another of its sort. */
  public Gap joined(Gap other) {
    RangeSet both = union(remaining(), other.remaining());
    if (both.rangeCount() > MOST_RANGES) {
      both.add(both.first(0), both.last(both.rangeCount() - MOST_RANGES));
    }
    DoubtTerms sum =
        terms instanceof DoubtTerms.Unplaced(int kind, long amount)
            ? new DoubtTerms.Unplaced(kind, Amounts.plus(amount, other.terms.amount()))
            : terms;
    return new Gap(
        agent,
        cause,
        sum,
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq),
        Math.min(sinceMs, other.sinceMs),
        Math.min(firstWindow, other.firstWindow),
        both,
        NOTHING_CLOSED,
        BlindBundle.NONE);
  }

  /** The same, with any equal parts that are known already. It then takes a third of the room. */
  Gap sharing(Map<DoubtTerms, DoubtTerms> knownTerms, Map<RangeSet, RangeSet> knownTimes) {
    return new Gap(
        agent,
        cause,
        knownTerms.computeIfAbsent(terms, same -> same),
        firstSeq,
        lastSeq,
        sinceMs,
        firstWindow,
        knownTimes.computeIfAbsent(times, same -> same),
        closed,
        bundle);
  }

  Gap without(long fromMs, long throughMs) {
    RangeSet more = union(closed, times.within(fromMs, throughMs));
    return new Gap(
        agent, cause, terms, firstSeq, lastSeq, sinceMs, firstWindow, times, more, bundle);
  }

  /** The windows on which its pieces would bear, if they lay in these milliseconds. */
  public RangeSet windowsOf(RangeSet instants, Rule rule) {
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
  public long end(Rule rule) {
    return lastWindowOf(times.max(), rule) + 1;
  }

  private long lastWindowOf(long pieceMs, Rule rule) {
    if (cause == Missing.Cause.REVOKED_KEY) {
      // Its times are whole windows. Those after the theft wait for a good key instead.
      return rule.mission().windowOf(pieceMs);
    }
    return rule.mission()
        .windowOf(isWeighed(rule) ? rule.lastCloseMs(pieceMs) : rule.lastDoubtedMs(pieceMs));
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
    out.varint(agent).choice(cause);
    if (bundle != BlindBundle.NONE) {
      out.u8(OF_BUNDLE).int64(bundle);
    }
    terms.write(out);
    times.write(out.varint(firstSeq).varint(lastSeq).varint(sinceMs).varint(firstWindow));
    closed.write(out);
  }

  static Gap read(ByteReader in) {
    int agent = in.index();
    Missing.Cause cause = in.choice(Missing.Cause.values());
    long bundle = in.skipIfNext(OF_BUNDLE) ? in.int64() : BlindBundle.NONE;
    return new Gap(
        agent,
        cause,
        DoubtTerms.read(in),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        RangeSet.read(in),
        union(NOTHING_CLOSED, RangeSet.read(in)),
        bundle);
  }

  /** Each concern of a blind can be recovered by itself. */
  public static List<DoubtTerms> byConcern(DoubtTerms terms) {
    return terms instanceof DoubtTerms.Hidden(Concerns concerns) && concerns.label().contains(" ")
        ? concerns.words().stream()
            .<DoubtTerms>map(word -> new DoubtTerms.Hidden(new Concerns(word)))
            .toList()
        : List.of(terms);
  }
}
