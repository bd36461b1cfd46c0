package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Feed;
import jigsaw.control.placement.Restores;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.node.roles.Node;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/** Follows the feed, and resumes from its cursor on another node when that does not answer. */
final class FeedReader {
  private static final long PATIENCE_MS = 1100;

  private final Stage stage;
  private final SimNodes cluster;
  private final Shown shown;
  private final boolean restless;
  private final List<Run.Seen> seen = new ArrayList<>();
  private final List<PagingCheck.Heard> heard = new ArrayList<>();
  private Cursor cursor;
  private @Nullable Cursor end;
  private int node;
  private int requests;
  private int seenBeforeTakeOver;

  /** A restless reader also changes nodes for no reason, and now and then starts again. */
  FeedReader(Stage stage, SimNodes cluster, Shown shown, boolean restless) {
    this.stage = stage;
    this.cluster = cluster;
    this.shown = shown;
    this.restless = restless;
    cursor = start();
    node = stage.random().nextInt(cluster.size());
    moveOn();
  }

  List<PagingCheck.Heard> heard() {
    return heard;
  }

  List<Run.Seen> seen() {
    return seen;
  }

  boolean hasReached(Cursor end) {
    return cursor.covers(end);
  }

  /** Empty once it has all that the feed held when this was first asked. Call it until then. */
  String awaitedEnd() {
    if (end != null) {
      return hasReached(end) ? "" : "a reader is behind";
    }
    Node asked = Objects.requireNonNull(cluster.anyNode());
    cluster.whenDone(asked.missionTier().queries().now(), now -> end = now);
    return "no node knows the feed's end";
  }

  private Cursor start() {
    return Cursor.start(SimNodes.ID, stage.setup().placement().shardCount());
  }

  void followTakeOver() {
    seenBeforeTakeOver = seen.size();
    moveOn();
  }

  private void moveOn() {
    node = (node + 1) % cluster.size();
    Node next = cluster.node(node);
    if (next == null) {
      requests++;
      stage.world().after(50, this::moveOn);
      return;
    }
    if (restless && stage.random().nextInt(8) == 0) {
      cursor = start();
      seen.clear();
      seenBeforeTakeOver = 0;
      heard.clear();
    }
    pull(next.missionTier().queries().feed(cursor));
  }

  private void pull(Feed feed) {
    int request = ++requests;
    cluster.whenDone(
        feed.next(),
        page -> {
          if (request == requests) {
            take(feed, page);
          }
        });
    stage
        .world()
        .after(
            PATIENCE_MS,
            () -> {
              if (request == requests) {
                moveOn();
              }
            });
  }

  /**
   * After a take-over, a window is unavailable until it is decided again, and a Violation's
   * evidence must become complete again, once. Neither takes an answer back.
   */
  private Stream<Verdict> news(Verdict record) {
    if (record.isUnavailable()) {
      return Stream.empty();
    } else if (!cluster.isTakenOver() || record.settled() || record.answer() != Answer.VIOLATION) {
      return Stream.of(record);
    }
    RangeSet times = RangeSet.of(record.fromMs(), record.toMs() - 1);
    times.removeAll(
        settledTimes(record, seen.subList(0, seenBeforeTakeOver))
            .minus(settledTimes(record, seen.subList(seenBeforeTakeOver, seen.size()))));
    return IntStream.range(0, times.rangeCount())
        .mapToObj(i -> record.over(times.first(i), times.last(i) + 1, record.events()));
  }

  private static RangeSet settledTimes(Verdict violation, List<Run.Seen> among) {
    RangeSet times = new RangeSet();
    among.stream()
        .map(Run.Seen::verdict)
        .filter(old -> old.rule() == violation.rule() && old.place() == violation.place())
        .filter(old -> old.settled() && old.answer() == Answer.VIOLATION)
        .forEach(old -> times.add(old.fromMs(), old.toMs() - 1));
    return times;
  }

  private boolean hasLostItsHistory() {
    Node asked = cluster.node(node);
    return asked != null && !Restores.lineage(asked.control().current()).contains(cursor.history());
  }

  private void take(Feed feed, Feed.Page page) {
    if (page.cursor().history() > cursor.history() && hasLostItsHistory()) {
      stage.invariantChecker().note("feed begins again", cursor);
      cursor = start().in(page.cursor().history());
    } else if (page.cursor().history() > cursor.history()
        && cluster.isTakenOver()
        && page.parts().isEmpty()) {
      // An old epoch that ran on may have taken it past where the new one began.
      cursor = page.cursor();
    }
    for (Feed.Part part : page.parts()) {
      if (part.block().count() == 0) {
        shown.skipped(
            part.shard(), cursor, part.block().firstPosition(), part.block().endPosition());
        cursor = cursor.with(part.shard(), part.block().endPosition());
      }
      for (Feed.Item item : part.items().toList()) {
        shown.fed(part.shard(), cursor, item);
        cursor = item.cursor();
        if (!item.verdict().isUnavailable()) {
          heard.add(new PagingCheck.Heard(part.shard(), item, stage.world().wallMs()));
        }
        news(item.verdict())
            .forEach(one -> seen.add(new Run.Seen((double) stage.world().wallMs(), one)));
      }
    }
    if (!page.unavailableShards().isEmpty() || (restless && stage.random().nextInt(4) == 0)) {
      moveOn();
    } else {
      pull(feed);
    }
  }
}
