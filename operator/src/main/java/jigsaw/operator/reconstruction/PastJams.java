package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import jigsaw.api.feed.Feed;
import jigsaw.client.ClusterClient;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Cursor;

/**
 * When verdicts waited for which agents. A log that has arrived does not show that it was late, and
 * neither does a settled verdict, so this reads the feed as it was then.
 */
final class PastJams {
  /** A marker is overdue this long after its window's end. */
  private static final long GRACE_MS = 2000;

  /** So many records are read sooner than they are searched. */
  private static final int NEAR_ENOUGH = 8192;

  /** One time in which an agent's evidence was overdue. */
  static final class Jam {
    final int agent;
    final Missing.Cause cause;

    /** The time through which the agent was sealed. */
    final long fromMs;

    /** When a verdict stopped waiting for it, if one was seen to. */
    long toMs = Mission.NO_END;

    /** Whether one of the chosen verdicts waited for it. */
    boolean blocked;

    /** The latest record that waited. The next one of its place tells whether the jam goes on. */
    private Verdict witness;

    private Jam(Missing gap, Verdict witness) {
      this.agent = gap.agent();
      this.cause = gap.cause();
      this.fromMs = gap.sinceMs();
      this.witness = witness;
    }
  }

  private final long windowMs;
  private final Predicate<Verdict> chosen;
  private final List<Jam> all = new ArrayList<>();
  private final Map<Integer, Jam> latestOfAgent = new HashMap<>();
  private final Map<Long, List<Jam>> openAtPlace = new HashMap<>();

  PastJams(long windowMs, Predicate<Verdict> chosen) {
    this.windowMs = windowMs;
    this.chosen = chosen;
  }

  static boolean isJam(Missing gap) {
    return gap.cause() == Missing.Cause.SILENT || gap.cause() == Missing.Cause.REPLAYING;
  }

  /** Those that overlap the period. */
  List<Jam> during(long fromMs, long toMs) {
    return all.stream().filter(jam -> jam.fromMs < toMs && jam.toMs > fromMs).toList();
  }

  /**
   * Takes up what the chosen shards published in a period, and says in the part if it could not. It
   * blocks.
   */
  void read(
      MissionQueries queries,
      IntPredicate shards,
      ClusterClient.Period period,
      BooleanSupplier hasTime,
      TimedFeatures part) {
    List<MissionStatus.Shard> heads = queries.shards().join();
    Cursor head = queries.start();
    for (MissionStatus.Shard one : heads) {
      head = head.with(one.shard(), one.records());
    }
    boolean whole = true;
    for (MissionStatus.Shard one : heads) {
      if (shards.test(one.shard())) {
        // Each shard's feed begins again at the period's start, and has jams of its own.
        latestOfAgent.clear();
        whole &= one.available() && read(queries::feed, head, one.shard(), period, hasTime);
      }
    }
    if (!whole) {
      part.omit(
          hasTime.getAsBoolean() ? TimedFeatures.Why.UNAVAILABLE : TimedFeatures.Why.CUT,
          "The feed was not read to the period's end, so jams may be missing or seem too long");
    }
  }

  /** Adds those of the chosen agents that overlap the period. */
  void addTo(
      TimedFeatures part, Mission mission, IntPredicate agents, ClusterClient.Period period) {
    for (Jam jam : during(period.fromMs(), period.toMs())) {
      if (jam.agent < mission.agents().size() && agents.test(jam.agent)) {
        part.add(TimedFeatures.Kind.JAM, null, jam.fromMs, Math.min(jam.toMs, period.toMs()))
            .put("agent", mission.agents().get(jam.agent).name())
            .put("cause", Json.word(jam.cause))
            .put("ended", jam.toMs <= period.toMs())
            .put("blocked", jam.blocked);
      }
    }
  }

