package jigsaw.regions.orders;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.Stale;
import jigsaw.core.change.Staleness;
import jigsaw.core.region.Intent;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;

/**
 * One order on a regional cluster. It commits at once unless it turns out to concern other regions.
 * Then it is first recorded as pending, and each of those regions commits copies that are safe
 * whether or not it is carried out. So no region holds a fence while it waits for another.
 */
final class SharedOrder {
  private static final long LEAD_MS = MissionChanges.REGIONS_LEAD_MS / 2;
  private static final int MOST_TRIES = 4;

  /** The order, as it now works out, is not one that other regions are ready for. */
  private static final class UnpreparedException extends RuntimeException {}

  private final Administration local;
  private final BorderTalks talks;
  private final Loop loop;
  private final Order order;
  private final Administration.Change change;
  private final CompletableFuture<AuditEntry> result = new CompletableFuture<>();
  private int tries;
  private boolean hasHeardAll;

  SharedOrder(
      Administration local,
      BorderTalks talks,
      Loop loop,
      Order order,
      Administration.Change change) {
    this.local = local;
    this.talks = talks;
    this.loop = loop;
    this.order = order;
    this.change = change;
  }

  /** Any thread may call this. */
  CompletableFuture<AuditEntry> start() {
    await(local.commit(order, this::alone));
    return result;
  }

  private void await(CompletableFuture<AuditEntry> attempt) {
    var _ =
        attempt.whenCompleteAsync(
            (entry, failure) -> {
              if (failure == null) {
                result.complete(entry);
              } else if (!(BorderTalks.causeOf(failure) instanceof UnpreparedException)) {
                result.completeExceptionally(BorderTalks.causeOf(failure));
              } else if (++tries > MOST_TRIES) {
                result.completeExceptionally(
                    new TimeoutException("other changes keep getting in first"));
              } else {
                await(
                    CompletableFuture.completedFuture(talks.state()).thenCompose(this::withOthers));
              }
            },
            loop);
  }

  private Outcome alone(Configuration current, long nowMs) {
    Outcome outcome = workOut(current, nowMs);
    BorderState state = new BorderState(current);
    if (mustHearAll(state, outcome)
        || state
            .intentOf("", outcome.next())
            .filter(intent -> !state.concernedBy(intent).isEmpty())
            .isPresent()) {
      throw new UnpreparedException();
    }
    return outcome;
  }

  private Outcome workOut(Configuration current, long nowMs) {
    Outcome outcome = change.applyTo(current, nowMs);
    Mission before = current.mission();
    IntStream.concat(
            Staleness.between(before, outcome.next().mission()).stream()
                .mapToInt(
                    stale ->
                        stale instanceof Stale.ServiceEnded ended
                            ? ended.agent()
                            : stale instanceof Stale.AgentJoined joined ? joined.agent() : -1),
            outcome.next().keys().changed().entrySet().stream()
                .filter(
                    keys -> !keys.getValue().equals(current.keys().changed().get(keys.getKey())))
                .mapToInt(Map.Entry::getKey))
        .filter(agent -> agent >= 0 && outcome.next().mission().isGuest(agent))
        .forEach(
            agent -> {
              Mission next = outcome.next().mission();
              throw new RefusedChangeException(
                  next.agents().get(agent).name() + " is homed in " + next.homeOfAgent(agent));
            });
    return outcome;
  }

  /**
   * A restored region cannot know whose guests it has forgotten, so its doubt ends only once it has
   * asked.
   */
  private boolean mustHearAll(BorderState state, Outcome outcome) {
    return !hasHeardAll && state.isInDoubt() && !new BorderState(outcome.next()).isInDoubt();
  }

