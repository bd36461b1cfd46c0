package jigsaw.decide.gaps;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;

/** One blind of a {@link BlindBundle}, with the sealed closures that speak of it. */
public final class BundledBlind {
  private final Doubt doubt;
  private final List<Doubt> laterFixes = new ArrayList<>(1);
  private final List<Doubt> recoveries = new ArrayList<>(0);
  private RangeSet recovered = Gap.NOTHING_CLOSED;

  /** The version of the mission under which places have last heard of it. */
  private long spreadUnder = -1;

  BundledBlind(Doubt doubt) {
    this.doubt = doubt;
  }

  public Doubt doubt() {
    return doubt;
  }

  public List<Doubt> laterFixes() {
    return laterFixes;
  }

  /** The times for which every one of its concerns has been recovered. */
  public RangeSet recovered() {
    return recovered;
  }

  /**
   * Returns false for a mere repeat. A later version may have more places, wider limits or a
   * revoked key, so its closures must then be repeated too.
   */
  boolean spreadUnder(int changeNumber) {
    boolean isNews = spreadUnder != changeNumber;
    spreadUnder = changeNumber;
    if (isNews) {
      laterFixes.clear();
      recoveries.clear();
      recovered = Gap.NOTHING_CLOSED;
    }
    return isNews;
  }

  void take(Doubt closing) {
    GapClosure closure = GapClosure.of(closing);
    if (closure.throughMs() < doubt.fromMs()
        || closure.fromMs() > doubt.throughMs()
        || laterFixes.contains(closing)
        || unrecovered().stream().noneMatch(closure::changes)) {
      return;
    }
    if (closure.terms() instanceof DoubtTerms.LaterFix) {
      laterFixes.add(closing);
    } else {
      recoveries.add(closing);
      recovered = RangeSet.of(doubt.fromMs(), doubt.throughMs());
      unrecovered().forEach(left -> recovered.removeAll(left.remaining()));
    }
  }

  /** Its gaps at a place that the agent could have been at throughout. */
  private List<Gap> unrecovered() {
    RangeSet times = RangeSet.of(doubt.fromMs(), doubt.throughMs());
    List<Gap> gaps = new ArrayList<>();
    Gap.byConcern(doubt.terms()).forEach(terms -> gaps.add(Gap.of(doubt, terms, 0, times)));
    for (Doubt recovery : recoveries) {
      GapClosure closure = GapClosure.of(recovery);
      gaps.replaceAll(
          one -> closure.changes(one) ? one.without(closure.fromMs(), closure.throughMs()) : one);
    }
    return gaps;
  }

  void write(ByteWriter out) {
    doubt.write(out);
    out.signed(spreadUnder).list(laterFixes, Doubt::write).list(recoveries, Doubt::write);
  }

  static BundledBlind read(ByteReader in) {
    BundledBlind blind = new BundledBlind(Doubt.read(in));
    blind.spreadUnder = in.signed();
    blind.laterFixes.addAll(in.list(Doubt::read));
    in.list(Doubt::read).forEach(blind::take);
    return blind;
  }
}
