package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;

/** e-2 is at home in east, and a guest in west. */
class TwinBreachesTest {
  private final MissionSplit split = new MissionSplit(Borderland.mission(), Borderland.REGIONS);
  private final List<Verdict> listed = new ArrayList<>();
  private final TwinBreaches twins =
      new TwinBreaches(
          new ProofOverlay.Sink() {
            @Override
            public void verdicts(VerdictJson names, List<Verdict> records) {
              listed.addAll(records);
            }

            @Override
            public void unavailable(VerdictJson names, Verdict.Subject windows) {
              throw new AssertionError(windows);
            }
          });

  @Test
  void theNeighboursRecordStandsForItsWindowAndLosesNoEvent() throws IOException {
    give("east", breach("east", 0, 3, Limit.STOOD_DOWN, 1, 9));
    give("west", breach("west", 1, 2, Limit.STOOD_DOWN, 4, 4));
    twins.finish();

    assertThat(listed)
        .containsExactly(
            breach("east", 0, 1, Limit.STOOD_DOWN, 1, 9),
            breach("west", 1, 2, Limit.STOOD_DOWN, 1, 9),
            breach("east", 2, 3, Limit.STOOD_DOWN, 1, 9));
  }

  @Test
  void otherWindowsAndLimitsStay() throws IOException {
    Verdict abroad = breach("west", 1, 2, Limit.STOOD_DOWN, 4, 4);
    Verdict earlier = breach("east", 0, 1, Limit.STOOD_DOWN, 1, 1);
    Verdict ofSpeed = breach("east", 1, 2, Limit.SPEED, 3, 4);
    give("west", abroad);
    give("east", earlier, ofSpeed);
    twins.finish();

    assertThat(listed).containsExactlyInAnyOrder(abroad, earlier, ofSpeed);
  }

  private void give(String region, Verdict... records) throws IOException {
    twins.verdicts(new VerdictJson(split.slice(region)), List.of(records));
  }

  private Verdict breach(String region, int from, int to, Limit broke, long first, long last) {
    Mission slice = split.slice(region);
    int agent = new Roster(slice).agentNamed("e-2");
    long fromMs = slice.startOf(slice.firstWindow() + from);
    long toMs = slice.startOf(slice.firstWindow() + to);
    return Verdict.limits(
        agent,
        fromMs,
        toMs,
        broke,
        List.of(new EventRange(agent, first, last)),
        slice.isGuest(agent) ? List.of(new Verdict.Subject(0, 0, fromMs, toMs)) : List.of());
  }
}
