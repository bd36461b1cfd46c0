package jigsaw.regions.orders;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Restores;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.change.MissionItem;
import jigsaw.host.Loop;
import jigsaw.wire.Histories;

/**
 * Takes a region's orders, each as a {@link SharedOrder}, and keeps its copies of other regions'
 * agents and places up to date. For that the control group's leader keeps asking each neighbour
 * whether anything has changed, so what a cut, a crash or a restore has kept from it comes by
 * itself.
 */
public final class Neighbours implements Administration {
  private static final long WATCH_MICROS = 500_000;
  private static final String NEWS = "border-news";
  private static final long NEWS_PATIENCE_MS = 20_000;

  /** An order that has been pending for this many watches has lost the node that took it. */
  private static final int WATCHES_TO_ABANDON = 30;

  private record Followed(String stamp, long prepared) {}

  private final Control control;
  private final Administration local;
  private final Loop loop;
  private final RegionCalls calls;
  private final BorderTalks talks;

  /** By region, how things stood when it was last followed, in this history of this region. */
  private final Map<String, Followed> followed = new HashMap<>();

  /** By region and name, the time that {@link #want} gave. */
  private final Map<String, Map<MissionItem, Long>> wanted = new TreeMap<>();

  private final Set<MissionItem> hurried = new HashSet<>();
  private final Set<String> asking = new HashSet<>();
  private final Map<String, Integer> watchesPending = new HashMap<>();

  /** By region, the news of this one that it has heard of, or is being told. */
  private final Map<String, List<Long>> told = new HashMap<>();

  /** See {@link BorderState#newsForAll}. Empty while that is what all were made with. */
  private Optional<List<Long>> news = Optional.empty();

  private Set<String> regions = Set.of();
  private long regionsRevision;
  private long history;

  /** {@code local} commits orders with the fences that this region's own shards need. */
  public Neighbours(
      Control control, Administration local, RegionCalls calls, Loop loop, RandomGenerator random) {
    this.control = control;
    this.local = local;
    this.loop = loop;
    this.calls = calls;
    talks = new BorderTalks(local, calls, loop, random);
    calls.serve(
        NEWS, loop, (from, _) -> talks.follow(from.region(), Map.of()).thenApply(_ -> new byte[0]));
    loop.execute(this::watch);
  }

  public RegionCalls calls() {
    return calls;
  }

  @Override
  public Configuration current() {
    return local.current();
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    return local.confirm(patienceMs);
  }

  @Override
  public Histories histories() {
    return local.histories();
  }

  /**
   * It also fails with {@link jigsaw.control.region.RegionAwayException}, and has then changed
   * nothing.
   */
  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    return new SharedOrder(local, talks, loop, order, change).start();
  }

  @Override
  public CompletableFuture<Void> reachRegionsConcerned(Configuration current, Configuration next) {
    return CompletableFuture.completedFuture(current)
        .thenComposeAsync(known -> SharedOrder.reach(talks, new BorderState(known), next), loop);
  }

  /**
   * Has this region hold an agent or a place of another from now on, though no bound says so: an
   * agent has strayed. Any thread may call this, and should again if the name has not come after a
   * restart.
   */
  public void want(String region, MissionItem name, long fromMs) {
    loop.execute(
        () -> {
          wanted.computeIfAbsent(region, _ -> new LinkedHashMap<>()).merge(name, fromMs, Math::min);
          // A Violation may wait for it. One that cannot be had is tried only with each watch.
          if (hurried.add(name)) {
            ask(region);
          }
        });
  }

  private void watch() {
    BorderState state = talks.state();
    if (state.configuration().revision() != regionsRevision) {
      regionsRevision = state.configuration().revision();
      regions = state.neighbours();
      boolean mayDiffer = state.hasChangedPlaces() || Restores.history(state.configuration()) > 0;
      news = mayDiffer && !state.isInDoubt() ? Optional.of(state.newsForAll()) : Optional.empty();
    }
    boolean leads = control.confirmed() && control.member().filter(Group::leading).isPresent();
    if (!leads || history != Restores.history(state.configuration())) {
      history = Restores.history(state.configuration());
      followed.clear();
      told.clear();
    }
    hurried.clear();
    List.copyOf(wanted.keySet()).forEach(this::ask);
    if (leads) {
      regions.forEach(this::ask);
      news.ifPresent(own -> calls.links().others().forEach(region -> tell(region, own)));
      talks.endLeases();
      watchesPending.keySet().retainAll(state.pendingIds());
      for (String id : state.pendingIds()) {
        if (watchesPending.merge(id, 1, Integer::sum) % WATCHES_TO_ABANDON == 0) {
          SharedOrder.abandon(talks, id);
        }
      }
    }
    loop.schedule(WATCH_MICROS, this::watch);
  }

  /**
   * A region that is no neighbour asks nothing by itself, yet must know all rules, and the names of
   * all sites.
   */
  private void tell(String region, List<Long> own) {
    if (!own.equals(told.put(region, own))) {
      var _ =
          talks
              .onLoop(calls.call(region, NEWS, new byte[0], NEWS_PATIENCE_MS))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      told.remove(region);
                    }
                  });
    }
  }

  private void ask(String region) {
    if (!asking.add(region)) {
      return;
    }
    Map<MissionItem, Long> also = new LinkedHashMap<>(wanted.getOrDefault(region, Map.of()));
    long prepared = talks.state().preparedFor(region);
    var _ =
        talks
            .stampOf(region)
            .thenCompose(
                stamp ->
                    also.isEmpty() && new Followed(stamp, prepared).equals(followed.get(region))
                        ? CompletableFuture.completedFuture(stamp)
                        : talks.follow(region, also))
            .whenComplete(
                (stamp, failure) -> {
                  asking.remove(region);
                  if (failure == null) {
                    followed.put(region, new Followed(stamp, prepared));
                    wanted.remove(region, also);
                    if (wanted.containsKey(region)) {
                      ask(region);
                    }
                  }
                });
  }
}
