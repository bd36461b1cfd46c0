package jigsaw.swarm.play;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.agent.news.WouldBreak;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Times;
import jigsaw.host.Dialer;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.Transport;
import jigsaw.swarm.proxy.FaultProxy;
import jigsaw.swarm.proxy.ProxyLink;

/** One loop's agents, with their proxy and their player. */
final class Share {
  /** The trace is all that happened, so a feed is never silent, and it has room for all of it. */
  private static final AgentSettings SETTINGS =
      new AgentSettings(AgentSettings.MAX_SPOOL_BYTES, Event.MAX_TIME_MS);

  /** The whole fleet connects at this pace, which a small cluster can follow. */
  private static final int CONNECTS_PER_S = 1500;

  /** A look goes through every agent, and lines wait meanwhile. */
  private static final int WATCH_S = 5;

  private static final long WATCH_MICROS = WATCH_S * 1_000_000L;
  private static final int NEVER_REACHED_S = 10;
  private static final int OUT_OF_TOUCH_S = 60;
  private static final NewsUse NEWS = NewsUse.ofThisProcess();

  /** What a process's shares have in common. */
  record Stage(SwarmRun run, Host host, Enrolments enrolments, WorkerOutput output) {}

  /** What a player plays on. It has a group for each region. */
  record Cast(Loop loop, List<AgentGroup> groups, List<Unit> units, TraceClock clock) {
    boolean accepting() {
      for (int group = 0; group < groups.size(); group++) {
        if (!groups.get(group).accepting()) {
          return false;
        }
      }
      return true;
    }
  }

  private final Stage stage;
  private final int index;
  private final Tally tally = new Tally();
  private final Set<WouldBreak> refusedAt = new HashSet<>();
  private final Cast cast;
  private int neverReachedS;
  private int outOfTouchS;
  private long connectionsBeforeLive;

  Share(Stage stage, int index) {
    this.stage = stage;
    this.index = index;
    Loop loop = stage.host().newLoop("agents-" + index);
    FaultProxy proxy = new FaultProxy(index, Transport.eventsOf(loop));

    TraceClock clock = new TraceClock();
    RewindingLoop ticking = new RewindingLoop(new TickingLoop(loop), clock);
    Host host =
        Forwarding.withDisks(
            stage.host(), disk -> new TimedDisk(disk, stage.run().liveFromMs(), tally.syncs));
    Enrolments enrolments = stage.enrolments();
    List<AgentGroup> groups = new ArrayList<>();
    Map<Integer, Unit> units = new TreeMap<>();
    Map<String, List<Integer>> byHome =
        stage.run().layout().agentsOf(index).stream()
            .collect(Collectors.groupingBy(enrolments::homeOf));
    byHome.forEach(
        (home, agents) -> {
          Enrolments.Region region = enrolments.region(home);
          Mission mission = region.rulebook().mission();
          List<Member> members = new ArrayList<>();
          List<ProxyLink> links = new ArrayList<>();
          List<LazyFeed> feeds = new ArrayList<>();
          for (int agent : agents) {
            ProxyLink link = proxy.newLink();
            Dialer dialer =
                on(
                    loop,
                    region
                        .dialer()
                        .through(
                            node ->
                                proxy.entrance(link, resolved(region.dialer().addressOf(node)))));
            links.add(link);
            LazyFeed feed = new LazyFeed(ticking, tally.lateness);
            feeds.add(feed);
            members.add(
                new Member(
                    enrolments.indexAtHome(agent),
                    enrolments.keyOf(agent),
                    feed.watching(dialer),
                    feed));
          }
          AgentGroup.Setup setup =
              new AgentGroup.Setup(
                  region.rulebook(),
                  region.placement(),
                  SETTINGS,
                  ticking::clockMs,
                  mission.endsMs());
          AgentGroup group =
              new AgentGroup(
                  host,
                  ticking,
                  "spool-" + index + "-" + groups.size(),
                  setup,
                  members,
                  new Reporter(mission));
          groups.add(group);
          for (int i = 0; i < members.size(); i++) {
            feeds.get(i).feed(group.agents().get(i), group::accepting);
            Unit unit = new Unit(feeds.get(i), links.get(i), NEWS != NewsUse.NONE);
            units.put(agents.get(i), unit);
            if (NEWS.compareTo(NewsUse.PROMPT) >= 0) {
              unit.agent().guard().expectQuestions();
            }
            if (NEWS == NewsUse.UNLESS_BREACH) {
              feeds.get(i).refuseBreaches((action, breach) -> tellRefusal(unit, action, breach));
            }
          }
        });
    cast = new Cast(loop, groups, List.copyOf(units.values()), clock);
  }

  /** Starts to play, and gives the tally at the end. */
  CompletableFuture<byte[]> play(Lines trace, int burstMs) {
    SwarmRun run = stage.run();
    Player player = new Player(cast, stage.enrolments().whole(), trace, burstMs, tally, run);
    cast.loop()
        .execute(
            () ->
                cast.groups()
                    .forEach(group -> group.start(1000L * run.layout().agents() / CONNECTS_PER_S)));
    CompletableFuture<Void> finished = player.start();
    cast.loop().schedule(WATCH_MICROS, () -> watch(player, finished));
    long untilLiveMicros = Math.max(0, run.liveFromMs() * 1000 - SharedClock.nowMicros());
    cast.loop().schedule(untilLiveMicros, () -> connectionsBeforeLive = connections());
    return finished.thenApplyAsync(_ -> finalTally(), cast.loop());
  }

