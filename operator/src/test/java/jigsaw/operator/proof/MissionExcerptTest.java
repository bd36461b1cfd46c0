package jigsaw.operator.proof;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.keys.KeyRing;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One agent stands at the site "ours", within sensor range of another client's "acme-plant". It
 * collects both of the rule's kinds in the first window.
 */
class MissionExcerptTest {
  private static final long END_MS = START_MS + 10_000;
  private static final Verdict.Subject WINDOW = new Verdict.Subject(0, 1, START_MS, END_MS);
  private static final List<EventRange> BOTH = List.of(new EventRange(0, 1, 2));
  private static final Verdict CLEAR = Verdict.clear(WINDOW, false);
  private static final Verdict VIOLATION =
      Verdict.violation(WINDOW, Evidence.COMPLETE, BOTH, List.of());
  private static final String ACME_PLANT = MissionExcerpt.nameOf("jigsaw", "acme-plant");
  private static final Mission MISSION = mission();
  private static final ProofTerms TERMS = TestWitness.terms(MISSION);

  @Test
  void aProofShowsNoOtherPlaceOrPermitAndFitsTheFingerprint() {
    List<String> proof = prove(VIOLATION, collects("ours"));

    assertThat(Verifier.verify(proof.iterator()).fingerprints()).containsOnly(TERMS.fingerprint());
    assertThat(textOf(proof)).contains("ours", "job-now").doesNotContain("acme", "job-later");
    assertThat(shownPlaces(proof)).containsOnly("ours");
    assertThat(header(proof).at("/withheld/sites/jigsaw/shown")).isEmpty();
  }

  @Test
  void aClearMayRestOnTheNameOfAnotherSiteAndShowsOnlyItsHash() {
    List<String> proof = prove(CLEAR, collects("acme-plant"));

    assertThat(Verifier.verify(proof.iterator()).fingerprints()).containsOnly(TERMS.fingerprint());
    assertThat(textOf(proof)).doesNotContain("acme");
    assertThat(header(proof).at("/withheld/sites/jigsaw/shown")).hasSize(1);
  }

  @Test
  void aViolationByAnUnknownNameShowsThatNoSiteHasIt() {
    List<String> proof = prove(VIOLATION, collects("nowhere"));

    assertThat(Verifier.verify(proof.iterator()).fingerprints()).containsOnly(TERMS.fingerprint());
    assertThat(header(proof).at("/withheld/sites/jigsaw/hidden")).isEmpty();
    assertThat(shownPlaces(proof)).containsOnly("ours");
  }

  @Test
  void withholdingASiteMakesNoViolationOfWhatWasCollectedThere() {
    List<Event> late = new ArrayList<>();
    for (Event collect : collects("acme-plant")) {
      late.add(LateRecord.holding(collect, position(START_MS + 5000)));
    }
    for (List<Event> events : List.of(collects("acme-plant"), late)) {
      List<String> forged = prove(VIOLATION, events);
      assertThatThrownBy(() -> Verifier.verify(forged.iterator()))
          .isInstanceOf(Verifier.RejectedException.class);

      edit(
          forged,
          new MissionExcerpts(TERMS).forClaims(new Claims(List.of(VIOLATION)), Set.of())::addTo);

      assertThatThrownBy(() -> Verifier.verify(forged.iterator()))
          .hasMessageContaining("whether a site that an event names exists");
    }
  }

  @Test
  void anyChangeOfWhatIsShownOrWithheldGivesAnotherFingerprint() {
    List<Consumer<ObjectNode>> edits =
        List.of(
            header -> header.withObject("/withheld/sites").remove("jigsaw"),
            header -> header.withArray("/withheld/sites/jigsaw/hidden").removeAll(),
            header -> header.withArray("/withheld/places").remove(0),
            header -> header.withObject("/withheld").put("heights", 5),
            header -> header.withObject("/withheld/permits").put("job-now", "another salt"),
            header -> header.put("jigsaw_proof", Verifier.WHOLE_MISSION),
            places(all -> all.subList(0, 1)),
            places(all -> all.stream().map(one -> one.withPermits(List.of())).toList()),
            places(all -> all.stream().map(one -> one.inRegion("other")).toList()),
            places(all -> List.of(all.get(0), all.get(1), site("added", 5))));
    for (Consumer<ObjectNode> change : edits) {
      List<String> proof = prove(VIOLATION, collects("ours"));
      edit(proof, change);

      assertThat(Verifier.verify(proof.iterator()).fingerprints())
          .as("edit %d", edits.indexOf(change))
          .doesNotContain(TERMS.fingerprint());
    }
  }

