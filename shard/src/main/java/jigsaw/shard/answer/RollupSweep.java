package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import jigsaw.api.feed.RecordCodec;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.report.Coverage;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Rolls up the verdicts of one set of places. It counts them, and calls a window Clear only when
 * every place has said so.
 */
public final class RollupSweep {
  private enum Count {
    EXPECTED,
    CLEAR,
    SETTLED,
    VIOLATION,
    OPEN,
    LOST,
    AT_RISK,
    CONTRADICTED,
    BACKDATED,
    UNKNOWN_BEFORE_HELD,
    FORMER,
    FORMER_REVOKED,
    TAKEN_OVER,
    UNAVAILABLE
  }

  private static final int COUNTS = Count.values().length;

  private record Outcome(
      Answer answer,
      Evidence evidence,
      boolean atRisk,
      boolean contradicted,
      boolean unavailable) {}

  private static final class Run {
    final Outcome outcome;

    /** Whether an earlier epoch may have shown a verdict, or its evidence, that is open now. */
    boolean takenOver;

    final List<EventRange> events = new ArrayList<>();
    final Set<Missing> missing =
        new TreeSet<>(
            Comparator.comparingInt(Missing::agent)
                .thenComparingLong(Missing::first)
                .thenComparing(Missing::cause));
    long toMs;
    @Nullable Awaited awaits;

    Run(Outcome outcome) {
      this.outcome = outcome;
    }
  }

  private final NavigableMap<Long, int[]> changes = new TreeMap<>();
  private final List<Verdict> withDetail = new ArrayList<>();
  private final List<Verdict> revokedSeals = new ArrayList<>();
  private long firstMs = Long.MAX_VALUE;
  private long lastMs;
  private final RangeAllowance allowance;

  public RollupSweep(RangeAllowance allowance) {
    this.allowance = allowance;
  }

  /** Adds a place that has a verdict for every window of the span. */
  void expectPlace(Verdict.Subject span) {
    if (span.fromMs() < span.toMs()) {
      mark(span, Count.EXPECTED);
    }
  }

  /**
   * Goes with an unsealed agent's Unknown, if its squad or region may have been shown as Clear
   * before a change put it there. That Clear then stays, and is marked.
   */
  public static Verdict backdated(Verdict.Subject about, Coverage agent) {
    return Verdict.questionedClear(about, List.of(agent.missingAs(Missing.Cause.FOLDING)));
  }

  /**
   * Says that the agent is sealed in windows for which a change took it out of service, or out of
   * its squad or region. It may have been all that their Clear rested on.
   *
   * @param trustedToMs from then on, only a revoked key has sealed it
   */
  public static List<Verdict> formerMember(
      Verdict.Subject about, long trustedToMs, Coverage agent) {
    Selector.Place place = new Selector.Place(about.rule(), about.place());
    Missing former =
        new Missing(about.place(), 1, Missing.OPEN, about.fromMs(), Missing.Cause.DECLARED_LOST);
    return List.of(
        Verdict.questionedClear(
            place.over(about.fromMs(), Math.min(about.toMs(), trustedToMs)), List.of(former)),
        Verdict.questionedClear(
            place.over(Math.max(about.fromMs(), trustedToMs), about.toMs()),
            List.of(former, agent.missingAs(Missing.Cause.REVOKED_KEY))));
  }

