package jigsaw.mission.shard;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.mission.ledger.Ledger;
import jigsaw.mission.query.ShardView;

/** What a shard's log has decided. It is the same on every member after the same entries. */
final class ShardState implements ShardView {
  private static final int FORMAT = 1;

  private final Supplier<Decider> newDecider;
  private final Ledger ledger;
  private final NavigableMap<Source, StreamPosition> streams = new TreeMap<>();
  private Decider decider;
  private long timeMs;

  ShardState(Supplier<Decider> newDecider, Ledger ledger) {
    this.newDecider = newDecider;
    this.ledger = ledger;
    this.decider = newDecider.get();
  }

  @Override
  public Decider decider() {
    return decider;
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public long timeMs() {
    return timeMs;
  }

  StreamPosition positionOf(Source source) {
    return streams.getOrDefault(source, StreamPosition.NONE);
  }

  /**
   * Runs {@code show} whenever the ledger has grown by records that should not wait for the rest.
   */
  void apply(Entry entry, Runnable show) {
    timeMs = Math.max(timeMs, entry.timeMs());
    ledger.append(decider.begin(timeMs));
    show.run();
    entry.reports().forEach(this::accept);
    entry.testimonies().forEach(decider::accept);
    ledger.append(decider.decide(timeMs));
    show.run();
  }

  /** The leader sends reports in order, but across leaders the log can repeat or skip one. */
  private void accept(Entry.StreamReport next) {
    StreamPosition held = positionOf(next.source());
    if (!held.isFollowedBy(next)) {
      return;
    }
    if (held.stream() != next.stream() && !held.equals(StreamPosition.NONE)) {
      decider.closeStream(held.stream());
    }
    streams.put(next.source(), StreamPosition.after(next));
    decider.accept(next.stream(), next.report());
  }

  byte[] snapshot() {
    ByteWriter out = new ByteWriter(1 << 16).u8(FORMAT).varint(timeMs).varint(streams.size());
    streams.forEach(
        (source, position) -> {
          source.write(out);
          out.int64(position.stream()).varint(position.through());
        });
    ledger.write(out);
    decider.write(out);
    return out.toBytes();
  }

  void restore(byte[] snapshot) {
    ByteReader in = new ByteReader(snapshot);
    in.version(FORMAT, "a shard's snapshot");
    timeMs = in.varint();
    streams.clear();
    for (int left = in.count(); left > 0; left--) {
      streams.put(Source.read(in), new StreamPosition(in.int64(), in.varint()));
    }
    ledger.restore(in);
    decider = newDecider.get();
    decider.restore(in);
  }
}
