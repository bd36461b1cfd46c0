package jigsaw.node.roles;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Feed;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.control.placement.Restores;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Roster;
import jigsaw.evidence.SquadTier;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.retention.ExpiryTerms;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import jigsaw.shard.MissionTier;
import jigsaw.shard.query.ShardNeeds;
import jigsaw.shard.region.OwnersNeeds;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's rounds of retention: asks every shard what it needs, reads the feed that far for
 * the events that Violations name, and lets the squad tier expire the rest. A round in which
 * anything is in doubt deletes nothing.
 */
public final class Retention {
  private static final String FILE = "named";
  private static final long TICK_MICROS = 250_000;
  private static final int ROUNDS_PER_KEEP = 16;
  private static final long LONGEST_PAUSE_MS = 600_000;

  private final Loop loop;
  private final Disk disk;
  private final WallClock clock;
  private final Administration control;
  private final MissionTier missionTier;
  private final SquadTier squads;
  private final int self;
  private final RegionCalls regions;

  /** By region, the answer that it awaits from the next round. */
  private final Map<String, CompletableFuture<byte[]>> askers = new TreeMap<>();

  private @Nullable NamedEvents named;
  private @Nullable CompletableFuture<NeededEvidence> owners;
  private long lastRoundNanos;
  private volatile OptionalLong neededFromMs = OptionalLong.empty();

  Retention(
      Host host,
      int self,
      Administration control,
      MissionTier missionTier,
      SquadTier squads,
      RegionCalls regions) {
    this.regions = regions;
    this.loop = host.newBackgroundWorker("retention");
    this.disk = host.disk("retention");
    this.clock = host.clock();
    this.self = self;
    this.control = control;
    this.missionTier = missionTier;
    this.squads = squads;
    lastRoundNanos = loop.monotonicNanos() - LONGEST_PAUSE_MS * 1_000_000;
    regions.serve(
        OwnersNeeds.SERVICE,
        loop,
        (from, _) -> askers.computeIfAbsent(from.region(), _ -> new CompletableFuture<>()));
    loop.schedule(TICK_MICROS, this::tick);
  }

  /**
   * As of the latest round, nothing dated from this time on can expire. Any thread may call this.
   */
  public OptionalLong neededFromMs() {
    return neededFromMs;
  }

  private void tick() {
    long keepMs = RetentionSetting.keepMs(control.current()).orElse(0);
    if (keepMs == 0) {
      neededFromMs = OptionalLong.empty();
    }
    long pauseMs = Math.min(keepMs / ROUNDS_PER_KEEP, LONGEST_PAUSE_MS);
    boolean due =
        keepMs > 0
            && squads.ready()
            && loop.monotonicNanos() - lastRoundNanos >= pauseMs * 1_000_000;
    if (due && owners == null) {
      owners = OwnersNeeds.ask(regions, control.current().mission());
    }
    // No round waits for the owners, as they may be waiting for this region's answer.
    NeededEvidence ofOwners = due && owners != null && owners.isDone() ? owners.resultNow() : null;
    if (isInDoubt() || (ofOwners == null && askers.isEmpty())) {
      rest();
      return;
    }
    then(missionTier.needs(), shards -> new Round(shards, ofOwners).start());
  }

  /** A lost order may have made the retention longer, and one clock alone may be days ahead. */
  private boolean isInDoubt() {
    return Restores.doubtSinceMs(control.current()).isPresent() || !clock.isAgreed();
  }

  private void rest() {
    loop.schedule(TICK_MICROS, this::tick);
  }

