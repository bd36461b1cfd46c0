package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.scope.BriefingUpdate;
import jigsaw.core.spec.Mission;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.sim.World;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * Three replicas with one shared memory, which fail the test if the agent ever contradicts itself.
 */
public final class FakeSquad {
  record Arrival(int node, long atMs, FromAgent.Events frame) {}

  public final NavigableMap<Long, Event> events = new TreeMap<>();
  public final NavigableMap<Long, Marker> markers = new TreeMap<>();
  final Map<Long, Long> markerArrivalsMs = new HashMap<>();
  final List<Arrival> arrivals = new ArrayList<>();
  final Set<Integer> withholding = new HashSet<>();
  final Set<Integer> uninformed = new HashSet<>();
  final Set<Integer> hanging = new HashSet<>();
  final Set<Integer> refusing = new HashSet<>();
  final Map<Integer, FromAgent.Follow> followed = new HashMap<>();
  final Set<Integer> polled = new HashSet<>();
  final List<Link> links = new ArrayList<>();
  long creditBytes = 64 << 10;
  public long welcomeDelayMs;
  public long pongDelayMs;

  /** What is due later is rejected. */
  long endsMs = Mission.NO_END;

  /** The same for markers alone. */
  long marksThroughMs = Mission.NO_END;

  int hellos;
  int pings;
  int longestFrameBytes;
  int newestVersion = FromAgent.VERSION;

  /** It is less than the newest until the cluster is finalized. */
  int grantedVersion = FromAgent.VERSION;

  public int futureRejections;
  boolean conflicting;

  /** The marker before which all has expired. No other account of it is acknowledged. */
  @Nullable Marker base;

  /** Frames of the replay lane wait here while this is set, as in a node that is far behind. */
  boolean queueingReplay;

  final List<FromAgent.Events> queuedReplay = new ArrayList<>();

  private final World world;
  private Mission mission;
  private long placementVersion = 1;
  private long history;
  private VerifyingKey key;

  public FakeSquad(World world, Mission mission) {
    this.world = world;
    this.mission = mission;
    key = VerifyingKey.fromBase64(mission.agents().getFirst().key());
    for (int i = 0; i < 3; i++) {
      int node = i;
      world
          .addMachine()
          .boot(
              host -> {
                Loop loop = host.newLoop("squad");
                host.accept(loop, link -> new Replica(node, loop, link));
              });
    }
  }

  /** It has had that mission and its key from before the agent's start. */
  void rotateTo(Mission changed) {
    mission = changed;
    key = VerifyingKey.fromBase64(changed.agents().getFirst().key());
  }

  /** Tells the agent that the mission has changed. */
  void follow(Mission changed) {
    mission = changed;
    placementVersion++;
    links.forEach(this::announce);
  }

  /** Forgets all since that time, as after a restore, and goes on under that mission. */
  void restore(long backupMs, Mission then) {
    forgetSince(backupMs);
    mission = then;
    placementVersion = world.wallMs();
    history = placementVersion;
  }

  /** Starts again from older disks, and tells nobody. */
  void forgetSince(long timeMs) {
    List.copyOf(links).forEach(Link::close);
    links.clear();
    events.values().removeIf(event -> event.timeMs() >= timeMs);
    markers.keySet().removeIf(window -> mission.endOf(window) > timeMs);
  }

  void finalizeUpgrade() {
    grantedVersion = newestVersion;
    links.forEach(link -> link.send(new ToAgent.Upgrade(grantedVersion).encode()));
  }

  void tellMirrored(long throughSeq) {
    links.forEach(link -> link.send(new ToAgent.Mirrored(throughSeq).encode()));
  }

  public void tell(ToAgent.News news) {
    links.forEach(link -> link.send(news.encode()));
  }

  void tellOfPartner() {
    links.forEach(link -> link.send(new ToAgent.Partner("r", List.of()).encode()));
  }

  private void announce(Link link) {
    if (history > 0) {
      link.send(new ToAgent.Stamp(new HistoryStamp(history, 0, 0, 0)).encode());
    }
    if (placementVersion > 1) {
      link.send(ToAgent.Moved.of(Rig.PLACEMENT.withVersion(placementVersion), 0).encode());
    }
  }