  @Test
  void disguisingTheNameOfASiteMakesAViolationOfAnotherMission() {
    List<Consumer<ObjectNode>> disguises =
        List.of(
            site -> site.put("name", MissionExcerpt.nameOf("jigsaw", "nowhere")),
            site -> site.putArray("times"));
    for (Consumer<ObjectNode> disguise : disguises) {
      List<String> forged = prove(VIOLATION, collects("acme-plant"));
      edit(forged, excerptWithAllNames()::addTo);
      edit(
          forged,
          header ->
              header
                  .at("/withheld/sites/jigsaw/shown")
                  .valueStream()
                  .filter(site -> site.path("name").asString().equals(ACME_PLANT))
                  .forEach(site -> disguise.accept((ObjectNode) site)));

      assertThat(Verifier.verify(forged.iterator()).fingerprints())
          .doesNotContain(TERMS.fingerprint());
    }
  }

  /** The forger keeps the real salts, so only the hash of the changed part can tell. */
  @Test
  void theDigestCoversTheRosterTheRulesTheKeysAndTheNodes() {
    MissionExcerpt real = excerptWithAllNames();
    Mission shown = real.shown().mission();
    Witnesses nodes = Objects.requireNonNull(TERMS.witnesses());
    String otherKey = SignedFlight.key(1).publicBase64();
    List<RuleSpec> rules = shown.rules();
    List<Mission> missions =
        List.of(
            shown.withAgents(List.of(shown.agents().getFirst().withKey(otherKey))),
            shown.withAreas(List.of(site("moved", 500))),
            shown.withRules(List.of(rules.getFirst(), rules.get(1).withDefaultLimit(7))));
    List<ProofTerms> forgeries = new ArrayList<>();
    missions.forEach(mission -> forgeries.add(new ProofTerms(mission, KeyRing.NONE, nodes)));
    KeyRing rotated = new KeyRing(Map.of(0, List.of(KeyRing.Key.unlimited(otherKey))));
    forgeries.add(new ProofTerms(shown, rotated, nodes));
    forgeries.add(new ProofTerms(shown, KeyRing.NONE, new Witnesses(nodes.authority(), List.of())));

    assertThat(ProofTerms.fingerprintOf(real.digest())).isEqualTo(TERMS.fingerprint());
    assertThat(forgeries)
        .map(forged -> new MissionExcerpt(forged, real.withheld()).digest())
        .doesNotContain(real.digest());
  }

  @Test
  void aPlaceCannotPassForOneOfAnotherRule() {
    PlaceSpec place = site("ours", 0);

    assertThat(Stream.of(0, 1))
        .map(rule -> new NamedPlace(List.of(new NamedPlace.Version(rule, place))))
        .map(named -> named.hash("salt", UnaryOperator.identity()))
        .doesNotHaveDuplicates();
  }

  @Test
  void nobodyCanCheckAGuessAtAPlaceWithoutTheWholeMission() {
    ProofTerms guessed = TestWitness.terms(MISSION.withAreas(List.of(site("a guess", 0))));
    Claims claims = new Claims(List.of(VIOLATION));

    assertThat(new MissionExcerpts(guessed).forClaims(claims, Set.of()).withheld().places())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(excerptWithAllNames().withheld().places());
  }

  @Test
  void aPermitThatBearsOnAClaimCannotBeWithheld() {
    Verdict later = VIOLATION.over(END_MS + 60_000, END_MS + 70_000, BOTH);
    List<String> proof = prove(VIOLATION, collects("ours"));
    edit(proof, new MissionExcerpts(TERMS).forClaims(new Claims(List.of(later)), Set.of())::addTo);

    assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
        .hasMessageContaining("withholds a permit");
  }

