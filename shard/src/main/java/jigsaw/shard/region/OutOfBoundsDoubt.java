package jigsaw.shard.region;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import jigsaw.core.geo.Box;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;

/** What a doubt with {@link DoubtTerms.Abroad} terms means for the places of one rule. */
record OutOfBoundsDoubt(Rule rule, Doubt notice, DoubtTerms.Abroad terms) {

  /** Those that the piece may count for. */
  IntStream places() {
    return IntStream.concat(
            within(terms.radiusM()),
            terms.site().isEmpty()
                ? IntStream.empty()
                : Arrays.stream(rule.places().named(terms.site())))
        .distinct();
  }

  /** The windows of one of its places that the piece may bear on, with the way to its fix. */
  RangeSet windowsAt(int place) {
    Mission mission = rule.mission();
    long earlierMs =
        1000 * mission.tolerance().clockSeconds()
            + (rule.filter().reads().position() ? mission.tolerance().silenceMs() : 0);
    return rule.windowsOf(place)
        .within(
            Math.max(mission.firstWindow(), mission.windowOf(notice.fromMs() - earlierMs)),
            Math.min(
                mission.lastWindow(),
                mission.windowOf(
                    rule.lastCloseMs(notice.throughMs() + mission.tolerance().clockMs()))));
  }

  /** Has the place look for Clears that the piece makes too close to call. No agent is needed. */
  Optional<Doubt> closeCallAt(int place) {
    return rule.mission().tolerance().isNone()
        ? Optional.empty()
        : Optional.of(
            Doubt.ofLatePiece(rule.index(), place, 0, 1, notice.fromMs(), notice.throughMs()));
  }

  /** What names the agent, which has that number here, if the piece contradicts a Clear. */
  Optional<Breach> originAt(int place, int agent) {
    Breach.Pieces pieces =
        new Breach.Pieces(rule.index(), place, notice.fromMs(), notice.seq(), terms.lastSeq());
    return Optional.ofNullable(terms.origin()).map(origin -> origin.ofAgent(agent).with(pieces));
  }

  private IntStream within(double radiusM) {
    Fix at = notice.anchor();
    return at == null
        ? IntStream.empty()
        : Arrays.stream(
                rule.places().touching(Box.around(at.latE7(), at.lonE7(), radiusM), Long.MIN_VALUE))
            .filter(
                place -> rule.places().shape(place).distanceM(at.latE7(), at.lonE7()) <= radiusM);
  }
}
