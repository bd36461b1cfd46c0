package jigsaw.decide.gaps;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.coverage.SquadView;

/**
 * A span in which, by the event {@code seq}, some of an agent's earlier gaps hold no piece for one
 * place.
 */
public record GapClosure(
    int agent, long seq, long fromMs, long throughMs, DoubtTerms.Closing terms) {
  public static GapClosure of(Doubt doubt) {
    return new GapClosure(
        doubt.agent(), doubt.seq(), doubt.fromMs(), doubt.throughMs(), closing(doubt.terms()));
  }

  /**
   * One that counts when this one does and lifts nothing itself. It has a place look its {@link
   * BlindBundles} up again.
   */
  public GapClosure asNotice() {
    return new GapClosure(
        agent,
        seq,
        fromMs,
        throughMs,
        terms instanceof DoubtTerms.LaterFix later
            ? new DoubtTerms.LaterFix(1, 0, later.fix())
            : new DoubtTerms.Recovered(Concerns.POSITION, terms.stampMs()));
  }

  boolean isNoticeOfRecovery() {
    return terms instanceof DoubtTerms.Recovered(Concerns concerns, _)
        && concerns.equals(Concerns.POSITION);
  }

  /** The later of two, over both their spans. */
  public GapClosure spanning(GapClosure other) {
    GapClosure later = other.seq >= seq ? other : this;
    return new GapClosure(
        agent,
        later.seq,
        Math.min(fromMs, other.fromMs),
        Math.max(throughMs, other.throughMs),
        later.terms);
  }

  public boolean isSealedIn(SquadView view) {
    Coverage entry = view.of(agent);
    return entry.sealedSeq() >= seq && entry.markedEndMs() > terms.stampMs();
  }

  public boolean changes(Gap gap) {
    return gap.agent() == agent
        && gap.times().intersects(fromMs, throughMs)
        && speaksOf(gap)
        && gap.remaining().intersects(fromMs, throughMs);
  }

  private boolean speaksOf(Gap gap) {
    return switch (terms) {
      case DoubtTerms.ShareWhole() ->
          gap.lastSeq() < seq && gap.terms() instanceof DoubtTerms.ShareLost;
      case DoubtTerms.Recovered(Concerns recovered, _) ->
          gap.lastSeq() < seq
              && gap.terms() instanceof DoubtTerms.Hidden(Concerns hidden)
              && !hidden.position()
              && recovered.includes(hidden);
      case DoubtTerms.LaterFix(long firstSeq, long lastSeq, Fix fix) ->
          firstSeq <= gap.firstSeq()
              && gap.lastSeq() <= lastSeq
              && gap.times().max() <= fix.timeMs()
              && gap.cause() != Missing.Cause.EXPIRED
              && !gap.terms().isLasting();
    };
  }

  /** At least the windows that it can change. */
  public RangeSet windows(Rule rule) {
    long lastMs = Math.max(rule.lastCloseMs(throughMs), rule.lastDoubtedMs(throughMs));
    return RangeSet.of(rule.mission().windowOf(fromMs), rule.mission().windowOf(lastMs));
  }

  void write(ByteWriter out) {
    terms.write(out.varint(agent).varint(seq).varint(fromMs).varint(throughMs));
  }

  static GapClosure read(ByteReader in) {
    return new GapClosure(
        in.index(), in.varint(), in.varint(), in.varint(), closing(DoubtTerms.read(in)));
  }

  private static DoubtTerms.Closing closing(DoubtTerms terms) {
    if (terms instanceof DoubtTerms.Closing closing) {
      return closing;
    }
    throw new MalformedException("a lift has the terms of a doubt");
  }
}
