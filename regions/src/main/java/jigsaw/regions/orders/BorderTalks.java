package jigsaw.regions.orders;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.configuration.StoredItems;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.region.RegionAwayException;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.change.MissionItem;
import jigsaw.core.region.HomeStatement;
import jigsaw.core.region.OutOfBoundsCopies;
import jigsaw.host.Loop;
import jigsaw.schema.orders.PrepareAnswer;
import jigsaw.schema.orders.PrepareRequest;
import jigsaw.schema.orders.StatementRequest;
import jigsaw.schema.orders.StoredStatement;

/**
 * Both ends of what regions ask each other about shared agents and places. One loop owns it, and
 * its results complete there.
 */
final class BorderTalks {
  private static final String STAMP = "border-stamp";
  private static final String STATE = "border-state";
  private static final String PREPARE = "border-prepare";
  private static final long CONFIRM_PATIENCE_MS = 2000;
  private static final long CALL_PATIENCE_MS = 8000;
  private static final int MOST_TRIES = 5;

  private final Administration local;
  private final RegionCalls calls;
  private final Loop loop;
  private final RandomGenerator random;

  BorderTalks(Administration local, RegionCalls calls, Loop loop, RandomGenerator random) {
    this.local = local;
    this.calls = calls;
    this.loop = loop;
    this.random = random;
    calls.serve(
        STAMP,
        loop,
        (_, _) ->
            onLoop(local.confirm(CONFIRM_PATIENCE_MS))
                .thenApply(_ -> state().stamp().getBytes(StandardCharsets.UTF_8)));
    calls.serve(
        STATE,
        loop,
        (from, request) ->
            answer(from.region(), RegionMessages.parse(StatementRequest.parser(), request)));
    calls.serve(
        PREPARE,
        loop,
        (from, request) -> getReady(from, RegionMessages.parse(PrepareRequest.parser(), request)));
  }

  BorderState state() {
    return new BorderState(local.current());
  }

  String newId() {
    return Long.toHexString(random.nextLong());
  }

  /** Commits a step of the cluster's own. */
  CompletableFuture<AuditEntry> commit(String action, String reason, Administration.Change change) {
    return onLoop(
        local.commit(
            new Order(newId(), "the cluster", action, reason), MissionChanges.refusing(change)));
  }

  CompletableFuture<String> stampOf(String region) {
    return call(region, STAMP, new byte[0])
        .thenApply(stamp -> new String(stamp, StandardCharsets.UTF_8));
  }

  /**
   * Brings this region's copies up to all that the other had committed at this call.
   *
   * @param also names to hold from now on, even if no bound says so, and from when each place must
   *     be folded
   * @return the other's stamp
   */
  CompletableFuture<String> follow(String region, Map<MissionItem, Long> also) {
    return follow(region, also, MOST_TRIES);
  }

