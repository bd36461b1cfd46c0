package jigsaw.api.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.control.Fleets;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.MissionItems;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;

/** Orders that a restore has lost mean the same when they are given again. */
class RepeatedOrderTest {
  private static final long FIRST_MS = 100_000;
  private static final long AGAIN_MS = 900_000;

  private final Mission first = Fleets.mission(2).withStored(agent -> agent == 3);
  private final Configuration backedUp =
      new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1));
  private final Configuration restored = Restores.doubting(backedUp, 0);

  @Test
  void oneThatWasForLaterHoldsUpNoOther() {
    RuleSpec rule = first.rules().getFirst();
    Mission fewer = first.withRules(List.of(rule.withPlaces(rule.places().subList(0, 9))));
    Administration.Change[] orders = {
      servingPeriod("a0", 500_000).standDown(true, 0),
      servingPeriod("a3", 400_000).resume(new Fix(0, 5, 5), 500),
      MissionChanges.enrolAgain("a1", "key", null, 300_000),
      MissionChanges.apply(fewer, 110_000)
    };

    Mission once = after(backedUp, FIRST_MS, orders);
    Mission again = after(restored, AGAIN_MS, orders);

    assertThat(again.rules()).isEqualTo(once.rules());
    assertThat(again.agents()).isEqualTo(once.agents());
    assertThat(again.history().services()).isEqualTo(once.history().services());
  }

  @Test
  void aDuePlanWaitsForItsLostCancellation() {
    Configuration planned = MissionChanges.retire("a0", 500_000).applyTo(backedUp, FIRST_MS).next();
    long plan = planned.plans().getFirst().id();

    assertThatThrownBy(
            () -> Plans.takeIn(plan).applyTo(Restores.doubting(planned, FIRST_MS), AGAIN_MS))
        .isInstanceOf(RefusedChangeException.class);
  }

  @Test
  void aPlansDigestOutlastsItsNumberAndIsNoOtherPlans() {
    Configuration renumbered = restored.audited(0, new Order("", "", "note", ""), List.of());

    assertThat(digestOfRetiring("a0", renumbered))
        .isEqualTo(digestOfRetiring("a0", backedUp))
        .isNotEqualTo(digestOfRetiring("a1", backedUp));
  }

  private static String digestOfRetiring(String agent, Configuration known) {
    Configuration next = MissionChanges.retire(agent, 500_000).applyTo(known, FIRST_MS).next();
    return next.plans().getFirst().digest(next.mission());
  }

  @Test
  void aGraceEndsWhenItFirstDidAndWhatWasSealedSinceIsNotBelieved() {
    Administration.Change rotation =
        KeyChanges.rotateUntil(Map.of("a0", "k0", "a1", "k1"), FIRST_MS, log -> log == 1);

    Configuration again = rotation.applyTo(restored, AGAIN_MS).next();

    assertThat(again.keys().of(first, 0).getLast().markersUntilMs()).isEqualTo(FIRST_MS);
    assertThat(again.mission().history().revocations()).containsOnlyKeys(1);
    assertThatThrownBy(() -> rotation.applyTo(backedUp, AGAIN_MS))
        .hasMessageContaining("has passed");
  }

  @Test
  void aResumeNeedsTheBaseThatItFirstHad() {
    assertThatThrownBy(
            () -> after(restored, AGAIN_MS, servingPeriod("a3", 400_000).resume(null, 500)))
        .isInstanceOf(RefusedChangeException.class)
        .hasMessageContaining("--at");
  }

  @Test
  void aStandDownAwaitsNoMarkerUnlessItIsANewOne() {
    Mission again =
        after(restored, AGAIN_MS, servingPeriod("a0", 50_000).standDown(false, AGAIN_MS));

    assertThat(again.service(0).standDowns().holds(50_000)).isTrue();
    assertThatThrownBy(
            () ->
                after(restored, AGAIN_MS, servingPeriod("a0", AGAIN_MS).standDown(false, AGAIN_MS)))
        .hasMessageContaining("--unheard");
  }

  @Test
  void oneWhoseTextIsCutInsideACharacterIsFoundInTheStoredLog() {
    String cut = "ticket " + Character.highSurrogate(0x1F6A8);
    Order order = new Order(cut, cut, "note", cut);
    byte[] delta = ConfigurationDelta.between(backedUp, backedUp.audited(0, order, List.of()));

    Configuration stored =
        ConfigurationDelta.read(List.of(backedUp), new ByteReader(delta)).orElseThrow();

    assertThat(stored.entryOf(order)).isPresent();
  }

  @Test
  void filesAreTheSameOnlyWithTheSameFirstStatesAndPositions() {
    List<AgentSpec> rows = first.agents();
    Stream<Mission> files =
        Stream.of(
            first,
            first.withStored(_ -> false),
            first.withAgents(rows.stream().map(row -> row.withStart(new Fix(0, 5, 5))).toList()));

    assertThat(files.map(one -> MissionItems.of(one).digest())).doesNotHaveDuplicates();
  }

  private StandDownOrders servingPeriod(String agent, long fromMs) {
    return new StandDownOrders(List.of(agent), "", fromMs, index -> Coverage.initial(first, index));
  }

  private static Mission after(Configuration known, long nowMs, Administration.Change... orders) {
    Configuration next = known;
    for (Administration.Change order : orders) {
      next = order.applyTo(next, nowMs).next();
    }
    return next.mission();
  }
}
