package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventRun;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.Block;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.OpenBlock;
import jigsaw.evidence.store.format.StoredBlock;
import org.jspecify.annotations.Nullable;

/** Reads held evidence on the loop. What it finds unreadable stops being held. */
final class EvidenceReader {
  private final Catalog catalog;
  private final SegmentReader segments;
  private final Excerpts excerpts;
  private final ByAgent<HeldRanges> entryRanges;
  private final EvidenceStore.DamageListener damage;

  EvidenceReader(
      Catalog catalog,
      SegmentReader segments,
      Excerpts excerpts,
      ByAgent<HeldRanges> entryRanges,
      EvidenceStore.DamageListener damage) {
    this.catalog = catalog;
    this.segments = segments;
    this.excerpts = excerpts;
    this.entryRanges = entryRanges;
    this.damage = damage;
  }

  /** Shows blocks, newest first, until the visitor returns false. Returns whether it never did. */
  private interface Blocks {
    boolean visit(Predicate<Block> visitor);
  }

  /** A block, and the held entries for which it is the newest account. */
  private record Part(Block block, RangeSet entries) {}

  /**
   * An agent with two accounts has no shortcut, since only all its indexes tell which block counts.
   * And nothing is fetched twice in a row: if that was in vain, the read waits for the disk.
   */
  boolean isAtHand(Wanted wanted) {
    int agent = wanted.agent();
    boolean fetched = excerpts.find(agent, one -> one.wanted().equals(wanted)) != null;
    return fetched
        || catalog.isDisputed(agent)
        || switch (wanted) {
          case Wanted.Entry(_, LogKind log, long number, _, _) ->
              entryRanges.get(agent).readable(log, number, number).isEmpty()
                  || near(agent, log, number) != null
                  || catalog.isRecent(agent, log, number);
          case Wanted.During(_, long fromMs, _) ->
              catalog.indexes().stream().allMatch(index -> index.maxTimeMs() < fromMs);
        };
  }

  private @Nullable Excerpt usable(int agent, Predicate<Excerpt> test) {
    Excerpt excerpt = excerpts.find(agent, test);
    return excerpt == null
            || catalog.isDisputed(agent)
            || !excerpt.indexes().equals(catalog.indexes())
        ? null
        : excerpt;
  }

  /** A fetched block that is the newest account of that entry and all its others, or null. */
  private @Nullable Block near(int agent, LogKind log, long number) {
    Excerpt excerpt =
        usable(
            agent,
            one -> one.wanted() instanceof Wanted.Entry && one.blockWith(log, number) != null);
    Block block = excerpt == null ? null : excerpt.blockWith(log, number);
    return block != null
            && catalog.visitOpen(agent, open -> !open.overlaps(log, block.first(), block.last()))
        ? block
        : null;
  }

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
    Block near = near(agent, LogKind.EVENTS, fromSeq);
    if (near != null) {
      return events(agent, near, fromSeq, Math.min(heldThrough, near.last()));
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
    Wanted span = new Wanted.During(agent, fromMs, toMs);
    Excerpt excerpt = usable(agent, one -> one.wanted().equals(span));
    Blocks blocks =
        excerpt == null
            ? all(agent, fromMs)
            : visitor ->
                catalog.visitOpen(agent, visitor)
                    && Catalog.visitAll(
                        List.copyOf(excerpt.payloads().keySet()).reversed(), visitor);
    RangeSet wanted = entryRanges.get(agent).readable(LogKind.EVENTS, 0, Long.MAX_VALUE);
    for (Part part : parts(blocks, LogKind.EVENTS, wanted, block -> block.isDuring(fromMs, toMs))) {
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
    parts(all(agent, 0), LogKind.EVENTS, unlisted, block -> !block.tellsOf(fromMs, toMs))
        .forEach(part -> outside.addAll(part.entries));
    return outside;
  }

  List<Marker> markers(int agent, long fromWindow, long throughWindow) {
    RangeSet wanted = entryRanges.get(agent).readable(LogKind.MARKERS, fromWindow, throughWindow);
    List<Marker> markers = new ArrayList<>();
    Block near = fromWindow == throughWindow ? near(agent, LogKind.MARKERS, fromWindow) : null;
    Blocks blocks = near == null ? all(agent, 0) : visitor -> visitor.test(near);
    for (Part part : parts(blocks, LogKind.MARKERS, wanted, block -> true)) {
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
    for (Part part : parts(all(agent, 0), log, lost, damaged::equals)) {
      lost.addAll(part.entries);
    }
    for (int i = 0; i < lost.rangeCount(); i++) {
      held.remove(lost.first(i), lost.last(i));
    }
    return lost;
  }

  private Blocks all(int agent, long sinceMs) {
    return visitor -> catalog.visit(agent, sinceMs, visitor);
  }

  /** Takes from {@code wanted} all that some block holds, and returns the chosen blocks' parts. */
  private List<Part> parts(Blocks blocks, LogKind log, RangeSet wanted, Predicate<Block> chosen) {
    List<Part> parts = new ArrayList<>();
    blocks.visit(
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
        Excerpt excerpt = excerpts.find(agent, one -> one.payloads().containsKey(stored));
        ByteReader in =
            excerpt == null
                ? segments.payload(agent, stored)
                : new ByteReader(Objects.requireNonNull(excerpt.payloads().get(stored)));
        if (in == null) {
          audit(agent, stored);
        }
        yield in;
      }
    };
  }
}
