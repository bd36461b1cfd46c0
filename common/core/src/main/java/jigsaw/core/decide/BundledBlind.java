package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;

/** One blind of a {@link BlindBundle}, with the sealed lifts that speak of it. */
final class BundledBlind {
  private final Doubt doubt;
  private final List<Doubt> laterFixes = new ArrayList<>(1);
  private final List<Doubt> recoveries = new ArrayList<>(0);
  private RangeSet recovered = Spell.NOTHING_LIFTED;

  /** The version of the mission under which places have last heard of it. */
  private long spreadUnder = -1;

  BundledBlind(Doubt doubt) {
    this.doubt = doubt;
  }

  Doubt doubt() {
    return doubt;
  }

  List<Doubt> laterFixes() {
    return laterFixes;
  }

  /** The times for which every one of its concerns has been recovered. */
  RangeSet recovered() {
    return recovered;
  }

  /**
   * Returns false for a mere repeat. A later version may have more places, wider limits or a
   * revoked key, so its lifts must then be repeated too.
   */
  boolean spreadUnder(int changeNumber) {
    boolean isNews = spreadUnder != changeNumber;
    spreadUnder = changeNumber;
    if (isNews) {
      laterFixes.clear();
      recoveries.clear();
      recovered = Spell.NOTHING_LIFTED;
    }
    return isNews;
  }

  void take(Doubt lifting) {
    Lift lift = Lift.of(lifting);
    if (lift.throughMs() < doubt.fromMs()
        || lift.fromMs() > doubt.throughMs()
        || laterFixes.contains(lifting)
        || unrecovered().stream().noneMatch(lift::changes)) {
      return;
    }
    if (lift.terms() instanceof DoubtTerms.LaterFix) {
      laterFixes.add(lifting);
    } else {
      recoveries.add(lifting);
      recovered = RangeSet.of(doubt.fromMs(), doubt.throughMs());
      unrecovered().forEach(left -> recovered.removeAll(left.remaining()));
    }
  }

  /** Its spells at a place that the agent could have been at throughout. */
  private List<Spell> unrecovered() {
    RangeSet times = RangeSet.of(doubt.fromMs(), doubt.throughMs());
    List<Spell> spells = new ArrayList<>();
    Doubts.byConcern(doubt.terms()).forEach(terms -> spells.add(Spell.of(doubt, terms, 0, times)));
    for (Doubt recovery : recoveries) {
      Lift lift = Lift.of(recovery);
      spells.replaceAll(
          one -> lift.changes(one) ? one.without(lift.fromMs(), lift.throughMs()) : one);
    }
    return spells;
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
