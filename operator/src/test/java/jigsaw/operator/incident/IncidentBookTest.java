package jigsaw.operator.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.HomeStatement;
import jigsaw.core.region.Intent;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class IncidentBookTest {
  private static final Geometry POINT = new GeometryFactory().createPoint(new Coordinate(1, 1));
  private static final Mission MISSION =
      new Mission(
          "m",
          1,
          0,
          Mission.NO_END,
          10_000,
          30,
          IntStream.range(0, 40)
              .mapToObj(
                  i -> new AgentSpec("a" + i, "squad", "north", null, 1, List.of(), 0, 1, -1, ""))
              .toList(),
          List.of(),
          List.of(
              new RuleSpec(
                  "crowding",
                  "occupancy",
                  RuleSpec.Scope.REACH,
                  List.of(new PlaceSpec("p", POINT, 3), new PlaceSpec("q", POINT, 3)),
                  0,
                  List.of())));
  private static final List<Missing> WHOLE_SQUAD =
      IntStream.range(0, 40)
          .mapToObj(agent -> new Missing(agent, 1, Missing.OPEN, 0, Missing.Cause.SILENT))
          .toList();

  private IncidentBook book = new IncidentBook();
  private long nowMs = 1_000_000;

  @Test
  void aBreachByGuestsAloneConcernsItsOwner() {
    Mission slice = MISSION.withHomes(new Homes("south", Map.of(), Map.of("squad", "north")));
    book.accept(slice, new Names(slice), 0, violation(1), nowMs);
    assertThat(only().concerns(List.of("south"))).isTrue();
  }

  @Test
  void aBreachGoesOnThroughUnknownWindowsAndEndsOnlyAtAClear() {
    hear(violation(1));
    String id = only().id();
    hear(Verdict.unknown(windows(0, 2, 300), Evidence.INCOMPLETE, WHOLE_SQUAD, false));
    hear(violation(300));
    assertThat(only())
        .extracting(Incident::id, Incident::toMs, Incident::resolvedMs)
        .containsExactly(id, 3_010_000L, 0L);
    hear(Verdict.clear(windows(0, 301, 302), false));
    assertThat(only()).extracting(Incident::id, Incident::resolvedMs).containsExactly(id, nowMs);
  }

  @Test
  void theIdStaysWithItsFirstWindowWhenLateEvidenceSplitsABreach() {
    hear(violation(30));
    String id = only().id();
    hear(violation(5));
    hear(Verdict.clear(windows(0, 6, 8), false));
    hear(Verdict.clear(windows(0, 8, 30), false));
    assertThat(book.incidents(nowMs))
        .extracting(
            one -> one.id().equals(id),
            Incident::fromMs,
            Incident::toMs,
            one -> one.resolvedMs() != 0)
        .containsExactlyInAnyOrder(
            tuple(true, 300_000L, 310_000L, false), tuple(false, 50_000L, 60_000L, true));
  }

  /** The place moves from shard 0 to shard 1 at window 10, and either may decide first. */
  @ParameterizedTest
  @ValueSource(longs = {-40_000, 0, 40_000})
  void aBreachAcrossAMoveHasOneIdWhicheverShardIsHeardFirst(long laterByMs) {
    RuleSpec rule = MISSION.rules().getFirst();
    PlaceSpec place = rule.places().getFirst();
    Mission moved =
        MISSION.withRules(
            List.of(
                rule.withPlaces(
                    List.of(
                        place.during(new Span(0, 0, 100_000)),
                        place.during(new Span(1, 100_000, Mission.NO_END))))));
    List<String> paged = new ArrayList<>();
    List<Map<String, String>> leadsTo = new ArrayList<>();
    for (int first = 0; first < 2; first++) {
      book = new IncidentBook();
      for (int shard : List.of(first, 1 - first)) {
        for (int window : List.of(7 + 4 * shard, 8 + 4 * shard)) {
          Verdict record = violation(window).renumbered((of, n) -> of == 0 ? shard : n);
          book.accept(moved, new Names(moved), shard, record, nowMs + shard * laterByMs);
        }
        if (shard == first) {
          paged.add(only().id());
        }
      }
      leadsTo.add(
          book.incidents(nowMs).stream()
              .collect(
                  Collectors.toMap(
                      Incident::id, one -> one.isMerged() ? one.course().mergedInto() : one.id())));
    }

    String kept = paged.get(laterByMs < 0 ? 1 : 0);
    assertThat(leadsTo).containsOnly(Map.of(paged.get(0), kept, paged.get(1), kept));
  }

  @Test
  void aSquadsOutageIsOneIncidentUntilEveryPlaceIsSettled() {
    hear(Verdict.unknown(windows(0, 1, 2), Evidence.INCOMPLETE, WHOLE_SQUAD, true));
    hear(Verdict.unknown(windows(1, 1, 3), Evidence.INCOMPLETE, WHOLE_SQUAD, true));
    hear(Verdict.clear(windows(0, 1, 2), false));
    hear(Verdict.clear(windows(1, 1, 2), false));
    assertThat(only())
        .extracting(Incident::kind, Incident::resolvedMs)
        .containsExactly(Incident.Kind.BLOCKED, 0L);
    hear(Verdict.clear(windows(1, 2, 3), false));
    assertThat(only().resolvedMs()).isEqualTo(nowMs);
  }

  @Test
  void aSquadThatIsBackIsNotChasedWhileItsPlacesWaitForOtherReasons() {
    hear(Verdict.unknown(windows(0, 1, 3), Evidence.INCOMPLETE, WHOLE_SQUAD, true));
    hear(Verdict.unknown(windows(1, 1, 3), Evidence.INCOMPLETE, WHOLE_SQUAD, true));
    List<Missing> onTime = List.of(new Missing(0, 9, Missing.OPEN, 30_000, Missing.Cause.SILENT));

    hear(Verdict.unknown(windows(0, 3, 4), Evidence.INCOMPLETE, onTime, false));
    assertThat(only().resolvedMs()).isZero();
    hear(
        Verdict.violation(
            windows(1, 3, 4), Evidence.INCOMPLETE, List.of(new EventRange(0, 1, 1)), onTime));

    assertThat(book.incidents(nowMs))
        .filteredOn(one -> one.kind() == Incident.Kind.BLOCKED)
        .singleElement()
        .extracting(Incident::resolvedMs)
        .isEqualTo(nowMs);
  }

  @Test
  void lostEvidenceAndAContradictedClearNeverResolve() {
    List<Missing> blind = List.of(new Missing(0, 1, 1, 0, Missing.Cause.BLIND));
    hear(Verdict.unknown(windows(0, 1, 2), Evidence.LOST, blind, true));
    hear(Verdict.clear(windows(1, 1, 2), true));
    hear(Verdict.clear(windows(0, 2, 9), false));
    hear(Verdict.clear(windows(1, 2, 9), false));
    assertThat(book.incidents(nowMs))
        .extracting(Incident::kind, Incident::resolvedMs)
        .containsExactlyInAnyOrder(
            tuple(Incident.Kind.LOST, 0L), tuple(Incident.Kind.CONTRADICTION, 0L));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aBreachAtAForeignPlaceEndsWithThePlaceAndNotWithItsCopy(boolean removes, boolean commits) {
    MissionSplit split = new MissionSplit(Borderland.mission(), Borderland.REGIONS);
    Mission west = split.slice("west");
    Mission own = StatedMission.latest(west);
    long orderMs = west.startsMs() + west.windowMs();
    List<RuleSpec> rules = new ArrayList<>(own.rules());
    RuleSpec cells = rules.removeLast();
    if (!removes) {
      rules.add(cells.withEachPlace(cell -> cell.withLimit(0)));
    }
    Mission ordered = Amendment.apply(west, own.withRules(rules), orderMs).mission();
    Set<MissionItem> held = MissionParts.namesOf(split.slice("east"), "west");
    List<Intent> pending =
        commits
            ? List.of()
            : List.of(Intent.between("order", west, ordered).orElseThrow().about(held));
    Mission east =
        new HomeStatement(
                2, false, MissionParts.named(commits ? ordered : west, held), pending, List.of())
            .copyInto(split.slice("east"), OptionalInt.empty(), orderMs)
            .mission();
    Names names = new Names(east);
    Verdict.Subject before =
        new Verdict.Subject(2, names.placeNamed(2, "border"), west.startsMs(), orderMs);

    book.accept(
        east,
        names,
        0,
        Verdict.violation(before, Evidence.INCOMPLETE, List.of(new EventRange(1, 1, 1)), List.of()),
        orderMs);

    assertThat(book.incidents(orderMs + 60_000))
        .extracting(Incident::resolvedMs)
        .containsExactly(commits ? orderMs : 0);
  }

  /** Restarts the book after every record, so that each test also covers its saved form. */
  private void hear(Verdict record) {
    book.accept(MISSION, new Names(MISSION), 0, record, ++nowMs);
    ByteWriter saved = new ByteWriter();
    book.write(saved);
    book = IncidentBook.read(new ByteReader(saved.toBytes())).orElseThrow();
  }

  private Incident only() {
    assertThat(book.incidents(nowMs)).hasSize(1);
    return book.incidents(nowMs).getFirst();
  }

  private static Verdict violation(long window) {
    return Verdict.violation(
        windows(0, window, window + 1),
        Evidence.INCOMPLETE,
        List.of(new EventRange(0, 1, 1)),
        List.of());
  }

  private static Verdict.Subject windows(int place, long from, long to) {
    return new Verdict.Subject(0, place, MISSION.startOf(from), MISSION.startOf(to));
  }
}
