package jigsaw.core.change;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;

/** Works out what the orders between two versions of a mission have made {@link Stale}. */
public final class Staleness {
  private Staleness() {}

  /** The end first, then places, then agents, each by index. {@code after} may be many on. */
  public static List<Stale> between(Mission before, Mission after) {
    List<Stale> stale = new ArrayList<>();
    if (after.changeNumber() == before.changeNumber()) {
      return stale;
    }
    if (after.endsMs() != before.endsMs()) {
      stale.add(new Stale.EndMoved(Math.min(before.endsMs(), after.endsMs())));
    }
    for (int rule = 0; rule < after.rules().size(); rule++) {
      List<PlaceSpec> known =
          rule < before.rules().size() ? before.rules().get(rule).places() : List.of();
      addPlaces(rule, known, after.rules().get(rule).places(), stale);
    }
    for (int agent = 0; agent < after.agents().size(); agent++) {
      addAgent(agent, before, after, stale);
    }
    return stale;
  }

  private static void addPlaces(
      int rule, List<PlaceSpec> before, List<PlaceSpec> after, List<Stale> stale) {
    for (int place = 0; place < after.size(); place++) {
      Span span = after.get(place).span();
      boolean added = place >= before.size();
      if (added) {
        stale.add(new Stale.PlaceAdded(rule, place, span.fromMs()));
      }
      if (!span.open() && (added || before.get(place).span().open())) {
        stale.add(new Stale.PlaceEnded(rule, place, span.toMs()));
      }
    }
  }

  private static void addAgent(int agent, Mission before, Mission after, List<Stale> stale) {
    ServicePeriod was = before.service(agent);
    ServicePeriod is = after.service(agent);
    if (agent >= before.agents().size()) {
      stale.add(new Stale.AgentJoined(agent, after.joinsMs(agent)));
    }
    if (is.earlierRows().size() > was.earlierRows().size()) {
      stale.add(
          new Stale.LimitsChanged(agent, is.earlierRows().get(was.earlierRows().size()).untilMs()));
    }
    if (is.leavesMs() != was.leavesMs() || is.lost() != was.lost()) {
      stale.add(new Stale.ServiceEnded(agent, is.leavesMs(), is.lost()));
    }
    if (!is.standDowns().equals(was.standDowns())) {
      stale.add(
          new Stale.ServingPeriodsChanged(
              agent, after.history().agreesWithUntilMs(before.changeNumber())));
    }
    if (after.history().revokesAfter(before.changeNumber(), agent)) {
      stale.add(
          new Stale.KeyStolen(agent, after.trustedUntilMsSince(before.changeNumber(), agent)));
    }
  }
}