  /** Goes on in a task of its own, so that a bug stops the node and is not swallowed. */
  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    var _ =
        step.whenComplete(
            (value, failure) ->
                loop.execute(failure == null ? () -> next.accept(value) : this::rest));
  }

  private final class Round {
    private final List<ShardNeeds> shards;
    private final Configuration known = control.current();
    private final Roster roster = new Roster(known.mission());
    private final Set<Integer> held =
        IntStream.range(0, known.placement().squadReplicas().size())
            .filter(squad -> known.placement().squadReplicas().get(squad).contains(self))
            .boxed()
            .collect(Collectors.toSet());
    private final NamedEvents events =
        named != null
            ? named
            : NamedEvents.read(disk.readAll(FILE), known.placement().shardCount());
    private Cursor cursor = events.resumeAt(missionTier.queries().start());

    /** Those squads, and the guests'. */
    private final Set<Integer> followed = new HashSet<>(held);

    /** Without it, the round only answers other regions. */
    private final @Nullable NeededEvidence ofOwners;

    Round(List<ShardNeeds> shards, @Nullable NeededEvidence ofOwners) {
      this.ofOwners = ofOwners;
      IntStream.range(0, roster.squadCount())
          .filter(squad -> known.mission().homes().isGuestSquad(roster.squadName(squad)))
          .forEach(followed::add);
      this.shards = shards;
    }

    void start() {
      named = events;
      if (shards.size() != known.placement().shardCount()
          || shards.stream().anyMatch(shard -> shard.revision() > known.revision())) {
        // This node may have an old disk, and with it an old setting.
        rest();
      } else if (!events.isWholeFor(followed)
          || anyShard(shard -> events.records(shard) > shards.get(shard).records())) {
        startOver();
      } else {
        read(missionTier.queries().feed(cursor));
      }
    }

    private boolean anyShard(IntPredicate test) {
      return IntStream.range(0, shards.size()).anyMatch(test);
    }

    private void startOver() {
      named = new NamedEvents(shards.size());
      rest();
    }

    private void read(Feed feed) {
      if (anyShard(shard -> cursor.position(shard) < shards.get(shard).records())) {
        then(feed.next(), page -> take(page, feed));
      } else {
        answerRegions();
        expire();
      }
    }

    private void answerRegions() {
      if (!askers.isEmpty()) {
        events.abridge(known.mission()::isGuest);
        NeededEvidence needs = ownNeeds();
        askers.forEach(
            (region, answer) ->
                answer.complete(OwnersNeeds.answer(needs, known.mission(), region)));
        askers.clear();
      }
    }

    private NeededEvidence ownNeeds() {
      NeededEvidence needs = new NeededEvidence();
      shards.forEach(shard -> needs.addAll(shard.needs()));
      events.addTo(needs);
      return needs;
    }

    private void take(Feed.Page page, Feed feed) {
      for (Feed.Part part : page.parts()) {
        int shard = part.shard();
        for (Feed.Item item : part.items().toList()) {
          // Later records may name agents that this round's roster lacks.
          if (item.cursor().position(shard) <= shards.get(shard).records()
              && !events.take(shard, item, roster, followed)) {
            startOver();
            return;
          }
        }
      }
      cursor = page.cursor();
      if (page.unavailableShards().isEmpty()) {
        read(feed);
      } else {
        rest();
      }
    }

    private void expire() {
      OptionalLong keepMs = RetentionSetting.keepMs(control.current());
      if (keepMs.isEmpty() || isInDoubt() || ofOwners == null) {
        save();
        rest();
        return;
      }
      // Ages are by the slowest clock, in case one has jumped ahead. A shard's stops with the
      // mission.
      long nowMs =
          shards.stream()
              .mapToLong(ShardNeeds::timeMs)
              .filter(timeMs -> timeMs < known.mission().endsMs())
              .reduce(loop.wallMs(), Math::min);
      NeededEvidence needs = ownNeeds().addAll(ofOwners).spreadOverSquads(roster);
      neededFromMs = OptionalLong.of(Math.max(needs.fromMs(), known.mission().startsMs()));
      needs.retainFrom(nowMs - keepMs.getAsLong());
      then(squads.expire(new ExpiryTerms(nowMs, keepMs.getAsLong(), needs, held)), this::finish);
    }

    private void finish(Map<Integer, Long> baseSeqs) {
      baseSeqs.forEach(events::summariseThrough);
      lastRoundNanos = loop.monotonicNanos();
      owners = null;
      save();
      rest();
    }

    private void save() {
      byte[] file = events.toBytes();
      if (disk.freeBytes() > file.length + TierStatus.RESERVE_BYTES / 4) {
        disk.replace(FILE, file);
      }
    }
  }
}
