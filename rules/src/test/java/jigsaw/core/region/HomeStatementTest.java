package jigsaw.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import org.junit.jupiter.api.Test;

class HomeStatementTest {
  private static final long ORDER_MS = Field.START_MS + 20_000;

  private final MissionSplit split = new MissionSplit(Borderland.mission(), Borderland.REGIONS);

  /** Its region was never asked to prepare, and may have shown Violations since. */
  @Test
  void anIntentThatIsHeardOfLateEndsACopyOnlyFromTheFencedWindow() {
    Mission east = follow(split.slice("east"), ORDER_MS + 30_000);
    assertThat(borderZones(east)).containsExactly(new Span(0, 0, ORDER_MS + 30_000));
  }

  @Test
  void aCopyThatWasEndedForAnIntentStaysEndedUntilTheOutcome() {
    Mission prepared =
        raising().copyInto(split.slice("east"), OptionalInt.empty(), ORDER_MS).mission();
    assertThat(borderZones(follow(prepared, ORDER_MS + 30_000)))
        .containsExactly(new Span(0, 0, ORDER_MS));
  }

  private Mission follow(Mission east, long fromMs) {
    return raising().copyInto(east, OptionalInt.of(0), fromMs).mission();
  }

  private HomeStatement raising() {
    Mission west = split.slice("west");
    Mission own = StatedMission.latest(west);
    List<RuleSpec> rules = new ArrayList<>(own.rules());
    rules.set(1, rules.get(1).withEachPlace(zone -> zone.withLimit(500)));
    Intent intent =
        Intent.between(
                "raise", west, Amendment.apply(west, own.withRules(rules), ORDER_MS).mission())
            .orElseThrow();
    Set<MissionItem> held = MissionParts.namesOf(split.slice("east"), "west");
    return new HomeStatement(
        2, false, MissionParts.named(west, held), List.of(intent.about(held)), List.of());
  }

  private static List<Span> borderZones(Mission slice) {
    return slice.rules().get(1).places().stream()
        .filter(zone -> zone.name().equals("border"))
        .map(PlaceSpec::span)
        .toList();
  }
}