  private CompletableFuture<String> follow(String region, Map<MissionItem, Long> also, int tries) {
    Set<MissionItem> asked = state().heldOf(region);
    asked.addAll(also.keySet());
    return call(
            region,
            STATE,
            requestFor(asked).toBuilder()
                .addAllVisited(StoredItems.write(also.keySet()))
                .setInherited(local.current().mission().homes().inherited())
                .build()
                .toByteArray())
        // Whether there is nothing to do can only be told from the latest configuration.
        .thenCombine(
            onLoop(local.confirm(CONFIRM_PATIENCE_MS)),
            (answer, _) -> RegionMessages.parse(StoredStatement.parser(), answer))
        .thenCompose(
            answer ->
                takeIn(
                        StatementCodec.read(answer),
                        asked,
                        new OutOfBoundsCopies(
                            also,
                            Set.copyOf(StoredItems.read(answer.getLease().getPlacesList())),
                            answer.getLease().getUntilMs()))
                    .thenApply(_ -> answer.getStamp()))
        .exceptionallyCompose(
            failure ->
                causeOf(failure) instanceof BorderState.OldStatementException && tries > 1
                    ? follow(region, also, tries - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<?> takeIn(
      HomeStatement statement, Set<MissionItem> asked, OutOfBoundsCopies outOfBoundsCopies) {
    Administration.Change change =
        (current, nowMs) ->
            new BorderState(current).follow(statement, asked, outOfBoundsCopies, nowMs);
    return commitIfNews("border-follow", "region " + statement.home() + " states so", change);
  }

  void endLeases() {
    var _ =
        commitIfNews(
            "border-share",
            "the time is up",
            (current, nowMs) -> new BorderState(current).withoutEndedLeases(nowMs));
  }

  private CompletableFuture<?> commitIfNews(
      String action, String reason, Administration.Change change) {
    return MissionChanges.refusing(change)
            .applyTo(local.current(), loop.wallMs())
            .changes()
            .isEmpty()
        ? CompletableFuture.completedFuture(action)
        : commit(action, reason, change);
  }

  /**
   * Has a region get ready for these items of a pending intent.
   *
   * @return by region, the names that it knows others must hold
   */
  CompletableFuture<Map<String, Set<MissionItem>>> prepare(
      String region, String id, Set<MissionItem> names) {
    PrepareRequest request =
        PrepareRequest.newBuilder()
            .setStatement(StatementCodec.write(state().statementOf(names)))
            .setIntent(id)
            .build();
    return call(region, PREPARE, request.toByteArray())
        .thenCompose(
            bytes -> {
              PrepareAnswer answer = RegionMessages.parse(PrepareAnswer.parser(), bytes);
              if (answer.getOvertaken()) {
                return onLoop(local.confirm(CONFIRM_PATIENCE_MS))
                    .thenCompose(
                        latest ->
                            latest > request.getStatement().getRevision()
                                ? prepare(region, id, names)
                                : CompletableFuture.failedFuture(
                                    new RegionAwayException(
                                        region, "it knows of orders that this region has lost")));
              } else if (!answer.getRefusal().isEmpty()) {
                throw new RefusedChangeException(
                    "region " + region + " refuses: " + answer.getRefusal());
              }
              Map<String, Set<MissionItem>> referrals = new TreeMap<>();
              answer
                  .getReferralsMap()
                  .forEach(
                      (third, held) ->
                          referrals.put(
                              third, new LinkedHashSet<>(StoredItems.read(held.getNamesList()))));
              return CompletableFuture.completedFuture(referrals);
            });
  }

  private CompletableFuture<byte[]> answer(String asker, StatementRequest request) {
    List<MissionItem> asked = StoredItems.read(request.getNamesList());
    return onLoop(local.confirm(CONFIRM_PATIENCE_MS))
        .thenCompose(
            _ ->
                commitIfNews(
                    "border-share",
                    "region " + asker + " asks for it",
                    (current, nowMs) ->
                        new BorderState(current)
                            .share(asker, StoredItems.read(request.getVisitedList()), nowMs)))
        .thenApply(_ -> state().answerTo(asker, asked))
        .thenApply(
            answer -> request.getInherited() ? answer.toBuilder().clearLease().build() : answer)
        .thenApply(StoredStatement::toByteArray);
  }

  private CompletableFuture<byte[]> getReady(RegionLinks.Sender from, PrepareRequest request) {
    HomeStatement statement = StatementCodec.read(request.getStatement());
    Administration.Change change =
        (current, nowMs) -> {
          if (from.epoch() < current.regionMap().region(from.region()).orElseThrow().epoch()) {
            throw new RefusedChangeException(from.region() + " has been taken over");
          }
          return new BorderState(current).prepare(statement, request.getIntent(), nowMs);
        };
    return commit(
            "border-prepare", "an order of region " + from.region() + " concerns this one", change)
        .handle(
            (_, failure) -> {
              PrepareAnswer.Builder answer = PrepareAnswer.newBuilder();
              switch (failure == null ? null : causeOf(failure)) {
                case null ->
                    state()
                        .holdersOf(from.region())
                        .forEach((third, names) -> answer.putReferrals(third, requestFor(names)));
                case BorderState.OldStatementException _ -> answer.setOvertaken(true);
                case RefusedChangeException refusal ->
                    answer.setRefusal(String.valueOf(refusal.getMessage()));
                case Throwable other -> throw new CompletionException(other);
              }
              return answer.build().toByteArray();
            });
  }

  private static StatementRequest requestFor(Set<MissionItem> names) {
    return StatementRequest.newBuilder().addAllNames(StoredItems.write(names)).build();
  }

  private CompletableFuture<byte[]> call(String region, String service, byte[] request) {
    return onLoop(calls.call(region, service, request, CALL_PATIENCE_MS));
  }

  <T> CompletableFuture<T> onLoop(CompletableFuture<T> result) {
    return result.whenCompleteAsync((_, _) -> {}, loop);
  }

  static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNull(failure.getCause())
        : failure;
  }
}
