package jigsaw.core.decide;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * What releases up to 0.2.0, which had no archive, kept of one place's past. It showed in their
 * records, so it is kept in the same way while one of their logs is replayed.
 */
final class LegacyPast {
  private static final int REMEMBERED_RUNS = 64;
  private static final int REMEMBERED_SPANS = 16;

  private final Rule rule;
  private final Mission mission;
  private final int squadCount;
  private final BreachFinder findings;
  private final LostSpans lost;

  private final RangeSet unbroken;
  private @Nullable Reevaluation reevaluation;

  LegacyPast(Rule rule, int squadCount, BreachFinder findings, LostSpans lost) {
    this.rule = rule;
    this.mission = rule.mission();
    this.squadCount = squadCount;
    this.findings = findings;
    this.lost = lost;
    this.unbroken = findings.unbroken();
  }

  void noteUnbroken(long from, long to) {
    unbroken.add(from, to - 1);
    if (unbroken.rangeCount() > REMEMBERED_RUNS) {
      unbroken.remove(0, unbroken.last(0));
    }
  }

  void abandon(long from, long to) {
    unbroken.remove(from, to - 1);
  }

  void retry(Doubt piece, long settledThroughMs) {
    long fromMs =
        Math.max(
            mission.startsMs(),
            mission.startOf(mission.windowOf(piece.fromMs())) - rule.spec().withinMs());
    long lastMs =
        Math.min(
            rule.lastAffectedMs(piece.throughMs()), Math.max(settledThroughMs, piece.fromMs()));
    if (rule.rememberedMs() == 0
        || fromMs < mission.startOf(findings.keptFrom()) - rule.rememberedMs()) {
      openReevaluation().add(fromMs, mission.endOf(mission.windowOf(lastMs)));
    }
  }

  void accept(EventResponse rescanned, long settledTo) {
    if (reevaluation != null) {
      reevaluation.accept(rescanned, settledTo);
    }
  }

  /** {@code window} is where the markers are, and {@code bound} what this place has settled. */
  void forgetBefore(long window, long bound, boolean asVersionOne) {
    if (!asVersionOne && reevaluation != null && !reevaluation.isOverBy(window)) {
      return;
    }
    reevaluation = null;
    findings.forgetBefore(Math.min(window, bound));
    lost.forgetBefore(
        findings.keptFrom(),
        findings.reserved(),
        asVersionOne ? 0 : REMEMBERED_SPANS,
        this::abandon);
  }

  private Reevaluation openReevaluation() {
    if (reevaluation == null) {
      reevaluation = new Reevaluation(squadCount);
    }
    return reevaluation;
  }

  void writeReevaluation(ByteWriter out) {
    out.bool(reevaluation != null);
    if (reevaluation != null) {
      reevaluation.write(out);
    }
  }

  void restoreReevaluation(ByteReader in) {
    if (in.bool()) {
      openReevaluation().restore(in);
    }
  }
}
