package jigsaw.operator.proof;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Times;

/**
 * What one proof claims: the Clears and Violations of a place over a period, in order. A change of
 * the mission may give the place new terms, or take it out of force, within the period.
 */
record Claims(List<Verdict> runs) {
  /** Throws {@link MalformedException} unless they leave out no window in which it is in force. */
  static Claims of(Mission mission, List<Verdict> runs) {
    if (runs.isEmpty()) {
      throw new MalformedException("it claims nothing");
    }
    Names names = new Names(mission);
    Verdict first = runs.getFirst();
    RangeSet unclaimed = inForce(mission, first).within(first.fromMs(), runs.getLast().toMs() - 1);
    long reachedMs = 0;
    for (Verdict run : runs) {
      boolean wholeWindows =
          run.fromMs() % mission.windowMs() == 0 && run.toMs() % mission.windowMs() == 0;
      if (run.answer() == Answer.UNKNOWN
          || run.contradicted()
          || run.place() < 0
          || !wholeWindows
          || run.fromMs() < reachedMs
          || run.toMs() <= run.fromMs()
          || !names.rule(run.rule()).equals(names.rule(first.rule()))
          || !names
              .place(run.rule(), run.place())
              .equals(names.place(first.rule(), first.place()))) {
        throw new MalformedException(
            "its claims are not one place's Clears and Violations, in order");
      }
      reachedMs = run.toMs();
      unclaimed.remove(run.fromMs(), run.toMs() - 1);
    }
    if (!unclaimed.isEmpty()) {
      throw new MalformedException(
          "it leaves out the window from " + Times.format(unclaimed.first(0)));
    }
    return new Claims(runs);
  }

  /**
   * The times between its runs, and right after the last, in which the place was not in force. No
   * verdict speaks of them. One that has no end lasts to {@link Mission#NO_END}.
   */
  RangeSet unjudged(Mission mission) {
    RangeSet gaps = new RangeSet();
    RangeSet inForce = inForce(mission, runs.getFirst());
    for (Verdict run : runs) {
      if (!inForce.isEmpty() && run.toMs() < mission.endsMs() && !inForce.contains(run.toMs())) {
        RangeSet later = inForce.within(run.toMs(), Mission.NO_END);
        gaps.add(run.toMs(), (later.isEmpty() ? Mission.NO_END : later.first(0)) - 1);
      }
    }
    return gaps;
  }

  /** Its rule and place, unless it is about limits. */
  NamedPlace.RuleAndPlace key(Mission mission) {
    RuleSpec rule = mission.rules().get(runs.getFirst().rule());
    return new NamedPlace.RuleAndPlace(
        rule.name(), rule.places().get(runs.getFirst().place()).name());
  }

  /** The names of the permits that its verdicts rest on. */
  Set<String> permits(Mission mission) {
    return runs.stream()
        .filter(run -> run.rule() != Verdict.LIMITS)
        .flatMap(
            run ->
                mission
                    .rules()
                    .get(run.rule())
                    .permitsBearingOn(run.place(), run.fromMs(), run.toMs())
                    .stream())
        .collect(Collectors.toSet());
  }

  long toMs() {
    return runs.getLast().toMs();
  }

  boolean anyClear() {
    return runs.stream().anyMatch(run -> run.answer() == Answer.CLEAR);
  }

  /**
   * Whether the run is proved by what the logs lack, and so needs those of all agents in reach.
   * That goes for a shortfall as for a Clear.
   */
  static boolean restsOnAbsence(Verdict run, Mission mission) {
    return run.answer() == Answer.CLEAR
        || (run.rule() != Verdict.LIMITS && mission.rules().get(run.rule()).isShortfall());
  }

  boolean anyRestsOnAbsence(Mission mission) {
    return runs.stream().anyMatch(run -> restsOnAbsence(run, mission));
  }

  boolean isAbout(int rule, int place) {
    return runs.stream().anyMatch(run -> run.rule() == rule && run.place() == place);
  }

  /**
   * For each version of the place, its last run that rests on absence. Reach only grows, so that
   * needs the most.
   */
  Collection<Verdict> lastOfAbsence(Mission mission) {
    Map<Long, Verdict> last = new TreeMap<>();
    runs.stream()
        .filter(run -> restsOnAbsence(run, mission))
        .forEach(run -> last.put(HotPlaces.key(run.rule(), run.place()), run));
    return last.values();
  }

  /** The milliseconds in which a place of those names is in force. Limits have no such time. */
  private static RangeSet inForce(Mission mission, Verdict about) {
    RangeSet times = new RangeSet();
    if (about.rule() >= 0 && about.place() >= 0) {
      RuleSpec named = mission.rules().get(about.rule());
      String name = named.places().get(about.place()).name();
      mission.rules().stream()
          .filter(rule -> rule.name().equals(named.name()))
          .flatMap(rule -> rule.places().stream())
          .filter(place -> place.name().equals(name))
          .forEach(place -> times.add(place.span().fromMs(), place.span().toMs() - 1));
    }
    return times;
  }
}