  /**
   * Takes up what a shard published in a period. It blocks.
   *
   * @param head the end of the feed
   * @return false if the shard went away, or time ran out
   */
  boolean read(
      Function<Cursor, Feed> feeds,
      Cursor head,
      int shard,
      ClusterClient.Period period,
      BooleanSupplier hasTime) {
    long position = 0;
    for (long later = head.position(shard); later - position > NEAR_ENOUGH; ) {
      long middle = position + (later - position) / 2;
      List<Feed.Part> parts = next(feeds.apply(head.with(shard, middle)), shard, hasTime);
      if (parts.isEmpty()) {
        return false;
      } else if (parts.getFirst().block().decidedMs() < period.fromMs()) {
        position = parts.getFirst().block().endPosition();
      } else {
        later = Math.min(middle, parts.getFirst().block().firstPosition());
      }
    }
    // A jam that begins as the period ends shows only once a marker is overdue.
    long lastMs = period.toMs() + windowMs + 2 * GRACE_MS;
    Feed feed = feeds.apply(head.with(shard, position));
    while (position < head.position(shard)) {
      List<Feed.Part> parts = next(feed, shard, hasTime);
      if (parts.isEmpty()) {
        return false;
      }
      for (Feed.Part part : parts) {
        if (part.block().decidedMs() > lastMs) {
          return true;
        }
        part.records().forEach(record -> accept(record, part.block().decidedMs()));
        position = part.block().endPosition();
      }
    }
    return true;
  }

  private static List<Feed.Part> next(Feed feed, int shard, BooleanSupplier hasTime) {
    while (hasTime.getAsBoolean()) {
      Feed.Page page = feed.next().join();
      List<Feed.Part> parts = page.parts().stream().filter(one -> one.shard() == shard).toList();
      if (!parts.isEmpty() || page.unavailableShards().contains(shard)) {
        return parts;
      }
    }
    return List.of();
  }

  private void accept(Verdict record, long decidedMs) {
    if (!record.settled() && record.answer() == Answer.VIOLATION && record.missing().isEmpty()) {
      // A Violation does not say whom it awaits until its window has ended.
      return;
    }
    List<Jam> open = openAtPlace.get(placeOf(record));
    if (open != null) {
      for (Jam jam : open) {
        if (record.toMs() >= jam.witness.toMs()
            && record.missing().stream()
                .noneMatch(gap -> gap.agent() == jam.agent && isOverdue(gap, decidedMs))) {
          jam.toMs = decidedMs;
        }
      }
      open.removeIf(jam -> jam.toMs != Mission.NO_END);
    }
    addAwaitedBy(record, decidedMs);
  }

  /** Takes up whom a verdict waited for at that time. */
  void addAwaitedBy(Verdict record, long atMs) {
    boolean isChosen = !record.missing().isEmpty() && chosen.test(record);
    for (Missing gap : record.missing()) {
      if (!isOverdue(gap, atMs)) {
        continue;
      }
      Jam jam = latestOfAgent.get(gap.agent());
      if (jam == null || jam.toMs != Mission.NO_END) {
        // A backlog frees places one after another, so the same jam may be named again.
        if (jam == null || gap.sinceMs() >= jam.toMs) {
          jam = new Jam(gap, record);
          all.add(jam);
          latestOfAgent.put(gap.agent(), jam);
        }
        jam.toMs = Mission.NO_END;
        jam.witness = record;
        openAtPlace.computeIfAbsent(placeOf(record), _ -> new ArrayList<>()).add(jam);
      } else if (placeOf(jam.witness) == placeOf(record) && record.toMs() > jam.witness.toMs()) {
        jam.witness = record;
      }
      jam.blocked |= isChosen;
    }
  }

  private boolean isOverdue(Missing gap, long atMs) {
    return isJam(gap) && gap.sinceMs() + windowMs + GRACE_MS <= atMs;
  }

  private static long placeOf(Verdict record) {
    return HotPlaces.key(record.rule(), record.place());
  }
}