  /** The first arrival of an event. */
  Arrival arrivalOf(long seq) {
    return arrivalsOf(seq).getFirst();
  }

  List<Arrival> arrivalsOf(long seq) {
    return arrivals.stream()
        .filter(each -> each.frame.batch().firstSeq() <= seq && seq <= each.frame.batch().lastSeq())
        .toList();
  }

  public List<Event> blinds() {
    return events.values().stream().filter(event -> event.type() == EventType.BLIND).toList();
  }

  /** The log has no hole, never runs backwards, and each marker is true of it. */
  public void assertSealed() {
    assertThat(events.lastKey()).isEqualTo(events.size());
    assertThat(events.values()).extracting(Event::timeMs).isSorted();
    DigestChain chain = new DigestChain(mission.windowMs());
    Deque<Event> rest = new ArrayDeque<>(events.values());
    assertThat(markers).isNotEmpty();
    for (Marker marker : markers.values()) {
      while (!rest.isEmpty() && rest.getFirst().timeMs() < mission.endOf(marker.window())) {
        chain.add(rest.remove());
      }
      assertThat(marker.lastSeq()).isEqualTo(events.size() - rest.size());
      assertThat(marker.digest()).isEqualTo(chain.close());
    }
  }

  private final class Replica implements Link.Handler {
    private final int node;
    private final Loop loop;
    private final Link link;
    private final long[] receivedBytes = new long[2];
    private Credit granted = new Credit(0, 0);

    Replica(int node, Loop loop, Link link) {
      this.loop = loop;
      this.node = node;
      this.link = link;
      links.add(link);
    }

    @Override
    public void onFrame(byte[] frame) {
      longestFrameBytes = Math.max(longestFrameBytes, frame.length);
      switch (FromAgent.decode(0, frame)) {
        case FromAgent.Seek _ -> throw new AssertionError("the squad has no partner to ask");
        case FromAgent.Hello _ when hanging.contains(node) -> {}
        case FromAgent.Hello _ when refusing.contains(node) -> {
          hellos++;
          link.send(new ToAgent.Refused(ToAgent.Refused.Cause.BUSY, "cut off").encode());
        }
        case FromAgent.Hello hello when hello.version() > newestVersion ->
            link.send(
                new ToAgent.Refused(
                        ToAgent.Refused.Cause.PROTOCOL,
                        "the agent protocol has version %d, not 4 to %d"
                            .formatted(hello.version(), newestVersion))
                    .encode());
        case FromAgent.Hello hello -> {
          hellos++;
          assertThat(key.signed(hello, link.binding())).isTrue();
          loop.schedule(
              welcomeDelayMs * 1000,
              () -> {
                link.send(
                    new ToAgent.Welcome(
                            Math.min(hello.version(), grantedVersion), world.wallMs(), grant())
                        .encode());
                announce(link);
              });
        }
        case FromAgent.Inquiry _ when uninformed.contains(node) -> {}
        case FromAgent.Inquiry _ -> {
          RangeSet held = new RangeSet();
          events.keySet().forEach(seq -> held.add(seq, seq));
          RangeSet marked = markers.isEmpty() ? new RangeSet() : RangeSet.of(0, markers.lastKey());
          link.send(new ToAgent.Holdings(held, marked).encode());
        }
        case FromAgent.Ask ask -> answer(ask);
        case FromAgent.Follow request -> {
          assertThat(Math.min(newestVersion, grantedVersion)).isGreaterThanOrEqualTo(7);
          followed.put(node, request);
        }
        case FromAgent.Polling(boolean allowed) -> {
          polled.remove(node);
          if (allowed) {
            polled.add(node);
          }
        }
        case FromAgent.Ping _ -> {
          pings++;
          loop.schedule(
              pongDelayMs * 1000, () -> link.send(new ToAgent.Pong(loop.wallMs()).encode()));
        }
        case FromAgent.Events sent -> {
          charge(sent.lane(), frame);
          if (queueingReplay && sent.lane() == Lane.REPLAY) {
            queuedReplay.add(sent);
          } else {
            take(sent);
          }
        }
        case FromAgent.Markers sent -> {
          charge(sent.lane(), frame);
          sent.markers().forEach(this::take);
        }
      }
    }

