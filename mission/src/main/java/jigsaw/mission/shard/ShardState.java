package jigsaw.mission.shard;

import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.mission.ledger.Ledger;
import jigsaw.mission.query.ShardView;
import jigsaw.wire.report.StreamPosition;

/** What a shard's log has decided. It is the same on every member after the same entries. */
final class ShardState implements ShardView {
  private static final int FORMAT = 1;

  private final Supplier<Decider> newDecider;
  private final Ledger ledger;
  private final StreamHistory streams = new StreamHistory();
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
    return streams.positionOf(source);
  }

  boolean includes(Source source, StreamPosition position) {
    return streams.includes(source, position);
  }

  /**
   * Runs {@code show} whenever the ledger has grown by records that should not wait for the rest.
   */
  void apply(Entry entry, Runnable show) {
    timeMs = Math.max(timeMs, entry.timeMs());
    ledger.append(decider.begin(timeMs), timeMs);
    show.run();
    entry.reports().forEach(this::accept);
    entry.testimonies().forEach(decider::accept);
    ledger.append(decider.decide(timeMs), timeMs);
    show.run();
  }

  /** The leader sends reports in order, but across leaders the log can repeat or skip one. */
  private void accept(Entry.StreamReport next) {
    StreamPosition held = positionOf(next.source());
    if (!next.follows(held) || !includes(next.source(), next.base())) {
      return;
    }
    if (held.stream() != next.stream() && !held.equals(StreamPosition.NONE)) {
      decider.closeStream(held.stream());
    }
    streams.advance(next.source(), next.position());
    decider.accept(next.stream(), next.report());
  }

  byte[] snapshot() {
    ByteWriter out = new ByteWriter(1 << 16).u8(FORMAT).varint(timeMs);
    streams.write(out);
    ledger.write(out);
    decider.write(out);
    return out.toBytes();
  }

  void restore(byte[] snapshot) {
    ByteReader in = new ByteReader(snapshot);
    in.version(FORMAT, "a shard's snapshot");
    timeMs = in.varint();
    streams.restore(in);
    ledger.restore(in);
    decider = newDecider.get();
    decider.restore(in);
  }
}
