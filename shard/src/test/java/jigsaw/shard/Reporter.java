package jigsaw.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;

/** The least that a squad replica must do: fold the fleet's logs, report, resend and respond. */
final class Reporter implements FoldSink {
  private final PostedFleet fleet;
  private final Placement placement;
  private final Peers peers;
  private final Loop loop;
  private final RandomGenerator random;
  private final List<SquadFold> folds = new ArrayList<>();
  private final List<Stream> streams = new ArrayList<>();
  private final int[] foldedMarkers;
  private long steps;
  HotPlaces everHot = HotPlaces.NONE;
  UnaryOperator<EventResponse> asSent = response -> response;

  private static final class Stream {
    final ReportOutbox outbox = new ReportOutbox();
    final Deque<ToShard.Numbered> unacknowledged = new ArrayDeque<>();
    long id;
    long replaces = ToShard.NO_STREAM;
    long sent;
  }

  Reporter(Host host, Peers peers, PostedFleet fleet, Placement placement) {
    this.fleet = fleet;
    this.placement = placement;
    this.peers = peers;
    loop = host.newLoop("reporter");
    random = host.newRandom();
    foldedMarkers = new int[fleet.logs.size()];
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      streams.add(new Stream());
      streams.getLast().id = random.nextLong();
    }
    for (int squad = 0; squad < fleet.rules.roster().squadCount(); squad++) {
      folds.add(new SquadFold(fleet.rules, squad, fleet, this));
    }
    peers.listen(
        FromShard.topic(0),
        loop,
        (node, incarnation, message) -> receive(node, FromShard.read(message)));
    loop.execute(this::step);
  }

  @Override
  public void fact(Fact fact) {
    streams.get(placement.shardOf(fact.rule(), fact.place())).outbox.fact(fact);
  }

  @Override
  public void doubt(Doubt doubt) {
    streams.forEach(stream -> stream.outbox.doubt(doubt));
  }

  @Override
  public void breach(Breach breach) {
    streams.forEach(stream -> stream.outbox.breach(breach));
  }

  @Override
  public void coverage(Coverage coverage) {
    streams.forEach(stream -> stream.outbox.coverage(coverage));
  }

  void reportAllCoverage() {
    folds.forEach(SquadFold::reportAllCoverage);
  }

  private void step() {
    for (int agent = 0; agent < foldedMarkers.length; agent++) {
      if (!fleet.jammed.contains(agent)) {
        fold(agent, folds.get(fleet.rules.roster().squadOf(agent)));
      }
    }
    boolean resend = ++steps % 10 == 0;
    for (int shard = 0; shard < streams.size(); shard++) {
      Stream stream = streams.get(shard);
      for (ToShard.Numbered report : resend ? stream.unacknowledged : List.<ToShard.Numbered>of()) {
        send(shard, report);
      }
      while (!stream.outbox.isEmpty()) {
        Report report = stream.outbox.take(8);
        ByteWriter out = new ByteWriter();
        report.write(out);
        stream.unacknowledged.add(
            new ToShard.Numbered(
                0,
                stream.id,
                stream.replaces,
                List.of(),
                ++stream.sent,
                fleet.mission.version(),
                out.toBytes()));
        send(shard, stream.unacknowledged.getLast());
      }
    }
    loop.schedule(20_000, this::step);
  }

  private void fold(int agent, SquadFold fold) {
    long next = fold.foldedEvents(agent).max() + 1;
    if (next <= fleet.logs.get(agent).size()) {
      fold.fold(fleet.read(agent, next, Long.MAX_VALUE));
    }
    while (foldedMarkers[agent] < fleet.markers.get(agent).size()) {
      fold.fold(fleet.markers.get(agent).get(foldedMarkers[agent]++));
    }
    fold.catchUp(1000);
  }

  private void send(int shard, ToShard message) {
    placement
        .shardMembers()
        .get(shard)
        .forEach(node -> peers.send(node, ToShard.topic(shard), message.toBytes()));
  }

  private void receive(int node, FromShard message) {
    Stream stream = streams.get(message.shard());
    switch (message) {
      case FromShard.Ack ack ->
          stream.unacknowledged.removeIf(
              sent -> sent.stream() == ack.stream() && sent.number() <= ack.through());
      case FromShard.UnknownStream unknown -> {
        if (unknown.stream() == stream.id) {
          reopen(stream, unknown.held());
        }
      }
      case FromShard.Ask ask -> {
        EventRequest eventRequest = EventRequest.read(new ByteReader(ask.eventRequest()));
        for (int squad : eventRequest.squads()) {
          ByteWriter out = new ByteWriter();
          asSent.apply(folds.get(squad).respondTo(eventRequest)).answering(eventRequest).write(out);
          peers.send(
              node,
              ToShard.topic(ask.shard()),
              new ToShard.Answer(0, ask.missionVersion(), out.toBytes()).toBytes());
        }
      }
      case FromShard.Hot hot ->
          everHot = everHot.union(HotPlaces.read(new ByteReader(hot.places())));
      case FromShard.Leader _, FromShard.Forgotten _, FromShard.Echo _, FromShard.News _ -> {}
    }
  }

  private void reopen(Stream stream, long held) {
    stream.unacknowledged.forEach(
        sent -> stream.outbox.addAll(Report.read(fleet.rules, new ByteReader(sent.report()))));
    stream.unacknowledged.clear();
    stream.id = random.nextLong();
    stream.replaces = held;
    stream.sent = 0;
    folds.forEach(SquadFold::reportAllCoverage);
  }
}
