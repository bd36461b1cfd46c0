package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.MissionUpdate;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;

/**
 * What has changed in a {@link Briefing} since the version that its robot knows. It travels as
 * {@link #places} and then {@link #roster}. Robots that are due the same places share the first.
 */
public final class BriefingUpdate {
  private static final int VERSION = 2;

  /** A mission as a robot knows it, and its own index there. */
  public record Known(Mission mission, int agent) {}

  /** What tells a rule's places apart, in whichever order a robot has heard of them. */
  private record Identity(String name, int changeNumber, long fromMs) {
    static Identity of(PlaceSpec place) {
      return new Identity(place.name(), place.span().changeNumber(), place.span().fromMs());
    }
  }

  private final Mission latest;
  private final Briefing briefing;
  private final boolean sendsRoster;
  private final List<BitSet> due = new ArrayList<>();

  public BriefingUpdate(Mission latest, int knownChangeNumber, int agent) {
    this.latest = latest;
    briefing = new Briefing(latest, agent);
    boolean amended = MissionUpdate.concerns(latest, knownChangeNumber, agent);
    sendsRoster = amended || latest.agents().get(agent).isBounded();
    long sinceMs = latest.history().agreesWithUntilMs(knownChangeNumber);
    for (int rule = 0; rule < latest.rules().size(); rule++) {
      List<PlaceSpec> places = latest.rules().get(rule).places();
      due.add(new BitSet());
      for (int place = 0; place < places.size(); place++) {
        Span span = places.get(place).span();
        boolean changed =
            span.changeNumber() > knownChangeNumber || (!span.open() && span.toMs() >= sinceMs);
        if ((changed || (amended && !briefing.reachedBefore(sinceMs, rule, place)))
            && briefing.reaches(rule, place)) {
          due.getLast().set(place);
        }
      }
    }
  }

  /** By rule, the places that have been added, have ended or have come into range. */
  public List<BitSet> due() {
    return due;
  }

  public byte[] places() {
    return places(UnaryOperator.identity());
  }

  /** The same, with the rules restated for an agent that could not read them. */
  public byte[] places(UnaryOperator<Mission> restated) {
    Mission news =
        restated.apply(Briefing.placesOf(latest, (rule, place) -> due.get(rule).get(place)));
    return new ByteWriter().u8(VERSION).blob(MissionUpdate.deflated(news)).toBytes();
  }

  /**
   * Empty for an unbounded robot whose row is as it was, so that a swarm of them shares one result.
   */
  public byte[] roster() {
    return sendsRoster ? MissionUpdate.deflated(briefing.roster()) : new byte[0];
  }

  /**
   * Throws {@code MalformedException} if the bytes are no update.
   *
   * @param afresh the update is from change 0, and replaces whatever changes were known
   */
  public static Known apply(Known known, byte[] update, boolean afresh) {
    Mission base = afresh ? unchanged(known.mission) : known.mission;
    ByteReader in = new ByteReader(update);
    in.version(VERSION, "the mission update");
    Mission news = MissionUpdate.inflated(in.blob());
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : news.rules()) {
      Map<Identity, PlaceSpec> places = new LinkedHashMap<>();
      if (rules.size() < base.rules().size()) {
        base.rules()
            .get(rules.size())
            .places()
            .forEach(place -> places.put(Identity.of(place), place));
      }
      rule.places().forEach(place -> places.put(Identity.of(place), place));
      rules.add(rule.withPlaces(List.copyOf(places.values())));
    }
    boolean hasRoster = in.remaining() > 0;
    Mission own = hasRoster ? MissionUpdate.inflated(in.raw(in.remaining())) : base;
    MissionHistory history =
        new MissionHistory(news.history().changesFromMs(), own.history().services(), Map.of());
    Mission next = news.withContent(own.agents(), own.areas(), List.copyOf(rules), history);
    int last = own.agents().size() - 1;
    return hasRoster
        ? new Known(new Briefing(next, last).mission(), last)
        : new Known(next, known.agent);
  }

  /** The mission with its places and roster rows as before any change. */
  private static Mission unchanged(Mission known) {
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : known.rules()) {
      rules.add(
          rule.withPlaces(
              rule.places().stream()
                  .filter(place -> place.span().changeNumber() == 0)
                  .map(place -> place.during(Span.ALWAYS))
                  .toList()));
    }
    List<AgentSpec> agents = new ArrayList<>(known.agents());
    Map<Integer, ServicePeriod> services = new HashMap<>();
    known
        .history()
        .services()
        .forEach(
            (agent, service) -> {
              services.put(agent, ServicePeriod.joining(service.joinsMs(), service.earlierLog()));
              if (!service.earlierRows().isEmpty()) {
                agents.set(agent, service.earlierRows().getFirst().spec());
              }
            });
    return known.withContent(
        agents, known.areas(), rules, new MissionHistory(List.of(), services, Map.of()));
  }
}
