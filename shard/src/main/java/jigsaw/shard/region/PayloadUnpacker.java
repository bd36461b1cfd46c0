package jigsaw.shard.region;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Outline;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Renumbering;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.region.state.OutOfBoundsArea;
import jigsaw.decide.region.state.OutOfBoundsPiece;
import jigsaw.schema.border.BorderCargo;
import jigsaw.schema.border.BorderLog;
import jigsaw.schema.border.BorderParcel;
import jigsaw.schema.border.FoldedWindows;
import jigsaw.schema.border.GuestViews;

/**
 * Another region's payload in this region's numbers. An item that names what this region lacks is
 * left out, and the name is noted.
 */
final class PayloadUnpacker {
  /** Ends the translation of one item. */
  private static final class Stranger extends RuntimeException {
    private static final long serialVersionUID = 1;

    Stranger() {
      super(null, null, false, false);
    }
  }

  final List<Fact> facts = new ArrayList<>();
  final List<Doubt> doubts = new ArrayList<>();
  final List<Breach> breaches = new ArrayList<>();
  final List<ProvedViolation> proofs = new ArrayList<>();
  final List<OutOfBoundsPiece> outOfBoundsPieces = new ArrayList<>();
  final List<OutOfBoundsArea> outOfBoundsAreas = new ArrayList<>();
  final List<EventRequest> eventRequests = new ArrayList<>();
  final List<EventResponse> eventResponses = new ArrayList<>();

  /** See {@code Import.strangers}. */
  final Set<Long> strangers = new LinkedHashSet<>();

  /** The logs that have made pieces for this region's places, and are no guests here. */
  final Set<BorderNames.Log> outOfBoundsAgents = new LinkedHashSet<>();

  private final Rulebook rules;
  private final Mission mission;
  private final BorderNames names;
  private final BorderCargo payload;
  private final Ownership ownership;

  /** The region whose agents and squads the payload is about. */
  private final String home;

  /** {@code ownership} says which places' items are wanted. */
  PayloadUnpacker(Rulebook rules, BorderCargo payload, String home, Ownership ownership) {
    this.rules = rules;
    this.payload = payload;
    this.home = home;
    this.ownership = ownership;
    mission = rules.mission();
    names = rules.borderNames();
    for (BorderParcel parcel : payload.getParcelsList()) {
      if (!parcel.hasPlace()) {
        names
            .rulesNamed(parcel.getRule())
            .forEach(rule -> open(parcel, new To(rule, Doubt.ANY_PLACE)));
        if (names.rulesNamed(parcel.getRule()).isEmpty()) {
          noteOutOfBoundsEvents(parcel);
        }
        continue;
      }
      List<Long> places = names.placesNamed(parcel.getPlace());
      if (places.isEmpty()) {
        strangers.add(parcel.getPlace());
      }
      for (long place : places) {
        if (ownership.owns(HotPlaces.ruleOf(place), HotPlaces.placeOf(place))) {
          open(parcel, new To(HotPlaces.ruleOf(place), HotPlaces.placeOf(place)));
        }
      }
    }
  }

  /** This region has yet to hear of the parcel's rule, and comes back if it gets a place of it. */
  private void noteOutOfBoundsEvents(BorderParcel parcel) {
    Report.read(new To(0, Doubt.ANY_PLACE), readerOf(parcel.getReport())).doubts().stream()
        .filter(doubt -> doubt.terms().isOnlyForOtherRegions())
        .forEach(notice -> strangers.add(BorderNames.ofOutOfBoundsEventsAt(notice.throughMs())));
  }

  /** A piece counts under later terms too, whose first window must not overtake its new notice. */
  private List<Rule> versionsOf(int rule) {
    RuleSpec spec = mission.rules().get(rule);
    return rules.rules().stream()
        .filter(
            one -> one.spec().name().equals(spec.name()) && one.spec().type().equals(spec.type()))
        .toList();
  }

