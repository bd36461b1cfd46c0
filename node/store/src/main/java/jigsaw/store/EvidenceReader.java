package jigsaw.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventRun;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/** Reads held evidence on the loop. What it finds unreadable stops being held. */
final class EvidenceReader {
  private final Catalog catalog;
  private final SegmentReader segments;
  private final ByAgent<HeldRanges> entryRanges;
  private final EvidenceStore.DamageListener damage;

  EvidenceReader(
      Catalog catalog,
      SegmentReader segments,
      ByAgent<HeldRanges> entryRanges,
      EvidenceStore.DamageListener damage) {
    this.catalog = catalog;
    this.segments = segments;
    this.entryRanges = entryRanges;
    this.damage = damage;
  }

  /** A block, and the held entries for which it is the newest account. */
  private record Part(Block block, RangeSet entries) {}

  @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    HeldRanges holding = entryRanges.get(agent);
    long unreadable =
        Math.min(
            holding.events.nextAbsent(fromSeq),
            holding.expired(LogKind.EVENTS).nextPresent(fromSeq));
    long heldThrough = Math.min(throughSeq, unreadable - 1);
    if (heldThrough < fromSeq) {
      return null;
    }
    RangeSet wanted = RangeSet.of(fromSeq, heldThrough);
    List<Block> found = new ArrayList<>(1);
    catalog.visit(
        agent,
        0,
        block -> {
          if (block.log() == LogKind.EVENTS && block.last() >= fromSeq) {
            if (block.first() <= fromSeq) {
              found.add(block);
            } else {
              wanted.remove(block.first(), heldThrough);
            }
          }
          return found.isEmpty();
        });
    if (found.isEmpty()) {
      audit(agent, StoredBlock.HOLE);
      return null;
    }
    Block block = found.getFirst();
    return events(agent, block, fromSeq, Math.min(wanted.max(), block.last()));
  }

  /** Gives the batches in order of their numbers. */
  void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    Predicate<Block> overlaps = block -> block.minTimeMs() < toMs && block.maxTimeMs() >= fromMs;
    RangeSet wanted = entryRanges.get(agent).readable(LogKind.EVENTS, 0, Long.MAX_VALUE);
    for (Part part : parts(agent, LogKind.EVENTS, wanted, fromMs, overlaps)) {
      RangeSet own = part.entries;
      EventBatch all = events(agent, part.block, own.first(0), own.max());
      for (int i = 0; all != null && i < own.rangeCount(); i++) {
        batches.accept(all.slice(own.first(i), own.last(i)));
      }
    }
  }

  RangeSet eventsOutside(int agent, long fromMs, long toMs) {
    RangeSet unlisted = entryRanges.get(agent).readable(LogKind.EVENTS, 0, Long.MAX_VALUE);
    RangeSet outside = new RangeSet();
    Predicate<Block> apart = block -> block.minTimeMs() >= toMs || block.maxTimeMs() < fromMs;
    parts(agent, LogKind.EVENTS, unlisted, 0, apart).forEach(part -> outside.addAll(part.entries));
    return outside;
  }

  List<Marker> markers(int agent, long fromWindow, long throughWindow) {
    RangeSet wanted = entryRanges.get(agent).readable(LogKind.MARKERS, fromWindow, throughWindow);
    List<Marker> markers = new ArrayList<>();
    for (Part part : parts(agent, LogKind.MARKERS, wanted, 0, block -> true)) {
      ByteReader in = payload(agent, part.block);
      for (long window = part.block.first(); in != null && window <= part.entries.max(); window++) {
        Marker marker = Marker.read(agent, in);
        if (part.entries.contains(window)) {
          markers.add(marker);
        }
      }
    }
    if (!wanted.isEmpty()) {
      audit(agent, StoredBlock.HOLE);
    }
    markers.sort(Comparator.comparingLong(Marker::window));
    return markers;
  }

  /**
   * Gives up whatever the indexes no longer list, and whatever has the damaged block as its newest
   * account. An older block never stands in, since it may have been superseded.
   */
  void audit(int agent, StoredBlock damaged) {
    HeldRanges holding = entryRanges.get(agent);
    RangeSet events = dropUnreadable(agent, LogKind.EVENTS, holding.events, damaged);
    RangeSet windows = dropUnreadable(agent, LogKind.MARKERS, holding.windows, damaged);
    if (!events.isEmpty() || !windows.isEmpty()) {
      damage.lost(agent, events, windows);
    }
  }

  private RangeSet dropUnreadable(int agent, LogKind log, RangeSet held, StoredBlock damaged) {
    RangeSet lost = held.minus(entryRanges.get(agent).expired(log));
    for (Part part : parts(agent, log, lost, 0, damaged::equals)) {
      lost.addAll(part.entries);
    }
    for (int i = 0; i < lost.rangeCount(); i++) {
      held.remove(lost.first(i), lost.last(i));
    }
    return lost;
  }

  /** Takes from {@code wanted} all that some block holds, and returns the chosen blocks' parts. */
  private List<Part> parts(
      int agent, LogKind log, RangeSet wanted, long sinceMs, Predicate<Block> chosen) {
    List<Part> parts = new ArrayList<>();
    catalog.visit(
        agent,
        sinceMs,
        block -> {
          if (block.log() == log && wanted.intersects(block.first(), block.last())) {
            if (chosen.test(block)) {
              parts.add(new Part(block, wanted.within(block.first(), block.last())));
            }
            wanted.remove(block.first(), block.last());
          }
          return !wanted.isEmpty();
        });
    parts.sort(Comparator.comparingLong(part -> part.entries.first(0)));
    return parts;
  }

  private @Nullable EventBatch events(int agent, Block block, long fromSeq, long throughSeq) {
    if (block instanceof OpenBlock open) {
      return open.events(fromSeq, throughSeq);
    }
    ByteReader in = payload(agent, block);
    return in == null ? null : decode(agent, block, in, fromSeq, throughSeq);
  }

  static EventBatch decode(int agent, Block block, ByteReader in, long fromSeq, long throughSeq) {
    int count = (int) (throughSeq - fromSeq + 1);
    return new EventRun().add(in, fromSeq - block.first(), count).toBatch(agent, fromSeq);
  }

  private @Nullable ByteReader payload(int agent, Block block) {
    return switch (block) {
      case OpenBlock open -> new ByteReader(open.payload().toBytes());
      case StoredBlock stored -> {
        ByteReader in = segments.payload(agent, stored);
        if (in == null) {
          audit(agent, stored);
        }
        yield in;
      }
    };
  }
}
