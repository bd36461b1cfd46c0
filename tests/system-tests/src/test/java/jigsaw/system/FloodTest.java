package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedSubscription;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Dialer;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.TlsDialer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * A broken agent sends all that three node processes will take, while a squad-mate's Violations are
 * timed.
 */
@Tag("slow")
class FloodTest {
  enum Flood {
    POSITIONS,
    LARGE_EVENTS,
    IN_AND_OUT_OF_A_FULL_CELL,
    LOSING_ITS_FIX,
    BEHIND_ITS_MARKER
  }

  private static final int CELLS = 16_000;
  private static final int PROBES = 15;
  private static final long MOST_WAIT_MS = 1000;
  private static final String PADDING = "{\"note\":\"" + "x".repeat(3000) + "\"}";

  private final Mission mission = mission(System.currentTimeMillis() / 1000 * 1000 - 10_000);
  private volatile boolean over;

  @TempDir private Path temp;

  /** One post, with windows of a second and as many cells as a large mission. */
  private static Mission mission(long startsMs) {
    Mission post = Posts.mission(1, startsMs, Mission.NO_END);
    RuleSpec crowding = post.rules().get(Posts.CROWDING);
    List<PlaceSpec> cells = new ArrayList<>();
    cells.add(new PlaceSpec("post", crowding.places().getFirst().shape(), 1));
    for (int cell = 1; cell < CELLS; cell++) {
      Envelope box = new Envelope(new Coordinate(cell % 128 * 10_000, cell / 128 * 10_000));
      box.expandBy(1000);
      cells.add(new PlaceSpec("cell-" + cell, new GeometryFactory().toGeometry(box), 3));
    }
    RuleSpec rule = new RuleSpec("crowding", "occupancy", crowding.scope(), cells, 0, List.of());
    return new Mission(
        post.name(),
        1,
        startsMs,
        Mission.NO_END,
        1000,
        40,
        post.agents(),
        post.areas(),
        List.of(rule));
  }

  @ParameterizedTest
  @EnumSource
  void delaysNoOtherAgent(Flood flood) throws Exception {
    LocalCluster cluster = LocalCluster.create(temp.resolve("cluster"), mission, 3, Ports.next());
    try (NettyHost host = new NettyHost(temp, Throwable::printStackTrace)) {
      cluster.up();
      Dialer dialer = new TlsDialer(cluster.folder().trust(), cluster.folder().placement().nodes());
      ScriptedAgent broken = new ScriptedAgent(mission, 0, dialer, host.newLoop("broken"));
      ScriptedAgent mate = new ScriptedAgent(mission, 2, dialer, host.newLoop("mate"));
      ClusterClient client = ClusterClient.connect(cluster.folder());
      BlockingQueue<Verdict> breaches = new LinkedBlockingQueue<>();
      try (FeedSubscription _ =
          client.watch(
              client.now(),
              record -> {
                if (record.verdict().rule() == Verdict.LIMITS
                    && record.verdict().place() == mate.index) {
                  breaches.add(record.verdict());
                }
              })) {
        Thread.sleep(3000);
        mate.connect(0).send(mate.positionAt(0, System.currentTimeMillis()));
        Thread flooding = Thread.ofPlatform().start(() -> flood(broken, flood));
        List<Long> waitsMs = new ArrayList<>();
        for (int probe = 0; probe < PROBES; probe++) {
          Thread.sleep(1000);
          waitsMs.add(breachAndWait(mate, breaches));
        }
        over = true;
        flooding.join();
        System.out.printf(
            "%s: %d events taken; waits %s ms%n", flood, broken.ackedEvents().size(), waitsMs);
        assertThat(waitsMs).allMatch(waitMs -> waitMs < MOST_WAIT_MS);
      }
    } finally {
      over = true;
      cluster.down();
    }
  }

  /** To collect a kind that it does not carry is a Violation in each window anew. */
  private static long breachAndWait(ScriptedAgent agent, BlockingQueue<Verdict> breaches)
      throws InterruptedException {
    long sentMs = System.currentTimeMillis();
    agent.send(agent.record(Event.collect(sentMs, Posts.latE7(0), Posts.LON_E7, "other", "")));
    assertThat(breaches.poll(10, TimeUnit.SECONDS)).as("the Violation").isNotNull();
    return System.currentTimeMillis() - sentMs;
  }

  private void flood(ScriptedAgent agent, Flood flood) {
    int perFrame = flood == Flood.LARGE_EVENTS ? 4 : 500;
    long nextSeq = 1;
    agent.connect(0);
    if (flood == Flood.BEHIND_ITS_MARKER) {
      agent.mark(mission.windowOf(System.currentTimeMillis()) - 1);
    }
    for (int node = 0; !over; LockSupport.parkNanos(100_000)) {
      if (!agent.isLinked()) {
        agent.connect(++node % 3);
        nextSeq = agent.ackedEvents().nextAbsent(1);
      }
      while (nextSeq < agent.ackedEvents().size() + 16L * perFrame) {
        Event[] frame = new Event[perFrame];
        for (int i = 0; i < perFrame; i++) {
          frame[i] = event(flood, nextSeq++);
        }
        agent.send(frame);
      }
    }
  }

  /** Its time follows from its number, so that a resend says the same. */
  private Event event(Flood flood, long seq) {
    long timeMs = mission.startsMs() + seq / 2000;
    int latE7 = flood != Flood.POSITIONS && seq % 2 == 0 ? Posts.latE7(0) : Posts.outsideLatE7(0);
    boolean fix = flood != Flood.LOSING_ITS_FIX || seq % 2 == 0;
    return new Event(
        seq,
        timeMs,
        EventType.POSITION,
        fix ? latE7 : 0,
        fix ? Posts.LON_E7 : 0,
        0,
        "",
        "",
        flood == Flood.LARGE_EVENTS ? PADDING : "");
  }
}
