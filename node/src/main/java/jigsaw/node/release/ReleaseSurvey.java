package jigsaw.node.release;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.schema.release.NodeRelease;
import jigsaw.schema.release.RegionReleases;
import jigsaw.schema.release.ReleaseQuestion;
import jigsaw.wire.Placement;

/**
 * Asks nodes which release they run, and answers when another node asks. Any thread may call it.
 */
final class ReleaseSurvey {
  private static final String QUESTIONS = "release-question";
  private static final String ANSWERS = "release-answer";
  private static final String SERVICE = "releases";
  private static final long REPEAT_MICROS = 250_000;

  /** The operator's client gives a silent node up after four seconds. */
  private static final int ROUNDS = 8;

  private static final long REGION_PATIENCE_MS = 3000;

  /** {@code nodes} has an entry, by index, for each that is asked. */
  private record Poll(
      Map<Integer, NodeRelease> nodes, CompletableFuture<List<NodeRelease>> result) {}

  private final Host host;
  private final Loop loop;
  private final Peers peers;
  private final RegionCalls regions;
  private final Supplier<Configuration> current;
  private final Map<Long, Poll> polls = new HashMap<>();

  /** {@code own} gives this node's answer, on the loop, for a format to bind itself to. */
  ReleaseSurvey(
      Host host,
      Loop loop,
      Peers peers,
      RegionCalls regions,
      Supplier<Configuration> current,
      IntFunction<NodeRelease.Builder> own) {
    this.host = host;
    this.loop = loop;
    this.peers = peers;
    this.regions = regions;
    this.current = current;
    peers.listen(
        QUESTIONS,
        loop,
        (node, _, message) -> {
          ReleaseQuestion question = RegionMessages.parse(ReleaseQuestion.parser(), message);
          peers.send(
              node,
              ANSWERS,
              own.apply(question.getBindToFormat())
                  .setQuestion(question.getId())
                  .build()
                  .toByteArray());
        });
    peers.listen(
        ANSWERS,
        loop,
        (node, _, message) -> hear(node, RegionMessages.parse(NodeRelease.parser(), message)));
    regions.serve(
        SERVICE,
        loop,
        (_, request) ->
            ofRegion(RegionMessages.parse(ReleaseQuestion.parser(), request).getBindToFormat())
                .thenApply(
                    nodes -> RegionReleases.newBuilder().addAllNodes(nodes).build().toByteArray()));
  }

  /** Asks every region's nodes. It fails if a region is away. */
  CompletableFuture<List<NodeRelease>> ofCluster(int bindToFormat) {
    return joined(ofEachRegion(bindToFormat));
  }

  /** The same, with each region's answer apart. */
  Stream<CompletableFuture<List<NodeRelease>>> ofEachRegion(int bindToFormat) {
    return Stream.concat(Stream.of(ofRegion(bindToFormat)), ofEachOtherRegion(bindToFormat));
  }

  /** Asks the other regions' nodes. A region that is away is left out. */
  CompletableFuture<List<NodeRelease>> ofOtherRegions() {
    return joined(ofEachOtherRegion(0).map(nodes -> nodes.exceptionally(_ -> List.of())));
  }

  private Stream<CompletableFuture<List<NodeRelease>>> ofEachOtherRegion(int bindToFormat) {
    byte[] question =
        ReleaseQuestion.newBuilder().setBindToFormat(bindToFormat).build().toByteArray();
    return regions.links().others().stream()
        .map(
            other ->
                regions
                    .call(other, SERVICE, question, REGION_PATIENCE_MS)
                    .thenApply(
                        answer ->
                            RegionMessages.parse(RegionReleases.parser(), answer).getNodesList()));
  }

  static CompletableFuture<List<NodeRelease>> joined(
      Stream<CompletableFuture<List<NodeRelease>>> parts) {
    return parts.reduce(
        CompletableFuture.completedFuture(List.of()),
        (all, next) ->
            all.thenCombine(
                next, (some, more) -> Stream.concat(some.stream(), more.stream()).toList()));
  }

  /** Asks this node's own region. A node that stays silent is listed with no release. */
  CompletableFuture<List<NodeRelease>> ofRegion(int bindToFormat) {
    Poll poll = new Poll(new TreeMap<>(), new CompletableFuture<>());
    List<Placement.Node> nodes = current.get().placement().nodes();
    for (int node = 0; node < nodes.size(); node++) {
      if (!nodes.get(node).isRevoked()) {
        poll.nodes.put(node, NodeRelease.newBuilder().setNode(nodes.get(node).name()).build());
      }
    }
    loop.execute(
        () -> {
          long id = host.newRandom().nextLong();
          polls.put(id, poll);
          repeat(
              ReleaseQuestion.newBuilder().setId(id).setBindToFormat(bindToFormat).build(), ROUNDS);
        });
    return poll.result;
  }

  private void repeat(ReleaseQuestion question, int roundsLeft) {
    Poll poll = polls.get(question.getId());
    if (poll != null && roundsLeft == 0) {
      finish(question.getId(), poll);
    } else if (poll != null) {
      poll.nodes.keySet().forEach(node -> peers.send(node, QUESTIONS, question.toByteArray()));
      loop.schedule(REPEAT_MICROS, () -> repeat(question, roundsLeft - 1));
    }
  }

  private void hear(int node, NodeRelease answer) {
    Poll poll = polls.get(answer.getQuestion());
    if (poll != null) {
      poll.nodes.computeIfPresent(
          node, (_, asked) -> answer.toBuilder().setNode(asked.getNode()).build());
      if (poll.nodes.values().stream().noneMatch(one -> one.getRelease().isEmpty())) {
        finish(answer.getQuestion(), poll);
      }
    }
  }

  private void finish(long id, Poll poll) {
    polls.remove(id);
    poll.result.complete(List.copyOf(poll.nodes.values()));
  }
}
