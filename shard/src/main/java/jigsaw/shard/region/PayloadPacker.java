package jigsaw.shard.region;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.region.SummedZones;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Outline;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Renumbering;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.SummedZone;
import jigsaw.decide.region.ExportItems;
import jigsaw.schema.border.BorderCargo;
import jigsaw.schema.border.BorderLog;
import jigsaw.schema.border.BorderParcel;
import jigsaw.schema.border.GuestViews;

/** Packs items for another region, with the names of all that they number. */
final class PayloadPacker implements Renumbering {
  /** In place of a version: the key has survived every revocation that the payload names. */
  static final int VOUCHED = 1;

  /** In place of an agent or a squad: the region's delegate. */
  private static final int DELEGATE = -1;

  private record Address(int rule, int place) {}

  private static final class Parcel {
    final ReportOutbox report = new ReportOutbox();

    final BorderParcel.Builder rest = BorderParcel.newBuilder();
  }

  private final Rulebook rules;
  private final Mission mission;
  private final Map<Address, Parcel> parcels = new LinkedHashMap<>();
  private final Map<Integer, Integer> agents = new LinkedHashMap<>();
  private final Map<Integer, Integer> squads = new LinkedHashMap<>();

  /** Whether the parcel that is being renumbered is of a summed zone. */
  private boolean summing;

  PayloadPacker(Rulebook rules) {
    this.rules = rules;
    mission = rules.mission();
  }

  /** Adds those of the items that may concern that region. */
  PayloadPacker add(ExportItems items, String owner) {
    BiPredicate<Integer, Integer> concerns =
        (rule, place) -> place == Doubt.ANY_PLACE || mission.homeOfPlace(rule, place).equals(owner);
    BiFunction<Integer, Integer, Parcel> parcel =
        (rule, place) -> concerns.test(rule, place) ? parcelOf(rule, place) : new Parcel();
    switch (items.report()) {
      case Report(var facts, var doubts, var breaches, List<Coverage> _, List<Outline> _) -> {
        facts.stream().filter(fact -> concerns.test(fact.rule(), fact.place())).forEach(this::add);
        doubts.forEach(doubt -> parcel.apply(doubt.rule(), doubt.place()).report.doubt(doubt));

        for (Breach breach : breaches) {
          Breach.Pieces pieces = Objects.requireNonNull(breach.pieces());
          parcel.apply(pieces.rule(), pieces.place()).report.breach(breach);
        }
      }
    }
    for (ProvedViolation proof : items.proofs()) {
      if (concerns.test(proof.rule(), proof.place())) {
        parcelOf(proof.rule(), proof.place()).rest.addProofs(bytesOf(of(proof)::write));
      }
    }
    for (long place : items.opened()) {
      // An empty parcel is enough for an owner that lacks the place to note where it began.
      var _ = parcel.apply(HotPlaces.ruleOf(place), HotPlaces.placeOf(place));
    }
    return this;
  }

  void add(Fact fact) {
    for (Fact counted : fact.countedByRoster(rules.rules().get(fact.rule()).narrowing())) {
      parcelOf(fact.rule(), fact.place()).report.fact(counted);
    }
  }

  void add(EventRequest request) {
    parcelOf(request.rule(), request.place()).rest.addEventRequests(bytesOf(of(request)::write));
  }

  void add(EventResponse response) {
    parcelOf(response.rule(), response.place())
        .rest
        .addEventResponses(bytesOf(of(response)::write));
  }

  /** It must travel with this payload, which names its agents. */
  GuestViews pack(int squad, List<List<Coverage>> views) {
    GuestViews.Builder packed = GuestViews.newBuilder().setSquad(rules.roster().squadName(squad));
    for (List<Coverage> view : views) {
      packed.addViews(bytesOf(of(new Report(List.of(), List.of(), List.of(), view))::write));
    }
    return packed.build();
  }

  private Parcel parcelOf(int rule, int place) {
    return parcels.computeIfAbsent(new Address(rule, place), _ -> new Parcel());
  }

  boolean isEmpty() {
    return parcels.isEmpty();
  }

  BorderCargo finish() {
    BorderCargo.Builder payload = BorderCargo.newBuilder();
    parcels.forEach(
        (to, parcel) -> {
          parcel.rest.setRule(rules.borderNames().ofRule(to.rule));
          if (to.place != Doubt.ANY_PLACE) {
            parcel.rest.setPlace(rules.borderNames().ofPlace(to.rule, to.place));
          }

          summing = SummedZones.isSummedHere(mission, to.rule, to.place);
          payload.addParcels(parcel.rest.setReport(bytesOf(of(parcel.report.peek())::write)));
        });
    String delegate = SummedZone.delegateOf(mission.homes().own());
    agents
        .keySet()
        .forEach(
            agent ->
                payload.addLogs(
                    agent == DELEGATE
                        ? BorderLog.newBuilder().setAgent(delegate).build()
                        : logOf(mission, agent)));
    squads
        .keySet()
        .forEach(
            squad ->
                payload.addSquads(squad == DELEGATE ? delegate : rules.roster().squadName(squad)));
    return payload.build();
  }

  static BorderLog logOf(Mission mission, int agent) {
    BorderNames.Log log = BorderNames.Log.of(mission, agent);
    BorderLog.Builder named =
        BorderLog.newBuilder()
            .setAgent(log.agent())
            .setJoinsMs(log.joinsMs())
            .setAmendedMs(mission.rosterHistory(agent).amendedMs());
    Revocation revocation = mission.history().revocations().get(agent);
    if (revocation != null) {
      named.addStolenMs(revocation.stolenMs()).addStolenMs(revocation.lastStolenMs());
    }
    return named.build();
  }

  static ByteString bytesOf(Consumer<ByteWriter> content) {
    ByteWriter out = new ByteWriter();
    content.accept(out);
    return ByteString.copyFrom(out.array(), 0, out.size());
  }

  @Override
  public int rule() {
    return 0;
  }

  @Override
  public int place() {
    return 0;
  }

  @Override
  public int changeNumber() {
    return 0;
  }

  @Override
  public int agent(int agent) {
    return agents.computeIfAbsent(summing ? DELEGATE : agent, _ -> agents.size());
  }

  @Override
  public int squad(int squad) {
    return squads.computeIfAbsent(summing ? DELEGATE : squad, _ -> squads.size());
  }

  @Override
  public int vouchedIn(int agent, int version) {
    return version == 0 || mission.history().revokesAfter(version, agent) ? 0 : VOUCHED;
  }
}
