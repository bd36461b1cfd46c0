package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;

/**
 * Sorts a scan's verdicts into the rules, mission, squads, regions or agents that they roll up to.
 */
public final class Rollups implements ScanReducer<List<Rollup>> {
  private final Mission mission;
  private final Rollup.Level level;
  private final Selection selection;
  private final Focus focus;
  private final OutsidePlaces outside;
  private final Map<String, RollupSweep> sweeps = new TreeMap<>();
  private final RangeAllowance allowance = new RangeAllowance();

  public Rollups(Selector selector, Rollup.Level level, Selection selection, Focus focus) {
    this.focus = focus;
    this.mission = selector.mission();
    this.outside = new OutsidePlaces(mission, focus);
    this.level = level;
    this.selection = selection;
    for (int shard = 0; shard < selector.placement().shardCount(); shard++) {
      for (Selector.Place place : selector.chosen(selection, shard)) {
        if (selector.isOwner(shard, place)
            && (place.rule() != Verdict.LIMITS || awaitsSeals(level))) {
          long toMs =
              place.rule() == Verdict.LIMITS
                  ? mission.service(place.place()).leavesMs()
                  : Mission.NO_END;
          split(selector.inForce(place, 0, toMs), RollupSweep::expectPlace);
        }
      }
    }
  }

  /** A roll-up that any agent's breach would make a Violation is Clear only once all are sealed. */
  public static boolean awaitsSeals(Rollup.Level level) {
    return level != Rollup.Level.RULE;
  }

  /** What a roll-up of the selection reads. One of agents uses only its times. */
  public static Selection scanned(Rollup.Level level, Selection selection) {
    return isOfAgents(level)
        ? new Selection(Verdict.LIMITS, "", selection.fromMs(), selection.toMs())
        : selection;
  }

  static boolean isOfAgents(Rollup.Level level) {
    return level != Rollup.Level.RULE && level != Rollup.Level.MISSION;
  }

  @Override
  public Selection selection() {
    return selection;
  }

  @Override
  public void add(VerdictScan.Page page) {
    for (Verdict verdict : page.verdicts()) {
      if (!focus.holds(verdict.subject())) {
        if (outside.has(verdict.subject())) {
          addOutside(verdict);
        }
      } else if (Selector.isForeign(mission, verdict.rule(), verdict.place())) {
        addProof(verdict);
      } else if (!RollupSweep.isOfFormerMember(verdict)) {
        markedBeforeHeld(verdict).forEach(this::addInside);
        noteUnknownBeforeHeld(verdict);
      } else if (isOfAgents(level)) {
        split(
            verdict.subject(),
            (_, part) -> formerSweepOf(part).addFormerMember(part, verdict.missing()));
      }
    }
    for (Verdict.Subject about : page.unavailable()) {
      if (outside.has(about)) {
        outside.unavailableParts(about).forEach(part -> sweepOf(part).addUnavailable(part));
      } else {
        split(about, RollupSweep::addUnavailable);
      }
    }
  }

  /** A place joins a region's with its whole past, which the roll-up may have called Clear. */
  private List<Verdict> markedBeforeHeld(Verdict record) {
    long cutMs = record.answer() == Answer.VIOLATION ? heldFromMs(record) : record.fromMs();
    if (cutMs == record.fromMs()) {
      return List.of(record);
    }
    Verdict marked = Runs.part(record, record.fromMs(), cutMs).asContradicted();
    return cutMs == record.toMs()
        ? List.of(marked)
        : List.of(marked, Runs.part(record, cutMs, record.toMs()));
  }

  /** Before it joined, the place held back only the windows in which the agents could reach it. */
  private void noteUnknownBeforeHeld(Verdict record) {
    if (record.answer() != Answer.UNKNOWN || record.isUnavailable()) {
      return;
    }
    long cutMs = heldFromMs(record);
    if (cutMs > record.fromMs()) {
      outside
          .partsOutOfReach(
              new Verdict.Subject(record.rule(), record.place(), record.fromMs(), cutMs))
          .forEach(part -> sweepOf(part).addUnknownBeforeHeld(part));
    }
  }

  /** Where the record's windows from before its place became the reader's end. */
  private long heldFromMs(Verdict record) {
    long sinceMs =
        record.rule() == Verdict.LIMITS ? 0 : focus.heldSinceMs(record.rule(), record.place());
    return sinceMs < record.fromMs() + mission.windowMs()
        ? record.fromMs()
        : Math.min(record.toMs(), mission.startOf(mission.windowOf(sinceMs)));
  }

  private void addInside(Verdict record) {
    split(
        record.subject(),
        (sweep, part) -> sweep.add(record.over(part.fromMs(), part.toMs(), record.events())));
  }

  /** Such a place is one of the roll-up's only for the windows of this record. */
  private void addOutside(Verdict record) {
    boolean foreign = Selector.isForeign(mission, record.rule(), record.place());
    for (Verdict part : outside.rolledUpParts(record)) {
      if (foreign) {
        addProof(part);
      } else {
        sweepOf(part.subject()).expectPlace(part.subject());
        sweepOf(part.subject()).add(part);
      }
    }
  }

  private void addProof(Verdict record) {
    Selector.provedPart(mission, record).ifPresent(sweepOf(record.subject())::addProof);
  }

  @Override
  public List<Rollup> finish() {
    List<Rollup> rollups = new ArrayList<>();
    sweeps.forEach((name, sweep) -> rollups.addAll(sweep.finish(level, name)));
    return rollups;
  }

  /**
   * Gives each part of the span to its sweep. An agent counts for the squad it was in at the time.
   */
  private void split(Verdict.Subject about, BiConsumer<RollupSweep, Verdict.Subject> parts) {
    focus.partsOf(about).forEach(held -> splitByRow(held, parts));
  }

  private void splitByRow(Verdict.Subject about, BiConsumer<RollupSweep, Verdict.Subject> parts) {
    for (long fromMs = about.fromMs(), toMs; fromMs < about.toMs(); fromMs = toMs) {
      toMs =
          isOfAgents(level)
              ? Math.min(about.toMs(), mission.rosterHistory(about.place()).rowAt(fromMs).untilMs())
              : about.toMs();
      parts.accept(
          sweepOf(about.rule(), about.place(), fromMs),
          new Verdict.Subject(about.rule(), about.place(), fromMs, toMs));
    }
  }

  /** That of the agent's last row in service, or else of the row that a change replaced. */
  private RollupSweep formerSweepOf(Verdict.Subject part) {
    ServicePeriod service = mission.service(part.place());
    long changedMs =
        service.isOverBy(part.fromMs())
            ? service.leavesMs()
            : service.earlierRows().stream()
                .mapToLong(ServicePeriod.Row::untilMs)
                .filter(untilMs -> untilMs <= part.fromMs())
                .max()
                .orElse(0);
    return sweepOf(Verdict.LIMITS, part.place(), changedMs - 1);
  }

  private RollupSweep sweepOf(Verdict.Subject about) {
    return sweepOf(about.rule(), about.place(), about.fromMs());
  }

  private RollupSweep sweepOf(int rule, int place, long timeMs) {
    String name =
        switch (level) {
          case RULE -> rule == Verdict.LIMITS ? "limits" : mission.rules().get(rule).name();
          case MISSION -> mission.name();
          case SQUAD -> mission.rosterHistory(place).at(timeMs).squad();
          case AGENT -> mission.agents().get(place).name();
          case REGION -> mission.rosterHistory(place).at(timeMs).region();
        };
    return sweeps.computeIfAbsent(name, key -> new RollupSweep(allowance));
  }
}
