package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import jigsaw.host.Loop;
import jigsaw.mission.ledger.FeedBlock;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Merges the shards' feeds for one reader. While the reader waits, each shard holds one question
 * and answers it the moment that it commits a record; otherwise nothing is asked, and at most one
 * answer of each shard is kept.
 */
final class PulledFeed implements Feed {
  private static final long EMPTY_PAGE_MICROS = 1_000_000;
  private static final long PATIENCE_MS = 5000;
  private static final long EDITION_WAIT_MICROS = 20_000;
  private static final long UNAVAILABLE_AFTER_NANOS = 900_000_000;

  private static final class Lane {
    List<FeedBlock> fetched = List.of();
    boolean asking;
    boolean failed;
    long askedAtNanos;
  }

  private final Loop loop;
  private final ShardCalls calls;
  private final IntSupplier knownEdition;
  private final List<Lane> lanes;
  private Cursor cursor;
  private @Nullable CompletableFuture<Page> reader;
  private Loop.Timer emptyPage = () -> {};

  PulledFeed(Loop loop, ShardCalls calls, IntSupplier knownEdition, Cursor after) {
    this.knownEdition = knownEdition;
    this.loop = loop;
    this.calls = calls;
    this.cursor = after;
    this.lanes = after.positions().stream().map(position -> new Lane()).toList();
  }

  @Override
  public CompletableFuture<Page> next() {
    CompletableFuture<Page> page = new CompletableFuture<>();
    loop.execute(
        () -> {
          reader = page;
          emptyPage.cancel();
          emptyPage = loop.schedule(EMPTY_PAGE_MICROS, this::deliver);
          advance();
        });
    return page;
  }

  private void advance() {
    if (reader == null) {
      return;
    }
    if (lanes.stream().anyMatch(lane -> !lane.fetched.isEmpty())) {
      deliver();
      return;
    }
    for (int shard = 0; shard < lanes.size(); shard++) {
      if (!lanes.get(shard).asking) {
        ask(shard, lanes.get(shard));
      }
    }
  }

  private void ask(int shard, Lane lane) {
    lane.asking = true;
    lane.askedAtNanos = loop.monotonicNanos();
    calls.ask(
        shard,
        new Question.Follow(cursor.positions().get(shard)),
        PATIENCE_MS,
        in -> new Fetched(in.index(), in.list(from -> FeedBlock.parse(from.blob()))),
        answer -> receive(lane, answer));
  }

  private record Fetched(int edition, List<FeedBlock> blocks) {}

  private void receive(Lane lane, Optional<Fetched> answer) {
    lane.failed = answer.isEmpty();
    if (answer.isPresent() && answer.get().edition > knownEdition.getAsInt()) {
      // The records may be of places that this node cannot name yet.
      loop.schedule(EDITION_WAIT_MICROS, () -> receive(lane, Optional.empty()));
      return;
    }
    lane.asking = false;
    lane.fetched = answer.map(Fetched::blocks).orElse(List.of());
    advance();
  }

  private void deliver() {
    CompletableFuture<Page> waiting = reader;
    if (waiting == null) {
      return;
    }
    reader = null;
    emptyPage.cancel();
    List<Part> parts = new ArrayList<>();
    List<Integer> unavailable = new ArrayList<>();
    for (int shard = 0; shard < lanes.size(); shard++) {
      Lane lane = lanes.get(shard);
      for (FeedBlock block : lane.fetched) {
        take(shard, block, parts);
      }
      lane.fetched = List.of();
      if (lane.failed
          || (lane.asking && loop.monotonicNanos() - lane.askedAtNanos > UNAVAILABLE_AFTER_NANOS)) {
        unavailable.add(shard);
      }
    }
    waiting.complete(new Page(parts, cursor, unavailable));
  }

  private void take(int shard, FeedBlock block, List<Part> parts) {
    long position = cursor.positions().get(shard);
    if (block.firstPosition() <= position && position < block.endPosition()) {
      parts.add(new Part(shard, block, cursor));
      cursor = cursor.with(shard, block.endPosition());
    }
  }
}