  private CompletableFuture<AuditEntry> withOthers(BorderState state) {
    Configuration known = state.configuration();
    Outcome outcome = workOut(known, loop.wallMs());
    if (mustHearAll(state, outcome)) {
      List<String> others =
          known.regionMap().names().stream().filter(name -> !name.equals(known.region())).toList();
      return each(others, region -> talks.follow(region, Map.of()))
          .thenCompose(
              _ -> {
                hasHeardAll = true;
                return local.commit(order, this::alone);
              });
    }
    // Asked first, so that an order which cannot succeed disturbs nobody.
    return reach(talks, state, outcome.next())
        .thenCompose(_ -> prepareAndCommit(loop.wallMs() + LEAD_MS));
  }

  static CompletableFuture<Void> reach(BorderTalks talks, BorderState state, Configuration next) {
    return each(
        state.intentOf("", next).map(intent -> state.concernedBy(intent).keySet()).orElse(Set.of()),
        talks::stampOf);
  }

  /** The order is always worked out as of one time, so that it keeps its window. */
  private CompletableFuture<AuditEntry> prepareAndCommit(long asOfMs) {
    BorderState state = talks.state();
    Intent intent =
        state.intentOf(talks.newId(), workOut(state.configuration(), asOfMs).next()).orElse(null);
    if (intent == null) {
      return local.commit(order, this::alone);
    }
    String reason = "for %s by %s".formatted(order.action(), order.who());
    return talks
        .commit(
            "change-prepare",
            reason,
            (current, _) -> new Outcome(new BorderState(current).withPending(intent), List.of()))
        .thenCompose(_ -> prepare(intent, talks.state().concernedBy(intent), new TreeMap<>()))
        .thenCompose(
            _ ->
                talks.onLoop(
                    local.commit(order, (current, _) -> prepared(intent, current, asOfMs))))
        .whenComplete((_, _) -> abandon(talks, intent.id()));
  }

  /** Asks side by side, and then whichever further regions the answers name. */
  private CompletableFuture<Void> prepare(
      Intent intent, Map<String, Set<MissionItem>> wanted, Map<String, Set<MissionItem>> asked) {
    List<String> due =
        wanted.keySet().stream()
            .filter(region -> !wanted.getOrDefault(region, Set.of()).equals(asked.get(region)))
            .toList();
    if (due.isEmpty()) {
      return CompletableFuture.allOf();
    }
    Set<MissionItem> names = intent.names();
    return each(
            due,
            region -> {
              Set<MissionItem> own = Set.copyOf(wanted.get(region));
              asked.put(region, own);
              return talks
                  .prepare(region, intent.id(), own)
                  .thenCompose(
                      referrals -> {
                        referrals.forEach(
                            (third, held) ->
                                held.stream()
                                    .filter(names::contains)
                                    .forEach(
                                        name ->
                                            wanted
                                                .computeIfAbsent(third, _ -> new HashSet<>())
                                                .add(name)));
                        // It may have places for the order's agents, or agents for its places.
                        return talks.follow(region, Map.of());
                      });
            })
        .thenCompose(_ -> prepare(intent, wanted, asked));
  }

  private Outcome prepared(Intent intent, Configuration current, long asOfMs) {
    Outcome outcome = workOut(current, asOfMs);
    BorderState state = new BorderState(current);
    if (!state.pendingIds().contains(intent.id())
        || state.intentOf(intent.id(), outcome.next()).filter(intent::saysTheSameAs).isEmpty()) {
      throw new UnpreparedException();
    }
    return new Outcome(
        new BorderState(outcome.next()).withoutPending(intent.id()), outcome.changes());
  }

  /**
   * Ends an order that is still pending. It can then never commit, and other regions undo their
   * copies.
   */
  static void abandon(BorderTalks talks, String id) {
    if (talks.state().pendingIds().contains(id)) {
      var _ =
          talks.commit(
              "change-abandon",
              "it did not complete",
              (current, _) -> new Outcome(new BorderState(current).withoutPending(id), List.of()));
    }
  }

  private static CompletableFuture<Void> each(
      Collection<String> regions, Function<String, CompletableFuture<?>> task) {
    return CompletableFuture.allOf(regions.stream().map(task).toArray(CompletableFuture<?>[]::new));
  }
}
