package jigsaw.core.decide;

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

/**
 * A span in which, by the event {@code seq}, some of an agent's earlier spells hold no piece for
 * one place.
 */
record Lift(int agent, long seq, long fromMs, long throughMs, DoubtTerms.Lifting terms) {
  static Lift of(Doubt doubt) {
    return new Lift(
        doubt.agent(), doubt.seq(), doubt.fromMs(), doubt.throughMs(), lifting(doubt.terms()));
  }

  /**
   * One that counts when this one does and lifts nothing itself. It has a place look its {@link
   * BlindBundles} up again.
   */
  Lift asNotice() {
    return new Lift(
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
  Lift spanning(Lift other) {
    Lift later = other.seq >= seq ? other : this;
    return new Lift(
        agent,
        later.seq,
        Math.min(fromMs, other.fromMs),
        Math.max(throughMs, other.throughMs),
        later.terms);
  }

  boolean isSealedIn(SquadView view) {
    Coverage entry = view.of(agent);
    return entry.sealedSeq() >= seq && entry.markedEndMs() > terms.stampMs();
  }

  boolean changes(Spell spell) {
    return spell.agent() == agent
        && spell.times().intersects(fromMs, throughMs)
        && speaksOf(spell)
        && spell.remaining().intersects(fromMs, throughMs);
  }

  private boolean speaksOf(Spell spell) {
    return switch (terms) {
      case DoubtTerms.ShareWhole() ->
          spell.lastSeq() < seq && spell.terms() instanceof DoubtTerms.ShareLost;
      case DoubtTerms.Recovered(Concerns recovered, _) ->
          spell.lastSeq() < seq
              && spell.terms() instanceof DoubtTerms.Hidden(Concerns hidden)
              && !hidden.position()
              && recovered.includes(hidden);
      case DoubtTerms.LaterFix(long firstSeq, long lastSeq, Fix fix) ->
          firstSeq <= spell.firstSeq()
              && spell.lastSeq() <= lastSeq
              && spell.times().max() <= fix.timeMs()
              && spell.cause() != Missing.Cause.EXPIRED
              && !spell.terms().isLasting();
    };
  }

  /** At least the windows that it can change. */
  RangeSet windows(Rule rule) {
    long lastMs = Math.max(rule.lastCloseMs(throughMs), rule.lastDoubtedMs(throughMs));
    return RangeSet.of(rule.mission().windowOf(fromMs), rule.mission().windowOf(lastMs));
  }

  void write(ByteWriter out) {
    terms.write(out.varint(agent).varint(seq).varint(fromMs).varint(throughMs));
  }

  static Lift read(ByteReader in) {
    return new Lift(
        in.index(), in.varint(), in.varint(), in.varint(), lifting(DoubtTerms.read(in)));
  }

  private static DoubtTerms.Lifting lifting(DoubtTerms terms) {
    if (terms instanceof DoubtTerms.Lifting lifting) {
      return lifting;
    }
    throw new MalformedException("a lift has the terms of a doubt");
  }
}
