package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * What the places outside a reader's focus add to its roll-ups and counts. Its agents can get to
 * such a place if they have no area or range, if an order has widened that, or if they leave it.
 *
 * <p>A breach there counts if it rests on the reader's agents. So that no roll-up goes from Clear
 * to Violation, a window is held Unknown while that could still turn out so within their limits,
 * and a breach that their limits ruled out is marked.
 */
public final class OutsidePlaces {
  private final Mission mission;
  private final Focus focus;
  private @Nullable PossiblePieces pieces;

  public OutsidePlaces(Mission mission, Focus focus) {
    this.mission = mission;
    this.focus = focus;
  }

  public static boolean exist(Mission mission, Focus focus) {
    return IntStream.range(0, mission.rules().size())
        .anyMatch(
            rule ->
                IntStream.range(0, mission.rules().get(rule).places().size())
                    .anyMatch(place -> !focus.holds(rule, place)));
  }

  public boolean has(Verdict.Subject about) {
    return about.rule() != Verdict.LIMITS && !focus.holds(about);
  }

  /** The parts of such a place's record that rest on the reader's agents, or await them. */
  public List<Verdict> listedParts(Verdict record) {
    if (!focus.concerns(record)) {
      return List.of();
    }
    return focus
        .partsOf(record)
        .map(part -> part.over(listedFromMs(part), part.toMs(), part.events()))
        .filter(part -> part.fromMs() < part.toMs())
        .map(focus::shown)
        .toList();
  }

  /**
   * The milliseconds of its other windows that could still turn out to rest on the reader's agents.
   * Any Unknown can, since lost evidence may be recovered and another agent may break its limits.
   * So can an open Violation, which the next window's may join.
   */
  public RangeSet heldTimes(Verdict record) {
    if (record.answer() != Answer.UNKNOWN && record.settled()) {
      return new RangeSet();
    }
    RangeSet times = awaitedTimes(record.subject(), record.awaits() == Awaited.TAKE_OVER);
    listedParts(record).forEach(listed -> times.remove(listed.fromMs(), listed.toMs() - 1));
    return times;
  }

  /** All that the record adds to a roll-up. */
  List<Verdict> rolledUpParts(Verdict record) {
    List<Verdict> parts = new ArrayList<>();
    runsOf(record.subject(), heldTimes(record)).forEach(held -> parts.add(asHeld(record, held)));
    listedParts(record).forEach(listed -> parts.addAll(markedIfUnforeseen(listed)));
    return parts;
  }

  /** The parts of these unreadable windows whose verdict could rest on the reader's agents. */
  public List<Verdict.Subject> unavailableParts(Verdict.Subject windows) {
    return runsOf(windows, awaitedTimes(windows, true));
  }

  /** No roll-up waits for a foreign place, since a region that is cut off must go on. */
  private RangeSet awaitedTimes(Verdict.Subject windows, boolean unavailable) {
    if (Selector.isForeign(mission, windows.rule(), windows.place())) {
      return new RangeSet();
    }
    return unavailable ? pieces().evenIfStraying(windows) : pieces().among(windows);
  }

  /** The parts of these windows in which the agents' limits rule out a piece at the place. */
  List<Verdict.Subject> partsOutOfReach(Verdict.Subject windows) {
    return runsOf(
        windows, RangeSet.of(windows.fromMs(), windows.toMs() - 1).minus(pieces().among(windows)));
  }

  /** A reader with no right to the place learns only that its roll-up waits for another's. */
  private Verdict asHeld(Verdict record, Verdict.Subject held) {
    if (focus.maySeeOtherPlaces() && record.answer() == Answer.UNKNOWN) {
      return Runs.part(record, held.fromMs(), held.toMs());
    }
    Awaited awaits =
        FormatChange.AWAITED_OTHER_PLACES.isInUse() ? Awaited.OTHER_PLACES : Awaited.DECISION;
    return Verdict.unknown(held, record.shownEvidence(), List.of(), true)
        .withAwaited(record.awaits() == Awaited.TAKE_OVER ? Awaited.TAKE_OVER : awaits);
  }

  /** Nothing has held back the Clear of a window in which the agents could not have been there. */
  private List<Verdict> markedIfUnforeseen(Verdict listed) {
    if (listed.answer() != Answer.VIOLATION) {
      return List.of(listed);
    }
    RangeSet possible = pieces().among(listed.subject());
    List<Verdict> parts = new ArrayList<>();
    for (long fromMs = listed.fromMs(), toMs; fromMs < listed.toMs(); fromMs = toMs) {
      boolean foreseen = possible.contains(fromMs);
      toMs =
          Math.min(
              listed.toMs(), foreseen ? possible.nextAbsent(fromMs) : possible.nextPresent(fromMs));
      Verdict part = Runs.part(listed, fromMs, toMs);
      parts.add(foreseen ? part : part.asContradicted());
    }
    return parts;
  }

  /** An open run names its last window's blockers, of which some block only its later windows. */
  private long listedFromMs(Verdict record) {
    return record.answer() != Answer.UNKNOWN || record.settled()
        ? record.fromMs()
        : record.missing().stream()
            .filter(gap -> focus.heldAgentDuring(gap.agent(), record))
            .mapToLong(Missing::sinceMs)
            .map(sinceMs -> Math.max(record.fromMs(), mission.startOf(mission.windowOf(sinceMs))))
            .min()
            .orElse(record.fromMs());
  }

  private PossiblePieces pieces() {
    if (pieces == null) {
      pieces = new PossiblePieces(mission, focus);
    }
    return pieces;
  }

  private static List<Verdict.Subject> runsOf(Verdict.Subject at, RangeSet times) {
    return IntStream.range(0, times.rangeCount())
        .mapToObj(i -> over(at, times.first(i), times.last(i) + 1))
        .toList();
  }

  private static Verdict.Subject over(Verdict.Subject at, long fromMs, long toMs) {
    return new Verdict.Subject(at.rule(), at.place(), fromMs, toMs);
  }
}
