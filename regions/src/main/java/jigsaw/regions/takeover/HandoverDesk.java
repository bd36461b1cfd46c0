package jigsaw.regions.takeover;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.LostPlaces;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.report.BorderNames;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.evidence.SquadTier;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.Loop;
import jigsaw.schema.mirror.HandedLog;
import jigsaw.schema.mirror.HandedVerdicts;
import jigsaw.schema.mirror.HandoverAnswer;
import jigsaw.schema.mirror.HandoverNote;
import jigsaw.wire.keys.RevokedKeys;

/** Takes what an old epoch of this region {@linkplain Handover hands over}. One worker owns it. */
final class HandoverDesk {
  static final String SHOWN_UNTIL = "shown-until";
  static final String REVOKED_KEYS = "revoked-keys";
  static final String PLACES = "places";
  static final String WITHDRAWALS = "withdrawals";
  static final String TOKENS = "tokens";
  static final String VERDICTS = "verdicts";
  static final String LOG = "log";
  static final String DONE = "done";

  private static final long NEWS_PATIENCE_MS = 2000;

  private final Control control;
  private final Administration orders;
  private final RegionMapNews news;
  private final SquadTier squads;
  private final RegionCalls former;
  private final VerdictComparison comparison;
  private final Loop worker;

  HandoverDesk(
      RegionGuard.Parts parts,
      Administration orders,
      RegionCalls nodes,
      RegionMapNews news,
      Loop worker) {
    this.orders = orders;
    this.news = news;
    control = parts.control();
    squads = parts.squads();
    this.worker = worker;
    comparison = new VerdictComparison(control::current, parts.shards(), nodes, worker);
    Supplier<RegionMap> epochs =
        () -> Handover.epochs(Succession.formerNodes(control.current()), List.of());
    former =
        new RegionCalls(
            new RegionLinks(parts.far(), Handover.PRESENT, parts.peers().self(), epochs),
            worker,
            parts.disks().newRandom());
  }

  void start() {
    serve(SHOWN_UNTIL, HandoverNote.parser(), (_, note) -> onShownUntil(note.getShownUntilMs()));
    serve(
        VERDICTS,
        HandedVerdicts.parser(),
        (_, handed) ->
            comparison
                .take(handed.getRecordsList())
                .thenApply(HandoverAnswer.newBuilder()::setUnmatched));
    serve(
        REVOKED_KEYS,
        BytesValue.parser(),
        (caller, keys) -> onRevoked(caller, RevokedKeys.decode(keys.getValue().toByteArray())));
    serve(
        PLACES,
        BytesValue.parser(),
        (caller, part) ->
            onPlaces(caller, MissionCodec.decode(part.getValue().toByteArray()).rules()));
    serve(
        WITHDRAWALS,
        BytesValue.parser(),
        (caller, ended) -> onWithdrawn(caller, Withdrawals.decode(ended.getValue().toByteArray())));
    serve(TOKENS, StringValue.parser(), (caller, text) -> onTokens(caller, text.getValue()));
    serve(LOG, HandedLog.parser(), (_, log) -> onLog(log));
    serve(DONE, HandoverNote.parser(), this::onDone);
  }

  private <T> void serve(
      String service,
      Parser<T> parser,
      BiFunction<String, T, CompletableFuture<HandoverAnswer.Builder>> answer) {
    former.serve(
        service,
        worker,
        (from, request) -> {
          // The links have checked the caller's name only if both of these hold.
          if (!from.region().equals(Handover.FORMER)
              || from.epoch() != 0
              || !former.links().nodesOf(Handover.FORMER).contains(from.node())) {
            throw new IllegalStateException("the caller is no former node of this region");
          }
          String caller = control.current().placement().nodes().get(from.node()).name();
          return answer
              .apply(caller, RegionMessages.parse(parser, request))
              .thenApply(given -> given.build().toByteArray());
        });
  }

  private CompletableFuture<HandoverAnswer.Builder> onShownUntil(long untilMs) {
    long edgeMs = control.current().mission().edgeFrom(untilMs);
    Order order =
        new Order(
            "shown until " + edgeMs,
            "the cluster",
            "region-returned",
            "nodes of an earlier epoch have come back");
    return control
        .commit(
            order,
            (current, _) ->
                new Outcome(
                    Succession.mayHaveShownUntil(current, edgeMs),
                    List.of("they may have shown verdicts until " + Instant.ofEpochMilli(edgeMs))))
        // The answer sends the old epoch's readers away, perhaps to a neighbour.
        .thenCompose(_ -> news.spread(NEWS_PATIENCE_MS))
        .thenApply(_ -> HandoverAnswer.newBuilder().setTakesAll(true));
  }

