package jigsaw.regions.growth;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.RegionSplit;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.regions.image.TrackedHost;
import jigsaw.schema.growth.ImageProgress;
import jigsaw.shard.MissionTier;

/**
 * Takes a {@link Growth} from its moved squads to its end: every member sends its image, and the
 * control group's leader commits the steps. It keeps nothing that another leader would need. One
 * worker owns it.
 */
public final class GrowthDriver {
  static final String PROGRESS = "image-progress";

  private static final long TICK_MICROS = 100_000;

  /**
   * No verdict is shown during a halt, and the new region needs some of promise 4's time to start.
   */
  private static final long MOST_HALT_MS = 1500;

  private static final long FIRST_PAUSE_MS = 10_000;
  private static final long MOST_PAUSE_MS = 60_000;
  private static final String RUNS = "region-runs";
  private static final long PATIENCE_MS = 2000;
  private static final long MOST_MIRROR_LAG_MS = 5000;

  private record Member(String group, int node) {}

  private record Heard(ImageProgress progress, long atMs) {}

  private final Peers peers;
  private final Control control;
  private final RegionCalls regions;
  private final Loop worker;
  private final List<MemberImage> images = new ArrayList<>();
  private final Map<Member, Heard> heard = new HashMap<>();
  private volatile LongSupplier mirroredMs = () -> 0;
  private boolean ticking;
  private boolean committing;

  /** When this node first saw the present growth, or 0. */
  private long seenMs;

  private long halt;
  private long haltedMs;
  private long nextHaltMs = Long.MIN_VALUE;
  private long pauseMs = FIRST_PAUSE_MS;

  /** A node's data, with a watch on each Raft group's folders. */
  public static final class Data extends Forwarding.ToHost {
    private final Map<CopiedGroup, TrackedHost> ofGroup;

    private Data(TrackedHost control, TrackedHost shard) {
      super(shard);
      ofGroup = new EnumMap<>(Map.of(CopiedGroup.CONTROL, control, CopiedGroup.SHARD, shard));
    }

    public static Data of(Host host) {
      TrackedHost control = new TrackedHost(host, CopiedGroup.CONTROL::keepsIn);
      return new Data(control, new TrackedHost(control, CopiedGroup.SHARD::keepsIn));
    }
  }

  public GrowthDriver(
      Data data,
      Peers peers,
      Control control,
      MissionTier shards,
      RegionCalls regions,
      Loop worker) {
    this.peers = peers;
    this.control = control;
    this.regions = regions;
    this.worker = worker;
    data.ofGroup.forEach(
        (group, folders) ->
            images.add(new MemberImage(group, folders, peers, control, shards, worker)));
  }

  /** {@code mirroredMs} gives the time up to which the region's mirror has all. */
  public void start(LongSupplier mirroredMs) {
    this.mirroredMs = mirroredMs;
    regions.serve(RUNS, worker, (_, _) -> control.confirm(PATIENCE_MS).thenApply(_ -> new byte[0]));
    peers.listen(
        PROGRESS,
        worker,
        (node, _, message) -> {
          ImageProgress progress = RegionMessages.parse(ImageProgress.parser(), message);
          heard.put(new Member(progress.getGroup(), node), new Heard(progress, nowMs()));
          if (progress.getSealedAt() == control.current().revision()) {
            lead(control.current());
          }
        });
  }

  /** Any thread may call this. */
  public void follow(Configuration latest) {
    if (Growth.in(latest).isPresent()) {
      worker.execute(this::act);
    }
  }

  private void act() {
    Configuration current = control.current();
    images.forEach(image -> image.tick(current));
    lead(current);
    if (!ticking && Growth.in(current).isPresent()) {
      ticking = true;
      worker.schedule(
          TICK_MICROS,
          () -> {
            ticking = false;
            act();
          });
    }
  }

  private void lead(Configuration current) {
    Growth growth = Growth.in(current).orElse(null);
    seenMs = growth == null ? 0 : seenMs == 0 ? worker.wallMs() : seenMs;
    if (growth == null || growth.split()) {
      pauseMs = FIRST_PAUSE_MS;
      nextHaltMs = Long.MIN_VALUE;
    } else if (growth.halt() > halt) {
      halt = growth.halt();
      haltedMs = nowMs();
      nextHaltMs = haltedMs + pauseMs;
      pauseMs = Math.min(2 * pauseMs, MOST_PAUSE_MS);
    }
    if (growth == null || committing || control.member().filter(Group::leading).isEmpty()) {
      return;
    }
    if (growth.split()) {
      if (!isMirrored(current, growth, current.entryAt(growth.halt() + 1).orElseThrow().atMs())) {
        return;
      }
      await(
          regions
              .call(growth.region(), RUNS, new byte[0], PATIENCE_MS)
              .thenCompose(
                  _ ->
                      commit(
                          current,
                          Growth.DONE,
                          "it runs",
                          (latest, _) -> RegionSplit.finish(latest))));
    } else if (Growth.isHalted(current)) {
      endHalt(current);
    } else if (nowMs() >= nextHaltMs
        && all(current, ImageProgress::getKeepsUp)
        && isMirrored(current, growth, Math.max(seenMs, worker.wallMs() - MOST_MIRROR_LAG_MS))
        && growth.awaited(current, worker.wallMs()).isEmpty()) {
      await(commit(current, "region-halt", "the new nodes have nearly all", Growth::halt));
    }
  }

  /**
   * A take-over from a mirror that lacks the split would give places two owners. A cluster's first
   * split has no earlier mirror.
   */
  private boolean isMirrored(Configuration current, Growth growth, long throughMs) {
    String partner =
        current.regionMap().region(current.region()).map(RegionMap.Region::partner).orElse("");
    return partner.isEmpty()
        || partner.equals(growth.region())
        || mirroredMs.getAsLong() > throughMs;
  }

  private void endHalt(Configuration current) {
    if (all(current, image -> image.getSealedAt() == halt)) {
      // Members differ only by positions that were skipped.
      long position =
          CopiedGroup.SHARD.members(current.placement()).stream()
              .mapToLong(
                  node ->
                      Objects.requireNonNull(heard.get(new Member(CopiedGroup.SHARD.group, node)))
                          .progress
                          .getPosition())
              .min()
              .orElseThrow();
      await(
          commit(
              current,
              "region-split",
              "the new nodes have all",
              RegionSplit.after(halt, position)));
    } else if (nowMs() - haltedMs > MOST_HALT_MS) {
      await(
          commit(
              current,
              "region-split-put-off",
              "the new nodes did not get all in time",
              (latest, _) -> new Outcome(latest, List.of())));
    }
  }

  private boolean all(Configuration current, Predicate<ImageProgress> test) {
    return Stream.of(CopiedGroup.values())
        .flatMap(
            group ->
                group.members(current.placement()).stream()
                    .map(node -> new Member(group.group, node)))
        .map(heard::get)
        .allMatch(
            word ->
                word != null && nowMs() - word.atMs < MOST_HALT_MS / 3 && test.test(word.progress));
  }

  private CompletableFuture<?> commit(
      Configuration current, String action, String why, Administration.Change change) {
    return control.commit(
        new Order(action + " " + current.revision(), "the cluster", action, why), change);
  }

  private void await(CompletableFuture<?> step) {
    committing = true;
    var _ = step.whenCompleteAsync((_, _) -> committing = false, worker);
  }

  private long nowMs() {
    return worker.monotonicNanos() / 1_000_000;
  }
}