  private void open(BorderParcel parcel, To to) {
    switch (Report.read(to, readerOf(parcel.getReport()))) {
      case Report(
              var itsFacts,
              var itsDoubts,
              var itsBreaches,
              List<Coverage> _,
              List<Outline> _) -> {
        itsFacts.forEach(fact -> add(facts, () -> fact.renumbered(to)));
        for (Doubt doubt : itsDoubts) {
          if (doubt.terms() instanceof DoubtTerms.Abroad terms) {
            versionsOf(to.rule).forEach(rule -> take(new OutOfBoundsDoubt(rule, doubt, terms)));
          } else if (doubt.terms() instanceof DoubtTerms.AtLarge(int radiusM)) {
            versionsOf(to.rule).forEach(rule -> watch(rule.index(), doubt, radiusM));
          } else {
            add(doubts, () -> to.of(doubt));
          }
        }
        itsBreaches.forEach(breach -> add(breaches, () -> to.of(breach)));
      }
    }
    for (ByteString proof : parcel.getProofsList()) {
      add(proofs, () -> to.of(ProvedViolation.read(readerOf(proof))));
    }
    for (ByteString request : parcel.getEventRequestsList()) {
      add(eventRequests, () -> to.of(EventRequest.read(readerOf(request))));
    }
    for (ByteString response : parcel.getEventResponsesList()) {
      add(eventResponses, () -> to.of(EventResponse.read(readerOf(response))));
    }
  }

  private void take(OutOfBoundsDoubt outOfBoundsDoubt) {
    int rule = outOfBoundsDoubt.rule().index();
    Doubt notice = outOfBoundsDoubt.notice();
    BorderLog log = logAt(notice.agent());
    int agent = agentOf(log);
    strangers.add(BorderNames.ofOutOfBoundsEventsAt(notice.throughMs()));
    for (int place :
        outOfBoundsDoubt.places().filter(place -> ownership.owns(rule, place)).toArray()) {
      outOfBoundsPieces.add(
          new OutOfBoundsPiece(
              home, nameOf(log), HotPlaces.key(rule, place), outOfBoundsDoubt.windowsAt(place)));
      outOfBoundsDoubt.closeCallAt(place).ifPresent(doubts::add);
      if (agent == BorderNames.UNKNOWN) {
        strangers.add(nameOf(log).name());
        outOfBoundsAgents.add(nameOf(log));
      } else {
        outOfBoundsDoubt.originAt(place, agent).ifPresent(breaches::add);
      }
    }
  }

  private void watch(int rule, Doubt notice, int radiusM) {
    BorderLog log = logAt(notice.agent());
    if (notice.anchor() == null || agentOf(log) != BorderNames.UNKNOWN) {
      return;
    }
    OutOfBoundsArea outOfBoundsArea =
        new OutOfBoundsArea(
            home, nameOf(log), notice.anchor(), radiusM, mission.windowOf(notice.fromMs()));
    strangers.add(BorderNames.ofOutOfBoundsEventsAt(notice.throughMs()));
    if (Arrays.stream(
            rules.rules().get(rule).places().touching(outOfBoundsArea.box(), Long.MIN_VALUE))
        .anyMatch(place -> ownership.owns(rule, place))) {
      outOfBoundsAreas.add(outOfBoundsArea);
      strangers.add(nameOf(log).name());
      outOfBoundsAgents.add(nameOf(log));
    }
  }

  /** By {@link HotPlaces#key}. */
  Map<Long, RangeSet> unpack(FoldedWindows packed) {
    if (packed.getPlacesCount() != packed.getWindowsCount()) {
      throw new MalformedException("a folded place has no windows");
    }
    Map<Long, RangeSet> folded = new TreeMap<>();
    for (int i = 0; i < packed.getPlacesCount(); i++) {
      RangeSet windows = RangeSet.read(readerOf(packed.getWindows(i)));
      for (long place : names.placesNamed(packed.getPlaces(i))) {
        if (ownership.owns(HotPlaces.ruleOf(place), HotPlaces.placeOf(place))) {
          folded.computeIfAbsent(place, _ -> new RangeSet()).addAll(windows);
        }
      }
    }
    return folded;
  }

  /** By squad, the views of those of its agents that are guests here. */
  Map<Integer, List<List<Coverage>>> unpack(List<GuestViews> coverage) {
    Map<Integer, List<List<Coverage>>> bySquad = new TreeMap<>();
    for (GuestViews packed : coverage) {
      int squad = squadNamed(packed.getSquad());
      if (squad != BorderNames.UNKNOWN) {
        bySquad.put(
            squad,
            packed.getViewsList().stream()
                .map(view -> viewOf(squad, view))
                .filter(view -> !view.isEmpty())
                .toList());
      }
    }
    return bySquad;
  }