  static boolean isOfFormerMember(Verdict verdict) {
    return verdict.rule() == Verdict.LIMITS
        && verdict.answer() == Answer.CLEAR
        && verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.DECLARED_LOST);
  }

  /**
   * A roll-up that has no member left stays Clear where a former one is sealed, and marked where a
   * revoked key has sealed that.
   */
  void addFormerMember(Verdict.Subject about, List<Missing> gaps) {
    count(about, Count.FORMER, true);
    for (Missing gap : gaps) {
      if (gap.cause() == Missing.Cause.REVOKED_KEY) {
        count(about, Count.FORMER_REVOKED, true);
        revokedSeals.add(Verdict.questionedClear(about, List.of(gap)));
      }
    }
  }

  private static boolean isBackdated(Verdict verdict) {
    return verdict.rule() == Verdict.LIMITS
        && verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.FOLDING);
  }

  public void add(Verdict verdict) {
    Verdict.Subject about = verdict.subject();
    if (isBackdated(verdict)) {
      count(about, Count.BACKDATED, true);
      return;
    }
    // An agent's Clear that a revoked key sealed stays one, and its lost evidence marks it.
    count(
        about,
        Count.CLEAR,
        verdict.rule() == Verdict.LIMITS
            ? verdict.answer() == Answer.CLEAR && !verdict.contradicted()
            : verdict.isAllClear());
    boolean open = verdict.shownEvidence() == Evidence.INCOMPLETE;
    count(about, Count.SETTLED, !open && verdict.broke() == null);
    count(about, Count.VIOLATION, verdict.answer() == Answer.VIOLATION);
    count(about, Count.OPEN, open);
    count(about, Count.LOST, verdict.shownEvidence() == Evidence.LOST);
    count(about, Count.AT_RISK, verdict.atRisk());
    count(about, Count.TAKEN_OVER, verdict.isUnavailable() || verdict.isEvidenceUnavailable());
    // Some breaches are shown only for what they contradict, after their agent has been Clear.
    count(about, Count.CONTRADICTED, verdict.contradicted() || !verdict.contradicts().isEmpty());
    if (!verdict.events().isEmpty() || !verdict.missing().isEmpty() || verdict.awaits() != null) {
      allowance.spendOnInput(verdict.events().size());
      withDetail.add(verdict);
    }
  }

  /** A Violation at a foreign place. Its owner's roll-up says how complete the evidence is. */
  void addProof(Verdict proof) {
    count(proof.subject(), Count.VIOLATION, true);
    count(proof.subject(), Count.CONTRADICTED, proof.contradicted());
    allowance.spendOnInput(proof.events().size());
    withDetail.add(RecordCodec.withMissing(proof, List.of()));
  }

  /**
   * Goes with a place's Unknown in windows that were rolled up without it. If every other place is
   * Clear, then so was the roll-up, which is therefore marked.
   */
  void addUnknownBeforeHeld(Verdict.Subject about) {
    count(about, Count.UNKNOWN_BEFORE_HELD, true);
  }

  void addUnavailable(Verdict.Subject about) {
    count(about, Count.UNAVAILABLE, true);
  }

  List<Rollup> finish(Rollup.Level level, String name) {
    NavigableMap<Long, Run> runs = sweep(level);
    for (Verdict verdict : withDetail) {
      long fromMs = Objects.requireNonNull(runs.floorKey(verdict.fromMs()));
      for (Run run : runs.subMap(fromMs, verdict.toMs()).values()) {
        allowance.spendOnReferences(verdict.events().size());
        run.events.addAll(verdict.events());
        if (run.toMs <= verdict.toMs()) {
          run.missing.addAll(Runs.missingBefore(verdict, run.toMs));
          run.awaits =
              run.awaits == null && verdict.awaits() != Awaited.TAKE_OVER
                  ? verdict.awaits()
                  : run.awaits;
        }
      }
    }
    for (Verdict seal : revokedSeals) {
      long fromMs = Objects.requireNonNull(runs.floorKey(seal.fromMs()));
      for (Run run : runs.subMap(fromMs, seal.toMs()).values()) {
        if (run.outcome.answer == Answer.CLEAR && run.outcome.evidence == Evidence.LOST) {
          run.missing.addAll(seal.missing());
        }
      }
    }
    List<Rollup> rollups = new ArrayList<>();
    runs.forEach(
        (fromMs, run) ->
            rollups.add(
                new Rollup(
                    level,
                    name,
                    fromMs,
                    run.toMs,
                    run.outcome.answer,
                    run.outcome.evidence,
                    EventRange.joined(run.events),
                    List.copyOf(run.missing),
                    run.outcome.atRisk,
                    run.outcome.contradicted,
                    run.outcome.unavailable,
                    run.takenOver
                        ? Awaited.TAKE_OVER
                        : run.outcome.answer == Answer.UNKNOWN && run.missing.isEmpty()
                            ? run.awaits
                            : null)));
    rollups.forEach(rollup -> allowance.spendOnOutput(rollup.events().size()));
    return rollups;
  }

  private NavigableMap<Long, Run> sweep(Rollup.Level level) {
    NavigableMap<Long, Run> runs = new TreeMap<>();
    int[] counts = new int[COUNTS];
    Run run = null;
    for (Map.Entry<Long, int[]> change : changes.entrySet()) {
      Arrays.setAll(counts, i -> counts[i] + change.getValue()[i]);
      Long toMs = changes.higherKey(change.getKey());
      // With no place in force there is nothing to say, as between the limits rule's Violations.
      if (toMs == null
          || change.getKey() < firstMs
          || toMs > lastMs
          || Arrays.stream(counts).sum() == 0) {
        run = null;
        continue;
      }
      Outcome outcome = outcomeOf(counts, level);
      boolean takenOver =
          (outcome.answer == Answer.UNKNOWN
                  || (outcome.answer == Answer.VIOLATION
                      && FormatChange.UNAVAILABLE_EVIDENCE.isInUse()))
              && !outcome.unavailable
              && counts[Count.TAKEN_OVER.ordinal()] > 0;
      if (run == null || !run.outcome.equals(outcome) || run.takenOver != takenOver) {
        run = new Run(outcome);
        run.takenOver = takenOver;
        runs.put(change.getKey(), run);
      }
      run.toMs = toMs;
    }
    return runs;
  }

  private Outcome outcomeOf(int[] counts, Rollup.Level level) {
    int places = counts[Count.EXPECTED.ordinal()];
    Predicate<Count> any = count -> counts[count.ordinal()] > 0;
    boolean unavailable = any.test(Count.UNAVAILABLE);
    boolean unheard = unavailable || counts[Count.SETTLED.ordinal()] < places;
    Answer answer = Answer.UNKNOWN;
    if (any.test(Count.VIOLATION)) {
      answer = Answer.VIOLATION;
    } else if (!unavailable && counts[Count.CLEAR.ordinal()] == places) {
      answer = Answer.CLEAR;
    } else if (Rollups.isOfAgents(level)
        && !unavailable
        && (any.test(Count.CLEAR) || (any.test(Count.FORMER) && any.test(Count.BACKDATED)))
        && counts[Count.CLEAR.ordinal()] + counts[Count.BACKDATED.ordinal()] == places) {
      return new Outcome(Answer.CLEAR, Evidence.LOST, false, any.test(Count.CONTRADICTED), false);
    }
    boolean onlyByRevokedKey =
        answer == Answer.CLEAR && places == 0 && any.test(Count.FORMER_REVOKED);
    Evidence settled = any.test(Count.LOST) || onlyByRevokedKey ? Evidence.LOST : Evidence.COMPLETE;
    boolean takesClearBack =
        answer == Answer.UNKNOWN
            && any.test(Count.UNKNOWN_BEFORE_HELD)
            && counts[Count.CLEAR.ordinal()] + counts[Count.UNKNOWN_BEFORE_HELD.ordinal()]
                == places;
    boolean contradicted = any.test(Count.CONTRADICTED) || takesClearBack;
    boolean unaccounted = counts[Count.SETTLED.ordinal()] + counts[Count.OPEN.ordinal()] < places;
    boolean atRisk =
        answer == Answer.UNKNOWN
            && (any.test(Count.AT_RISK) || unavailable || unaccounted || contradicted);
    return new Outcome(
        answer, unheard ? Evidence.INCOMPLETE : settled, atRisk, contradicted, unavailable);
  }

  private void count(Verdict.Subject about, Count count, boolean applies) {
    if (applies) {
      firstMs = Math.min(firstMs, about.fromMs());
      lastMs = Math.max(lastMs, about.toMs());
      mark(about, count);
    }
  }

  private void mark(Verdict.Subject about, Count count) {
    changes.computeIfAbsent(about.fromMs(), time -> new int[COUNTS])[count.ordinal()]++;
    changes.computeIfAbsent(about.toMs(), time -> new int[COUNTS])[count.ordinal()]--;
  }
}
