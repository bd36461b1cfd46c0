package jigsaw.simulation;

import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Delegates;

/** Gives a slice's agents and places their numbers in the whole mission, by name and time. */
record SliceNumbers(Mission slice, Mission whole) {
  int agent(int agent) {
    if (slice.isDelegate(agent)) {
      return Delegates.numberOf(whole, slice.agents().get(agent).name());
    }
    return whole.agents().stream()
        .map(AgentSpec::name)
        .toList()
        .indexOf(slice.agents().get(agent).name());
  }

  Verdict.Subject subject(Verdict.Subject about) {
    if (about.rule() == Verdict.LIMITS) {
      return new Verdict.Subject(about.rule(), agent(about.place()), about.fromMs(), about.toMs());
    }
    RuleSpec own = slice.rules().get(about.rule());
    String name = own.places().get(about.place()).name();
    for (int rule = 0; rule < whole.rules().size(); rule++) {
      List<PlaceSpec> places = whole.rules().get(rule).places();
      for (int place = 0; place < places.size(); place++) {
        if (whole.rules().get(rule).name().equals(own.name())
            && places.get(place).name().equals(name)
            && places.get(place).span().holds(about.fromMs())) {
          return new Verdict.Subject(rule, place, about.fromMs(), about.toMs());
        }
      }
    }
    throw new AssertionError(
        "%s has a record of %s, which was not in force: %s"
            .formatted(slice.homes().own(), name, about));
  }

  /** A proxy's run may span a change after which its owner counts it as another place. */
  List<Verdict> byWindow(Verdict record) {
    long windowMs = whole.windowMs();
    return LongStream.iterate(
            record.fromMs(), atMs -> atMs < record.toMs(), atMs -> atMs + windowMs)
        .mapToObj(atMs -> verdict(record.over(atMs, atMs + windowMs, record.events())))
        .toList();
  }

  Verdict verdict(Verdict record) {
    Verdict.Subject about = subject(record.subject());
    return new Verdict(
        about.rule(),
        about.place(),
        about.fromMs(),
        about.toMs(),
        record.answer(),
        record.evidence(),
        record.events().stream()
            .map(one -> new EventRange(agent(one.agent()), one.first(), one.last()))
            .toList(),
        record.missing().stream().map(this::missing).toList(),
        record.atRisk(),
        record.contradicted(),
        record.broke(),
        record.contradicts().stream().map(this::subject).toList(),
        record.awaits());
  }

  private Missing missing(Missing gap) {
    return new Missing(
        agent(gap.agent()),
        gap.first(),
        gap.last(),
        gap.sinceMs(),
        gap.cause(),
        gap.untilMs(),
        gap.inPart());
  }
}
