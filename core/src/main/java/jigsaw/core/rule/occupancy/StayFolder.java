package jigsaw.core.rule.occupancy;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Folder;
import org.jspecify.annotations.Nullable;

/** Finds the stays that consecutive events prove. No stay crosses a gap in the log. */
final class StayFolder implements Folder {
  private final OccupancyRule rule;
  private final FoldSink sink;
  private final NearStays near;

  StayFolder(OccupancyRule rule, FoldSink sink) {
    this.rule = rule;
    this.sink = sink;
    this.near = new NearStays(rule, sink);
  }

  @Override
  public void fold(EventBatch batch, @Nullable Event before, @Nullable Event after) {
    List<Event> events = batch.events();
    Event entry = before != null ? before : batch.first();
    Event latest = entry;
    int[] cells = rule.places().holding(entry);
    for (int i = before != null ? 0 : 1; i <= events.size(); i++) {
      Event next = i < events.size() ? events.get(i) : after;
      if (next == null) {
        break;
      }
      int[] nextCells = rule.places().holding(next);
      boolean stayed = holdsPosition(latest) && next.timeMs() >= latest.timeMs();
      if (!stayed || !Arrays.equals(cells, nextCells)) {
        long toMs = Math.max(latest.timeMs() + 1, stayed ? next.timeMs() : 0);
        report(
            batch.agent(),
            cells,
            new Stay(entry.timeMs(), toMs, entry.seq(), next.seq(), false),
            false);
        entry = next;
        cells = nextCells;
      }
      latest = next;
    }
    if (cells.length > 0) {
      report(
          batch.agent(),
          cells,
          new Stay(entry.timeMs(), latest.timeMs() + 1, entry.seq(), latest.seq(), true),
          before != null && after == null && entry.seq() == before.seq());
    }
  }

  @Override
  public boolean isNews(EventBatch batch, @Nullable Event before) {
    if (before == null) {
      return true;
    }
    int[] cells = rule.places().holding(before);
    return batch.events().stream()
        .anyMatch(event -> !Arrays.equals(cells, rule.places().holding(event)));
  }

  @Override
  public void moved(int agent, List<Event> path, long untilMs, boolean opens) {
    near.fold(agent, path, untilMs, opens);
  }

  @Override
  public void stayed(int agent, Event last, long untilMs) {
    if (holdsPosition(last) && untilMs > last.timeMs()) {
      report(
          agent,
          rule.places().holding(last),
          new Stay(last.timeMs(), last.timeMs() + 1, untilMs, last.seq(), last.seq(), true),
          true);
    }
  }

  /** {@code continues} says that the agent was already reported as still inside. */
  private void report(int agent, int[] cells, Stay stay, boolean continues) {
    for (int cell : cells) {
      Fact fact = new Presence(rule.index(), cell, agent, List.of(stay));
      if (continues) {
        sink.continuation(fact);
      } else {
        sink.fact(fact);
      }
    }
  }

  private static boolean holdsPosition(Event event) {
    return !event.hidesPosition();
  }
}