  /**
   * It fails on a node that is no replica of the agent's squad, and the caller then tries another.
   */
  private CompletableFuture<HandoverAnswer.Builder> onLog(HandedLog log) {
    Mission mission = control.current().mission();
    BorderNames.Log name = new BorderNames.Log(log.getAgent(), log.getJoinsMs());
    int agent =
        IntStream.range(0, mission.agents().size())
            .filter(one -> BorderNames.Log.of(mission, one).equals(name))
            .findFirst()
            .orElse(-1);
    if (agent < 0) {
      return CompletableFuture.completedFuture(HandoverAnswer.newBuilder().setUnmatched(1));
    }
    List<EncodedBatch> batches =
        Stream.concat(
                log.getEventsList().stream()
                    .map(
                        bytes ->
                            EncodedBatch.of(
                                EventBatch.read(agent, new ByteReader(bytes.toByteArray())))),
                log.getMarkersList().stream()
                    .map(
                        bytes ->
                            EncodedBatch.of(
                                Marker.read(agent, new ByteReader(bytes.toByteArray())))))
            .toList();
    return squads
        .takeIn(agent, batches)
        .thenApply(
            held ->
                HandoverAnswer.newBuilder().setHeld(Handover.bytesOf(held.orElseThrow()::write)))
        .thenCompose(
            answer ->
                log.getBase().isEmpty()
                    ? CompletableFuture.completedFuture(answer)
                    : squads
                        .takeIn(LogBase.read(new ByteReader(log.getBase().toByteArray())).of(agent))
                        .thenApply(_ -> answer));
  }

  private CompletableFuture<HandoverAnswer.Builder> onRevoked(String caller, RevokedKeys revoked) {
    Configuration known = control.current();
    if (revoked.unknownTo(known.mission(), known.keys()).isEmpty()) {
      return CompletableFuture.completedFuture(HandoverAnswer.newBuilder());
    }
    Order order =
        new Order(
            "revoked keys of %s at %d".formatted(caller, known.revision()),
            "the cluster",
            "key-revoke",
            caller + " has handed it over");
    return orders
        .commit(order, KeyChanges.revokeAgain(revoked))
        .thenApply(_ -> HandoverAnswer.newBuilder());
  }

  /**
   * Until the doubt ends, their orders may still be given again. If this one fails, their verdicts
   * count as left, and are offered again.
   */
  private CompletableFuture<HandoverAnswer.Builder> onPlaces(String caller, List<RuleSpec> judged) {
    Configuration known = control.current();
    if (Restores.doubtSinceMs(known).isPresent()
        || LostPlaces.addTo(known.mission(), judged, 0).isEmpty()) {
      return CompletableFuture.completedFuture(HandoverAnswer.newBuilder());
    }
    Order order =
        new Order(
            "places of %s at %d".formatted(caller, known.revision()),
            "the cluster",
            "places-handed-over",
            caller + " has verdicts of places whose orders were lost");
    return orders
        .commit(order, MissionChanges.addLostPlaces(judged))
        .handle((_, _) -> HandoverAnswer.newBuilder());
  }

  private CompletableFuture<HandoverAnswer.Builder> onWithdrawn(String caller, Withdrawals ended) {
    Configuration known = control.current();
    Administration.Change recall = LostWithdrawals.recall(ended);
    if (recall.applyTo(known, worker.wallMs()).changes().isEmpty()) {
      return CompletableFuture.completedFuture(HandoverAnswer.newBuilder());
    }
    Order order =
        new Order(
            "withdrawals of %s at %d".formatted(caller, known.revision()),
            "the cluster",
            "access-recall",
            caller + " has handed it over");
    return control.commit(order, recall).thenApply(_ -> HandoverAnswer.newBuilder());
  }

  private CompletableFuture<HandoverAnswer.Builder> onTokens(String caller, String text) {
    OperatorTokens tokens = OperatorTokens.parse(text);
    if (!tokens.supersede(control.current().settings())) {
      return CompletableFuture.completedFuture(HandoverAnswer.newBuilder());
    }

    Order order =
        new Order(
            "tokens %d of %s".formatted(tokens.generation(), caller),
            "the cluster",
            "tokens-renew",
            caller + " has handed it over");
    return control
        .commit(order, LostWithdrawals.renewal(tokens))
        .thenApply(_ -> HandoverAnswer.newBuilder());
  }

  private CompletableFuture<HandoverAnswer.Builder> onDone(String caller, HandoverNote note) {
    Order order =
        new Order(
            "handed over by %s but %d".formatted(caller, note.getUnmatched()),
            "the cluster",
            Succession.HANDED_OVER,
            caller + " has handed over its part");
    String change =
        note.getUnmatched() == 0
            ? "nothing is left on it"
            : note.getUnmatched()
                + " verdicts or logs are left on it, which wait for orders that were lost, for windows to be decided, or for 'cluster finalize'";
    return control
        .commit(
            order,
            (current, _) ->
                new Outcome(current, List.of("+ " + note.getEvents() + " events", change)))
        .thenApply(_ -> HandoverAnswer.newBuilder());
  }
}