  private List<Coverage> viewOf(int squad, ByteString packed) {
    To to = new To(0, Doubt.ANY_PLACE);
    List<Coverage> view = new ArrayList<>();
    for (Coverage entry : Report.read(to, readerOf(packed)).coverage()) {
      BorderLog log = logAt(entry.agent());
      int agent = agentOf(log);
      if (agent != BorderNames.UNKNOWN
          && rules.roster().squadOf(agent) == squad
          && (!mission.history().revocations().containsKey(agent)
              || knowsOfSameThefts(log, agent))) {
        view.add(to.of(entry));
      }
    }
    return view;
  }

  private boolean knowsOfSameThefts(BorderLog log, int agent) {
    return log.getStolenMsList().equals(PayloadPacker.logOf(mission, agent).getStolenMsList());
  }

  private int agentOf(BorderLog log) {
    int agent = names.agentOf(nameOf(log));
    return agent != BorderNames.UNKNOWN && mission.homeOfAgent(agent).equals(home)
        ? agent
        : BorderNames.UNKNOWN;
  }

  private int squadNamed(String squad) {
    return mission.homes().homeOfSquad(squad).equals(home)
        ? names.squadNamed(squad)
        : BorderNames.UNKNOWN;
  }

  private BorderLog logAt(int position) {
    if (position >= payload.getLogsCount()) {
      throw new MalformedException("a cargo does not name its agent " + position);
    }
    return payload.getLogs(position);
  }

  private static BorderNames.Log nameOf(BorderLog log) {
    return new BorderNames.Log(log.getAgent(), log.getJoinsMs());
  }

  private static <T> void add(List<T> items, Supplier<T> translated) {
    try {
      items.add(translated.get());
    } catch (Stranger _) {
      // Its name has been noted.
    }
  }

  static ByteReader readerOf(ByteString bytes) {
    return new ByteReader(bytes.toByteArray());
  }

  /** Reads and renumbers a parcel's items as those of one place. */
  private final class To implements Renumbering, Fact.Reader {
    private final int rule;
    private final int place;

    To(int rule, int place) {
      this.rule = rule;
      this.place = place;
    }

    @Override
    public Fact readFact(int packedRule, int packedPlace, Columns columns, ByteReader in) {
      return rules.readFact(rule, place, columns, in);
    }

    @Override
    public Near readNear(int packedRule, int packedPlace, Columns columns, ByteReader in) {
      return rules.readNear(rule, place, columns, in);
    }

    @Override
    public int rule() {
      return rule;
    }

    @Override
    public int place() {
      return place;
    }

    @Override
    public int changeNumber() {
      return mission.changeNumber();
    }

    @Override
    public int agent(int position) {
      BorderLog log = logAt(position);
      int agent = agentOf(log);
      if (agent == BorderNames.UNKNOWN || !log.equals(PayloadPacker.logOf(mission, agent))) {
        strangers.add(nameOf(log).name());
      }
      if (agent != BorderNames.UNKNOWN) {
        return agent;
      }
      if (place != Doubt.ANY_PLACE) {
        outOfBoundsAgents.add(nameOf(log));
      }
      throw new Stranger();
    }

    @Override
    public int squad(int position) {
      if (position >= payload.getSquadsCount()) {
        throw new MalformedException("a cargo does not name its squad " + position);
      }
      int squad = squadNamed(payload.getSquads(position));
      if (squad == BorderNames.UNKNOWN) {
        strangers.add(BorderNames.ofSquad(payload.getSquads(position)));
        throw new Stranger();
      }
      return squad;
    }

    @Override
    public int vouchedIn(int position, int version) {
      int agent = agent(position);
      Revocation revocation = mission.history().revocations().get(agent);
      return version == PayloadPacker.VOUCHED
              && revocation != null
              && knowsOfSameThefts(logAt(position), agent)
          ? revocation.changeNumber()
          : 0;
    }
  }
}