  /** Only the first at each place is told, since a full zone refuses many a second. */
  private void tellRefusal(Unit unit, Event action, WouldBreak breach) {
    if (refusedAt.add(breach)) {
      String deed =
          action.type() == EventType.COLLECT
              ? "collect " + action.label()
              : action.type() == EventType.EMIT ? "emit " + action.value() : action.label();
      stage
          .output()
          .send(
              WorkerOutput.Kind.REFUSAL,
              "%s  %s did not %s, since that would break %s at %s"
                  .formatted(
                      Times.format(action.timeMs()),
                      unit.agent().rows().latest().name(),
                      deed,
                      breach.rule(),
                      breach.place()));
    }
  }

  /** Hears the agents of one region, whose mission numbers them. */
  private final class Reporter implements GroupListener {
    private final Mission mission;

    /** By agent. What a node says that it lacks is sent, and so acknowledged, again. */
    private final Map<Integer, RangeSet> acknowledged = new HashMap<>();

    Reporter(Mission mission) {
      this.mission = mission;
    }

    @Override
    public void acknowledged(int agent, long firstSeq, long lastSeq) {
      RangeSet own = acknowledged.computeIfAbsent(agent, _ -> new RangeSet());
      long before = own.size();
      own.add(firstSeq, lastSeq);
      tally.acknowledged += own.size() - before;
      if (stage.run().wantsAcks()) {
        String name = mission.agents().get(agent).name();
        stage.output().acknowledged(name, firstSeq, lastSeq);
      }
    }

    @Override
    public void expired(int agent, RangeSet events) {
      tally.expired += events.size();
    }

    @Override
    public void trouble(Trouble trouble) {
      // A link that is refused may yet be opened elsewhere, and if not the swarm gives up.
      boolean lasting =
          trouble.kind() != Trouble.Kind.REFUSED && trouble.kind() != Trouble.Kind.UNMIRRORED;
      stage
          .output()
          .send(lasting ? WorkerOutput.Kind.PROBLEM : WorkerOutput.Kind.WARNING, trouble.message());
    }
  }

  /** Tells the progress, and gives up on a cluster that is not there. */
  private void watch(Player player, CompletableFuture<Void> finished) {
    List<Unit> inTouch = cast.units().stream().filter(Unit::inTouch).toList();
    long linked = inTouch.stream().filter(unit -> unit.agent().linkCount() > 0).count();
    boolean neverReached = !inTouch.isEmpty() && connections() == 0;
    List<Unit> awaited =
        player.waiting()
            ? inTouch.stream().filter(unit -> !unit.agent().allAnswered()).toList()
            : List.of();
    boolean outOfTouch =
        player.waiting()
            && (awaited.isEmpty() ? inTouch : awaited)
                .stream().allMatch(unit -> unit.agent().linkCount() == 0);
    neverReachedS = neverReached ? neverReachedS + WATCH_S : 0;
    outOfTouchS = outOfTouch && !inTouch.isEmpty() ? outOfTouchS + WATCH_S : 0;
    if (neverReachedS >= NEVER_REACHED_S) {
      unreachable("no node has accepted a connection in " + NEVER_REACHED_S + " s");
    } else if (outOfTouchS >= OUT_OF_TOUCH_S) {
      unreachable("agents that are not jammed have had no link for " + OUT_OF_TOUCH_S + " s");
    }
    String counts = index + " " + tally.events + " " + tally.acknowledged + " " + linked;
    stage.output().send(WorkerOutput.Kind.PROGRESS, counts);
    if (!finished.isDone()) {
      cast.loop().schedule(WATCH_MICROS, () -> watch(player, finished));
    }
  }

  private void unreachable(String cause) {
    stage.output().send(WorkerOutput.Kind.UNREACHABLE, cause);
  }

  private byte[] finalTally() {
    for (Unit unit : cast.units()) {
      tally.heldByJammed += unit.inTouch() ? 0 : unit.agent().unacknowledgedEvents();
      tally.sentBytes += unit.link().outwardBytes();
      tally.receivedBytes += unit.link().inwardBytes();
    }
    tally.handshakes = connections() - connectionsBeforeLive;
    return tally.encode();
  }

  private long connections() {
    return cast.units().stream().mapToLong(unit -> unit.link().connections()).sum();
  }

  /** Sockets live on the real loop, behind the agents' {@link TickingLoop}. */
  private static Dialer on(Loop loop, Dialer dialer) {
    return new Dialer() {
      @Override
      public Runnable dial(int node, Loop ticking, Consumer<Link> opened, Link.Handler handler) {
        return dialer.dial(node, loop, opened, handler);
      }

      @Override
      public void learn(int node, String name, String host, int port) {
        dialer.learn(node, name, host, port);
      }

      @Override
      public Dialer knowing(long placementVersion) {
        return on(loop, dialer.knowing(placementVersion));
      }
    };
  }

  private static InetSocketAddress resolved(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }
}