    @Override
    public void onClose() {
      links.remove(link);
    }

    private void answer(FromAgent.Ask ask) {
      int known = ask.changeNumber();
      ByteWriter update = new ByteWriter();
      if (known < mission.changeNumber() || known == 0) {
        BriefingUpdate news =
            new BriefingUpdate(
                mission, Math.min(known, mission.changeNumber()), mission.agents().size() - 1);
        update.raw(news.places()).raw(news.roster());
      }
      int number = Math.max(known, mission.changeNumber());
      link.send(new ToAgent.Page(placementVersion, ask, number, true, update.toBytes()).encode());
    }

    private void charge(Lane lane, byte[] frame) {
      assertThat(receivedBytes[lane.ordinal()]).isLessThan(granted.limit(lane));
      receivedBytes[lane.ordinal()] += frame.length;
    }

    private void take(FromAgent.Events sent) {
      EventBatch batch = sent.batch();
      RangeSet numbers = RangeSet.of(batch.firstSeq(), batch.lastSeq());
      if (base != null && batch.firstSeq() <= base.lastSeq()) {
        RangeSet expired = numbers.within(1, base.lastSeq());
        link.send(new ToAgent.Expired(expired, new RangeSet(), base.window()).encode());
        answer(numbers.minus(expired), new RangeSet(), 0);
      } else if (answer(numbers, new RangeSet(), batch.last().timeMs())) {
        arrivals.add(new Arrival(node, world.wallMs(), sent));
        for (Event event : batch.events()) {
          assertThat(events.computeIfAbsent(event.seq(), _ -> event)).isEqualTo(event);
        }
      }
    }

    private void take(Marker marker) {
      assertThat(key.signed(mission.name(), "robot", marker)).isTrue();
      assertThat(marker.reported() == null || Math.min(newestVersion, grantedVersion) >= 7)
          .isTrue();
      long window = marker.window();
      RangeSet own = RangeSet.of(window, window);
      if (base != null && window < base.window()) {
        link.send(new ToAgent.Expired(new RangeSet(), own, base.window()).encode());
        answer(new RangeSet(), new RangeSet(), 0);
      } else if (base != null && window == base.window() && !base.sameAccount(marker)) {
        ToAgent.Reject.Cause cause = ToAgent.Reject.Cause.CONFLICT;
        link.send(new ToAgent.Reject(cause, new RangeSet(), own, loop.wallMs()).encode());
      } else if (answer(new RangeSet(), own, mission.endOf(window))) {
        assertThat(markers.computeIfAbsent(window, _ -> marker).sameAccount(marker)).isTrue();
        markerArrivalsMs.putIfAbsent(window, world.wallMs());
      }
    }

    private boolean answer(RangeSet numbers, RangeSet windows, long dueMs) {
      boolean future = dueMs > loop.wallMs() + 100;
      if (dueMs > endsMs || (numbers.isEmpty() && dueMs > marksThroughMs)) {
        ToAgent.Reject.Cause cause = ToAgent.Reject.Cause.OUTSIDE_MISSION;
        link.send(new ToAgent.Reject(cause, numbers, windows, loop.wallMs()).encode());
        return false;
      }
      if (future || conflicting) {
        futureRejections += future ? 1 : 0;
        ToAgent.Reject.Cause cause =
            future ? ToAgent.Reject.Cause.FUTURE_DATED : ToAgent.Reject.Cause.CONFLICT;
        link.send(new ToAgent.Reject(cause, numbers, windows, loop.wallMs()).encode());
        return false;
      }
      if (!withholding.contains(node)) {
        link.send(new ToAgent.Ack(numbers, windows, grant()).encode());
      }
      return true;
    }

    private Credit grant() {
      granted = new Credit(receivedBytes[0] + creditBytes, receivedBytes[1] + creditBytes);
      return granted;
    }
  }
}