  @Test
  void aHeaderWithHolesIsRejected() {
    for (String withheld : List.of("null", "{}", "{'heights':0,'places':[null]}")) {
      List<String> proof = prove(VIOLATION, collects("ours"));
      edit(proof, one -> one.set("withheld", Json.MAPPER.readTree(withheld.replace('\'', '"'))));

      assertThatThrownBy(() -> Verifier.verify(proof.iterator()))
          .isInstanceOf(Verifier.RejectedException.class);
    }
  }

  @Test
  void aBreachOfLimitsShowsOnlyThePlaceThatItRestsOn() {
    List<String> tooFar = prove(breach(Limit.SENSOR_RANGE), collects("acme-far"));
    assertThat(Verifier.verify(tooFar.iterator()).fingerprints()).containsOnly(TERMS.fingerprint());
    assertThat(shownPlaces(tooFar)).containsOnly("acme-far");
    assertThat(textOf(tooFar)).doesNotContain("acme-job");

    List<Event> leap = List.of(flying(START_MS + 1000, 0), flying(START_MS + 2000, 900));
    List<String> tooFast = prove(breach(Limit.CLIMB), leap);
    assertThat(Verifier.verify(tooFast.iterator()).fingerprints())
        .containsOnly(TERMS.fingerprint());
    assertThat(shownPlaces(tooFast)).isEmpty();
  }

  @Test
  void aBreachOfLimitsIsProvedWithoutNamingTheClearsThatItContradicts() {
    Verdict.Subject atAcmePlant = new Verdict.Subject(0, 0, START_MS, END_MS);
    List<String> proof = prove(breach(Limit.SENSOR_RANGE, atAcmePlant), collects("acme-far"));

    assertThat(Verifier.verify(proof.iterator()).fingerprints()).containsOnly(TERMS.fingerprint());
    assertThat(textOf(proof)).doesNotContain("acme-plant");
  }

  @Test
  void aProofWithTheWholeMissionFitsTheFingerprintsOfThenAndNow() {
    ObjectNode header = Json.MAPPER.createObjectNode().put("jigsaw_proof", Verifier.WHOLE_MISSION);
    header.putArray("verdicts").add(new VerdictJson(MISSION).toJson(VIOLATION, null));
    TERMS.addTo(header);
    List<String> proof = new ArrayList<>(List.of(header.toString()));
    proof.addAll(logOf(collects("ours")));

    assertThat(Verifier.verify(proof.iterator()).fingerprints())
        .containsExactly(
            TERMS.fingerprint(), ProofTerms.fingerprintOf(TERMS.digest()), TERMS.digest());
  }

  private static MissionExcerpt excerptWithAllNames() {
    return new MissionExcerpts(TERMS).forClaims(new Claims(List.of(VIOLATION)), Set.of("nowhere"));
  }

  private static List<String> prove(Verdict claim, List<Event> events) {
    Prover.Witness both =
        (digest, rule, place, fromMs, toMs) ->
            ((ObjectNode)
                    TestWitness.credulous(TestWitness.NODE)
                        .clears(digest, rule, place, fromMs, toMs))
                .set(
                    "second",
                    TestWitness.credulous(TestWitness.SECOND_NODE)
                        .clears(digest, rule, place, fromMs, toMs));
    List<String> proof = new ArrayList<>();
    TestWitness.writeWhole(TERMS, (_, _) -> logOf(events), both, List.of(claim), proof::add);
    return proof;
  }

  private static List<String> logOf(List<Event> events) {
    List<Event> numbered = new ArrayList<>();
    events.forEach(event -> numbered.add(event.stamped(numbered.size() + 1, event.timeMs())));
    DigestChain chain = new DigestChain(MISSION.windowMs());
    numbered.forEach(chain::add);
    Marker account =
        new Marker(0, MISSION.firstWindow(), numbered.size(), chain.close(), true, new byte[0]);
    return List.of(
        LogLines.of(new EventBatch(0, numbered)),
        LogLines.of(SignedFlight.signed(account, SignedFlight.key(0))));
  }

