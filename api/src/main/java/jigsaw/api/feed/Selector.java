package jigsaw.api.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;

/** Turns a selection into places and whole windows, the same way on every node. */
public record Selector(Mission mission, Placement placement) {
  /** A place of a rule, or for limits an agent. */
  public record Place(int rule, int place) {
    public Verdict.Subject over(long fromMs, long toMs) {
      return new Verdict.Subject(rule, place, fromMs, toMs);
    }
  }

  /**
   * The shard's chosen places, by rule and place, with limits last. Every shard has every agent: it
   * is the one that names those who contradict its Clears.
   */
  public List<Place> chosen(Selection selection, int shard) {
    List<Place> chosen = new ArrayList<>();
    int ruleCount = mission.rules().size();
    for (int turn = 0; turn <= ruleCount; turn++) {
      int rule = turn == ruleCount ? Verdict.LIMITS : turn;
      if (!isChosen(rule, selection.rule())) {
        continue;
      }
      int count =
          rule == Verdict.LIMITS
              ? mission.agents().size()
              : mission.rules().get(rule).places().size();
      for (int place = 0; place < count; place++) {
        if ((rule == Verdict.LIMITS || placement.shardOf(rule, place) == shard)
            && (selection.place().isEmpty() || selection.place().equals(nameOf(rule, place)))) {
          chosen.add(new Place(rule, place));
        }
      }
    }
    return chosen;
  }

  /** Whether the shard owes a verdict for each of the place's windows. */
  public boolean isOwner(int shard, Place place) {
    return judges(shard, place) && !isForeign(mission, place.rule, place.place);
  }

  /** The same, or whether it may prove a Violation at this place of another region. */
  public boolean judges(int shard, Place place) {
    return placement.shardOf(place.rule, place.place) == shard
        && (place.rule != Verdict.LIMITS || !mission.isGuest(place.place));
  }

  /** Whether it is a place, and not an agent, that another region owns. */
  public static boolean isForeign(Mission mission, int rule, int place) {
    return rule != Verdict.LIMITS && mission.isForeign(rule, place);
  }

  /** A Violation at a foreign place, as readers see it: only the owner knows if it is complete. */
  public static Verdict asProof(Verdict record) {
    return Verdict.violation(
        record.subject(), Evidence.INCOMPLETE, record.events(), record.missing());
  }

  /**
   * The part of a foreign place's record at which its owner cannot have said Clear, so that readers
   * may be shown a Violation. Nor can that be known of windows that had ended when the place was
   * copied.
   */
  public static Optional<Verdict> provedPart(Mission slice, Verdict record) {
    if (record.answer() != Answer.VIOLATION || record.isLateProof()) {
      return Optional.empty();
    }
    long heldFromMs = heldFromMs(slice, record.rule(), record.place());
    return Optional.of(
            record.over(Math.max(heldFromMs, record.fromMs()), record.toMs(), record.events()))
        .filter(part -> part.fromMs() < part.toMs());
  }

  /** The start of the first window that had not ended when the slice got its copy of the place. */
  public static long heldFromMs(Mission slice, int rule, int place) {
    int copiedIn = slice.rules().get(rule).places().get(place).span().changeNumber();
    return slice.homes().isOwnChange(copiedIn)
        ? 0
        : slice.history().changesFromMs().get(copiedIn - 1) - slice.windowMs();
  }

  /** The chosen windows of a place from that time on, for a shard that cannot be asked for them. */
  public Verdict.Subject unanswered(Selection selection, Place place, long fromMs, long nowMs) {
    long firstMs = Math.max(fromMs(selection), fromMs);
    // This node's clock may be wrong, which must not leave out a place, however late it began.
    long beginsMs = inForce(place, firstMs, firstMs).fromMs();
    return inForce(place, firstMs, toMs(selection, Math.max(nowMs, beginsMs)));
  }

  /**
   * The part of a span in which the place is in force. An agent can break its limits after it
   * leaves.
   */
  public Verdict.Subject inForce(Place place, long fromMs, long toMs) {
    if (place.rule == Verdict.LIMITS) {
      return place.over(Math.max(fromMs, mission.joinsMs(place.place)), toMs);
    }
    Span span = mission.rules().get(place.rule).places().get(place.place).span();
    return place.over(Math.max(fromMs, span.fromMs()), Math.min(toMs, span.toMs()));
  }

  /** Whether it is that rule, or another version of it. */
  private boolean isChosen(int rule, int chosenRule) {
    return chosenRule == Selection.EVERY_RULE
        || chosenRule == rule
        || mission.firstRuleNamedAs(rule) == mission.firstRuleNamedAs(chosenRule);
  }

  /** The start of the first chosen window. */
  public long fromMs(Selection selection) {
    return mission.startOf(
        Math.max(mission.firstWindow(), mission.windowOf(Math.max(0, selection.fromMs()))));
  }

  /** The end of the last chosen window that has begun. */
  public long toMs(Selection selection, long nowMs) {
    if (selection.toMs() <= Math.max(0, selection.fromMs())) {
      return 0;
    }
    return mission.endOf(
        Math.min(mission.lastWindow(), mission.windowOf(Math.min(nowMs, selection.toMs() - 1))));
  }

  private String nameOf(int rule, int place) {
    return rule == Verdict.LIMITS
        ? mission.agents().get(place).name()
        : mission.rules().get(rule).places().get(place).name();
  }
}
