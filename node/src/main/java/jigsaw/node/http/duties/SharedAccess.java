package jigsaw.node.http.duties;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Order;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Derived;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.roles.SharedTokens;
import jigsaw.operator.access.People;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps the list of people the same in all regions. One that is cut off must be able to remove a
 * name, so each commits such orders alone. Every node then offers the list to the others, since any
 * may be the only one whose link works.
 */
public final class SharedAccess {
  private static final String SHARE = "people";
  private static final String SURE = "sure";

  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final Gateway gateway;
  private final Administration administration;
  private final Supplier<People> people;
  private final CompletableFuture<RegionCalls> calls = new CompletableFuture<>();
  private volatile boolean confirmed;

  SharedAccess(Gateway gateway, Administration administration) {
    this.gateway = gateway;
    this.administration = administration;
    people = new Derived<>(administration::current, now -> new People(now.settings()));
    administration.whenRegional(calls::complete);
    gateway.define(SHARE, (_, parameters) -> answer(new People(parameters.toMap())));
    gateway.needNoShard(SHARE);
  }

  public People people() {
    return people.get();
  }

  /**
   * False while the list may be from before a removal: a disk may come back old, and nodes that
   * have been taken over hear of no more orders. After a restore, {@link People} suspends the
   * names.
   */
  public boolean knowsRemovals() {
    return hasBeenConfirmed() && Succession.stoppedMs(administration.current()).isEmpty();
  }

  /** Runs until the thread is interrupted. */
  void share() throws InterruptedException {
    RegionOffers.keepOffering(
        gateway.known(),
        () ->
            hasBeenConfirmed()
                ? Optional.of(people().settings()).filter(own -> !own.isEmpty())
                : Optional.empty(),
        this::exchangeWith);
  }

  /**
   * Brings an end to the other regions now, and names in its entry those that have not confirmed
   * it.
   */
  public void spread(ObjectNode entry) {
    Map<String, CompletableFuture<Boolean>> told = new LinkedHashMap<>();
    for (String region : gateway.known().others()) {
      told.put(
          region,
          SharedTokens.offer(calls.join(), region, administration.current().settings())
              .thenRunAsync(() -> exchangeWith(region), Thread::startVirtualThread)
              .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
              .handle((_, failure) -> failure == null));
    }
    told.values().removeIf(CompletableFuture::join);
    told.keySet().forEach(region -> entry.withArrayProperty("unreached_regions").add(region));
  }

  private void exchangeWith(String region) {
    JsonNode answer =
        gateway.partOf(
            region, gateway.known().scopeOf(List.of()), SHARE, new Parameters(people().settings()));
    if (answer.path(SURE).asBoolean(false) && !hasLostNoOrder()) {
      learn(
          new People(
              answer
                  .path(SHARE)
                  .propertyStream()
                  .collect(Collectors.toMap(Map.Entry::getKey, one -> one.getValue().asString()))));
    }
  }

  private ObjectNode answer(People told) {
    learn(told);
    ObjectNode answer = Json.MAPPER.createObjectNode().put(SURE, hasLostNoOrder());
    people().settings().forEach(answer.putObject(SHARE)::put);
    return answer;
  }

  private void learn(People told) {
    if (people().lacksNewsOf(told)) {
      Order order =
          new Order(
              OperatorTokens.sha256(new TreeMap<>(told.settings()).toString()),
              "the cluster",
              "access-copy",
              "another region has changed it");
      var _ = Reply.awaitSilently(administration.commit(order, People.learning(told)));
    }
  }

  private boolean hasLostNoOrder() {
    return hasBeenConfirmed() && Restores.doubtSinceMs(administration.current()).isEmpty();
  }

  /** Whether the control group has confirmed this node's configuration since it started. */
  private boolean hasBeenConfirmed() {
    if (!confirmed) {
      confirmed = Reply.awaitSilently(new ConfirmedAnswers(administration).tryBriefly());
    }
    return confirmed;
  }
}
