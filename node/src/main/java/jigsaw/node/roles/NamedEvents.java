package jigsaw.node.roles;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.EventRange;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * The events that Violations name, as far as this node has read the feed. It can always be made
 * again from the feed's start, and is whenever it may be short of something.
 */
final class NamedEvents {
  private static final int FORMAT = 1;
  private static final int MOST_RANGES_OF_A_GUEST = 4096;

  /** Where the feed of one shard has been read to, and a checksum of the last record there. */
  private record Position(long records, int lastRecord) {}

  private final List<Position> positions = new ArrayList<>();
  private final Map<Integer, RangeSet> named = new TreeMap<>();

  /** The squads of which something was left out, as this node did not hold them. */
  private final Set<Integer> passedOver = new TreeSet<>();

  NamedEvents(int shardCount) {
    positions.addAll(Collections.nCopies(shardCount, new Position(0, 0)));
  }

  boolean isWholeFor(Set<Integer> squads) {
    return Collections.disjoint(passedOver, squads);
  }

  long records(int shard) {
    return shard < positions.size() ? positions.get(shard).records : 0;
  }

  /**
   * Resumes one record early, so that a feed which a restore from backup has rewritten is noticed.
   */
  Cursor resumeAt(Cursor start) {
    return new Cursor(
        start.clusterId(), positions.stream().map(at -> Math.max(0, at.records - 1)).toList());
  }

  /** Takes a shard's next record; false if it is not the one that was read there before. */
  boolean take(int shard, Feed.Item item, Roster roster, Set<Integer> squads) {
    ByteWriter out = new ByteWriter().varint(item.decidedMs());
    item.verdict().subject().write(out);
    Position next = new Position(item.cursor().positions().get(shard), Checksums.of(out));
    if (next.records <= records(shard)) {
      return next.equals(positions.get(shard));
    }
    while (positions.size() <= shard) {
      positions.add(new Position(0, 0));
    }
    positions.set(shard, next);
    for (EventRange range : item.verdict().events()) {
      if (squads.contains(roster.squadOf(range.agent()))) {
        add(range.agent(), range.first(), range.last());
      } else {
        passedOver.add(roster.squadOf(range.agent()));
      }
    }
    return true;
  }

  /**
   * A base says itself what it keeps. Calling all of it named saves memory, and errs on the safe
   * side.
   */
  void summariseThrough(int agent, long baseSeq) {
    add(agent, 1, baseSeq);
  }

  /** No base ever summarises a guest's events, so the older half of a long list is joined. */
  void abridge(IntPredicate isGuest) {
    named.forEach(
        (agent, numbers) -> {
          if (numbers.rangeCount() > MOST_RANGES_OF_A_GUEST && isGuest.test(agent)) {
            numbers.add(
                numbers.first(0), numbers.last(numbers.rangeCount() - MOST_RANGES_OF_A_GUEST / 2));
          }
        });
  }

  void addTo(NeededEvidence needs) {
    named.forEach(
        (agent, numbers) -> {
          for (int i = 0; i < numbers.rangeCount(); i++) {
            needs.keep(new EventRange(agent, numbers.first(i), numbers.last(i)));
          }
        });
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    out.list(positions, (at, to) -> to.varint(at.records).int32(at.lastRecord));
    out.list(passedOver, (squad, to) -> to.varint(squad));
    out.list(named.entrySet(), (own, to) -> own.getValue().write(to.varint(own.getKey())));
    return Checksums.seal(out, 0).toBytes();
  }

  /** Starts afresh if the file is absent or damaged. */
  static NamedEvents read(byte @Nullable [] file, int shardCount) {
    NamedEvents read = new NamedEvents(shardCount);
    ByteReader in = Checksums.open(file);
    if (in != null) {
      in.version(FORMAT, "the file of named events");
      List<Position> saved = in.list(from -> new Position(from.varint(), from.int32()));
      if (saved.size() > shardCount) {
        // It is of a history that had added shards.
        return read;
      }
      Collections.copy(read.positions, saved);
      read.passedOver.addAll(in.list(ByteReader::index));
      for (int left = in.count(); left > 0; left--) {
        read.named.put(in.index(), RangeSet.read(in));
      }
    }
    return read;
  }

  private void add(int agent, long first, long last) {
    named.computeIfAbsent(agent, _ -> new RangeSet()).add(first, last);
  }
}
