package jigsaw.mission.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.mission.PostedFleet;
import jigsaw.mission.ledger.Ledger;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class PageBuilderTest {
  private static final int WINDOWS = 30_000;

  private record View(Decider decider, Ledger ledger, long timeMs) implements ShardView {
    @Override
    public long revision() {
      return 1;
    }

    @Override
    public Selector selector() {
      throw new AssertionError("a page builder is given its selector");
    }
  }

  @Test
  void pagesSplitALongHistoryWithoutLosingOrRepeatingARun() {
    SimHost host = new World(1).addMachine().host();
    PostedFleet fleet = new PostedFleet(World.START_MS, WINDOWS);
    Mission mission = fleet.mission();
    View view =
        new View(
            new Decider(new Rulebook(mission), (rule, place) -> true),
            new Ledger(host.disk("ledger")),
            mission.endsMs());
    view.decider.decide(view.timeMs);
    List<Verdict> history = new ArrayList<>();
    for (int place = 0; place < PostedFleet.POSTS; place++) {
      for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
        Verdict.Subject about =
            new Verdict.Subject(0, place, mission.startOf(window), mission.endOf(window));
        history.add(
            window % 2 == 0
                ? Verdict.clear(about, false)
                : Verdict.violation(
                    about,
                    Evidence.COMPLETE,
                    List.of(new EventRange(0, window, window)),
                    List.of()));
        view.ledger.append(List.of(history.getLast()), 0);
      }
    }
    List<Integer> inShardZero = Collections.nCopies(PostedFleet.POSTS, 0);
    Selector selector =
        new Selector(
            mission,
            new Placement(
                1,
                List.of(),
                1,
                List.of(),
                List.of(List.of(0)),
                List.of(),
                List.of(inShardZero, inShardZero)));

    List<ScanPage> pages = new ArrayList<>();
    for (ScanPage.Resume from = ScanPage.Resume.START;
        from != null;
        from = pages.getLast().next()) {
      PageBuilder page =
          new PageBuilder(
              new ShardQuery.Scan(
                  0, new Selection(0, "", 0, Mission.NO_END), ShardQuery.Detail.FULL, from),
              selector,
              0);
      while (page.copyNext(view)) {}
      ByteWriter out = new ByteWriter();
      page.write(out);
      pages.add(ScanPage.read(new ByteReader(out.toBytes())));
    }
    assertThat(pages.size()).isGreaterThan(PostedFleet.POSTS);
    assertThat(pages.stream().flatMap(page -> page.verdicts().stream()).toList())
        .isEqualTo(history);
  }
}
