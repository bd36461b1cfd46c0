package jigsaw.evidence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;

/** Speaks a shard's side of the report protocol around a real decider, with no consensus. */
final class StandInShard {
  private static final class Received {
    long stream = ToShard.NO_STREAM;
    long through;
  }

  Decider decider;
  final List<Verdict> feed = new ArrayList<>();
  HotPlaces full = HotPlaces.NONE;
  long unhintedRules;
  long factsTaken;
  boolean withholdsAcks;
  final Set<Integer> nodesThatSentFacts = new TreeSet<>();

  /** For each stream that has been opened, its node. */
  final List<Integer> openers = new ArrayList<>();

  /** By agent, the node that last sent its coverage. */
  final Map<Integer, Integer> coveredBy = new TreeMap<>();

  private final World world;
  private Rulebook rulebook;
  private final Map<Integer, Received> streams = new TreeMap<>();
  private final Map<Long, Long> takenOfStream = new HashMap<>();
  private long aheadMs;

  private int leader;
  private long term = 1;

  StandInShard(World world, Rulebook rulebook, List<Machine> members) {
    this.world = world;
    this.rulebook = rulebook;
    this.decider = new Decider(rulebook, (rule, place) -> true);
    this.leader = members.getFirst().node();
    for (Machine member : members) {
      Peers peers = member.host().peers();
      Loop loop = member.host().newLoop("shard");
      for (String topic : List.of(ToShard.topic(0), ToShard.urgentTopic(0))) {
        peers.listen(topic, loop, (node, _, bytes) -> receive(peers, node, ToShard.read(bytes)));
      }
      repeatHints(peers, loop);
    }
  }

  private void repeatHints(Peers peers, Loop loop) {
    if (peers.self() == leader) {
      hint(peers);
    }
    loop.schedule(100_000, () -> repeatHints(peers, loop));
  }

  private void hint(Peers peers) {
    broadcast(
        peers,
        new FromShard.Hot(
            0,
            mission().version(),
            encode(decider.hints().demands()::write),
            encode(full::write),
            decider.hints().nearSquads(),
            unhintedRules));
  }

  /** Makes the member the leader, and tells nobody. */
  void elect(int member) {
    leader = member;
    term++;
  }

  /** Drops every stream with its coverage. */
  void forgetStreams() {
    streams.values().forEach(received -> decider.closeStream(received.stream));
    streams.clear();
  }

  /** Starts again from nothing, as a shard does whose disks are all lost. */
  void forgetEverything() {
    decider = new Decider(rulebook, (rule, place) -> true);
    streams.clear();
    takenOfStream.clear();
    feed.clear();
  }

  Mission mission() {
    return rulebook.mission();
  }

  void follow(Rulebook changed) {
    rulebook = changed;
    decider.amend(rulebook, (rule, place) -> true);
    decider.fence(Mission.NO_END);
  }

  void runAheadBy(long ms) {
    aheadMs = ms;
  }

  boolean hasViolation(int rule) {
    return feed.stream().anyMatch(v -> v.rule() == rule && v.answer() == Answer.VIOLATION);
  }

  /** The zone's latest answer for the mission's first window. */
  Answer firstWindowAnswer() {
    return feed.reversed().stream()
        .filter(verdict -> verdict.rule() == 0 && verdict.fromMs() == World.START_MS)
        .map(Verdict::answer)
        .findFirst()
        .orElse(Answer.UNKNOWN);
  }

  private void receive(Peers peers, int node, ToShard message) {
    String replyTopic = FromShard.topic(message.stripe());
    if (peers.self() != leader) {
      peers.send(node, replyTopic, new FromShard.Leader(0, term, leader).toBytes());
      return;
    }
    switch (message) {
      case ToShard.Numbered report -> {
        if (report.prerequisites().stream().allMatch(needed -> includes(needed.position()))) {
          peers.send(node, replyTopic, apply(node, report).toBytes());
        }
      }
      case ToShard.Urgent urgent -> {
        if (urgent.prerequisites().stream().allMatch(needed -> includes(needed.position()))) {
          nodesThatSentFacts.add(node);
          decider.acceptUrgent(Report.read(rulebook, new ByteReader(urgent.report())));
        }
      }
      case ToShard.Relayed _, ToShard.Returned _, ToShard.Echo _, ToShard.FollowNews _ -> {}
      case ToShard.Claim claim -> {
        StreamPosition claimed = claim.committed().position();
        if (!includes(claimed)) {
          peers.send(node, replyTopic, new FromShard.Forgotten(0, claimed).toBytes());
        }
      }
      case ToShard.Answer answer ->
          decider.accept(EventResponse.read(new ByteReader(answer.eventResponse())));
    }
    feed.addAll(decider.decide(world.wallMs() + aheadMs));
    if (message instanceof ToShard.Numbered || message instanceof ToShard.Urgent) {
      for (EventRequest eventRequest : decider.eventRequests()) {
        broadcast(peers, new FromShard.Ask(0, mission().version(), encode(eventRequest::write)));
      }
      hint(peers);
    }
  }

  private boolean includes(StreamPosition position) {
    return takenOfStream.getOrDefault(position.stream(), 0L) >= position.through();
  }

  private FromShard apply(int node, ToShard.Numbered report) {
    Received held = streams.computeIfAbsent(2 * node + report.stripe(), _ -> new Received());
    if (held.stream != report.stream()) {
      if (report.number() != 1 || report.replaces() != held.stream) {
        return new FromShard.UnknownStream(0, report.stream(), held.stream);
      }
      decider.closeStream(held.stream);
      openers.add(node);
      held.stream = report.stream();
      held.through = 0;
    }
    if (report.number() == held.through + 1) {
      takenOfStream.put(held.stream, ++held.through);
      Report content = Report.read(rulebook, new ByteReader(report.report()));
      factsTaken += content.facts().size();
      if (!content.facts().isEmpty()) {
        nodesThatSentFacts.add(node);
      }
      content.coverage().forEach(entry -> coveredBy.put(entry.agent(), node));
      decider.accept(held.stream, content);
    }
    return new FromShard.Ack(0, held.stream, withholdsAcks ? 0 : held.through);
  }

  private static void broadcast(Peers peers, FromShard message) {
    for (int node = 0; node <= TestCluster.SPARE; node++) {
      peers.send(node, FromShard.topic(0), message.toBytes());
      peers.send(node, FromShard.topic(1), message.toBytes());
    }
  }

  private static byte[] encode(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return out.toBytes();
  }
}