  private static List<Event> collects(String site) {
    return List.of(
        Event.collect(START_MS + 1000, Field.lat(0), Field.lon(0), "a", site),
        Event.collect(START_MS + 2000, Field.lat(0), Field.lon(0), "b", site));
  }

  private static Event flying(long timeMs, int aglM) {
    return new Event(
        0,
        timeMs,
        EventType.POSITION,
        Field.lat(0),
        Field.lon(0),
        0,
        "",
        "",
        "{\"agl\":" + aglM + "}");
  }

  private static Event position(long timeMs) {
    return Event.position(timeMs, Field.lat(0), Field.lon(0));
  }

  private static Verdict breach(Limit limit, Verdict.Subject... contradicted) {
    return new Verdict(
        Verdict.LIMITS,
        0,
        START_MS,
        END_MS,
        Answer.VIOLATION,
        Evidence.COMPLETE,
        BOTH,
        List.of(),
        false,
        false,
        limit,
        List.of(contradicted),
        null);
  }

  private static ObjectNode header(List<String> proof) {
    return (ObjectNode) Json.MAPPER.readTree(proof.getFirst());
  }

  private static void edit(List<String> proof, Consumer<ObjectNode> change) {
    ObjectNode header = header(proof);
    change.accept(header);
    proof.set(0, header.toString());
  }

  private static Consumer<ObjectNode> places(UnaryOperator<List<PlaceSpec>> change) {
    return header -> {
      Mission shown = missionIn(header);
      List<RuleSpec> rules = new ArrayList<>(shown.rules());
      rules.set(0, rules.getFirst().withPlaces(change.apply(rules.getFirst().places())));
      header.put("mission", MissionCodec.encode(shown.withRules(rules)));
    };
  }

  private static Mission missionIn(JsonNode header) {
    return MissionCodec.decode(header.get("mission").binaryValue());
  }

  private static List<String> shownPlaces(List<String> proof) {
    return missionIn(header(proof)).rules().stream()
        .flatMap(rule -> rule.places().stream().map(PlaceSpec::name))
        .toList();
  }

  /** The header with its mission's bytes, in which names stand as they are. */
  private static String textOf(List<String> proof) {
    return proof.getFirst()
        + new String(header(proof).get("mission").binaryValue(), StandardCharsets.ISO_8859_1);
  }

  /** The site "ours" gets a second version, with a later permit, after the first window. */
  private static Mission mission() {
    Permit now = permit("job-now", START_MS);
    PlaceSpec tower =
        site("acme-tower", 9000)
            .withTerms(
                new PlaceTerms(
                    List.of(
                        new PlaceTerms.Layer(HeightBand.of(10, 20, HeightBand.Above.GROUND), null)),
                    null,
                    List.of()));
    List<PlaceSpec> sites =
        List.of(
            site("acme-plant", 20),
            site("ours", 0).withPermits(List.of(now)),
            site("acme-far", 5000).withPermits(List.of(permit("acme-job", START_MS))));
    Mission first =
        Field.mission(Field.agent("a0", 0).withKey(SignedFlight.key(0).publicBase64()))
            .endingAt(Mission.NO_END)
            .withAreas(List.of(site("acme-fence", 0)))
            .withRules(
                List.of(
                    new RuleSpec(
                        "jigsaw",
                        "collection",
                        RuleSpec.Scope.REACH,
                        sites,
                        10_000,
                        List.of("a", "b")),
                    new RuleSpec(
                        "crowding",
                        "occupancy",
                        RuleSpec.Scope.REACH,
                        List.of(tower),
                        0,
                        List.of())));
    List<Permit> later = List.of(now, permit("job-later", END_MS + 900_000));
    Mission stated = StatedMission.latest(first);
    List<RuleSpec> rules =
        stated.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        one -> one.name().equals("ours") ? one.withPermits(later) : one))
            .toList();
    return Amendment.apply(first, stated.withRules(rules), END_MS + 100_000).mission();
  }

  private static Permit permit(String name, long fromMs) {
    return new Permit(name, List.of("another-squad"), fromMs, fromMs + 10_000);
  }

  private static PlaceSpec site(String name, double eastM) {
    return new PlaceSpec(name, Field.square(eastM - 2, -2, 4), 0);
  }
}
