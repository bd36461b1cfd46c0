package jigsaw.mission.shard;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.decide.Decider;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.ledger.Ledger;
import jigsaw.mission.query.Fencing;
import jigsaw.mission.query.Selector;
import jigsaw.mission.query.ShardView;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import org.jspecify.annotations.Nullable;

/** What a shard's log has decided. It is the same on every member after the same entries. */
final class ShardState implements ShardView {
  private static final int FORMAT = Ledger.VERSION;

  private final int shard;
  private final ShardConfig origin;
  private final Supplier<ShardConfig> known;
  private final Ledger ledger;
  private final StreamHistory streams = new StreamHistory();
  private final Pace pace = new Pace();
  private Decider decider;
  private long timeMs;

  private ShardConfig config;
  private long fenceMs = Mission.NO_END;
  private volatile long fencedRevision;

  /** The config as a snapshot holds it, which is costly to write and seldom changes. */
  private byte @Nullable [] savedConfig;

  /** {@code known} is the node's latest config; it saves work and decides nothing. */
  ShardState(int shard, ShardConfig origin, Supplier<ShardConfig> known, Ledger ledger) {
    this.shard = shard;
    this.origin = origin;
    this.known = known;
    this.ledger = ledger;
    this.config = origin;
    this.decider = newDecider();
  }

  /** This member's own measure, which decides nothing. */
  Pace pace() {
    return pace;
  }

  ShardConfig config() {
    return config;
  }

  @Override
  public Selector selector() {
    return new Selector(config.rules().mission(), config.placement());
  }

  /** The revision at which an order's fence stands, or 0. Any thread may call this. */
  long fencedRevision() {
    return fencedRevision;
  }

  /** What this state says to a request for a fence, or null if it has yet to commit one. */
  @Nullable Fencing answerTo(long revision, long fromMs) {
    if (revision != config.revision()) {
      return revision < config.revision() ? new Fencing.Superseded() : null;
    }
    // The fence after a restore may lie before a Violation that was proved ahead of time.
    if (fenceMs <= fromMs && !config.inDoubt()) {
      return new Fencing.Standing();
    }
    long earliestMs = decider.view().undecidedFromMs();
    if (fromMs < earliestMs) {
      return new Fencing.TooEarly(earliestMs);
    }
    return fenceMs <= fromMs ? new Fencing.Standing() : null;
  }

  private void apply(ConfigEntry configEntry) {
    switch (configEntry) {
      case ConfigEntry.Fence(long revision, long fromMs) -> {
        if (revision == config.revision() && answerTo(revision, fromMs) == null) {
          setFence(fromMs);
        }
      }
      case ConfigEntry.Renumber(long position) -> ledger.skipTo(position, timeMs);
      case ConfigEntry.Advance(long fromRevision, byte[] next) -> {
        if (fromRevision == config.revision()) {
          advanceTo(config.readNext(new ByteReader(next), known.get()));
        }
      }
    }
    ledger.append(decider.decideNews(timeMs), timeMs);
  }

  private void advanceTo(ShardConfig next) {
    boolean amended =
        next.rules().mission().changeNumber() != config.rules().mission().changeNumber();
    long nextFenceMs = next.inDoubt() ? Math.min(fenceMs, doubtfulFromMs()) : Mission.NO_END;
    config = next;
    savedConfig = null;
    if (amended) {
      ByteWriter held = new ByteWriter(1 << 16);
      decider.write(held);
      decider = newDecider();
      decider.restore(new ByteReader(held.toBytes()));
    }
    setFence(nextFenceMs);
  }

  /** A restored shard's time is that of its backup until it has heard of the restore. */
  private long doubtfulFromMs() {
    Mission mission = config.rules().mission();
    long windowMs = mission.startOf(Math.max(mission.firstWindow(), mission.windowOf(timeMs)));
    return Math.min(windowMs, decider.view().undecidedFromMs());
  }

  private void setFence(long fromMs) {
    noteFence(fromMs);
    decider.fence(fromMs);
  }

  private void noteFence(long fromMs) {
    fenceMs = fromMs;
    fencedRevision = fromMs == Mission.NO_END || config.inDoubt() ? 0 : config.revision();
  }

  private Decider newDecider() {
    Placement placement = config.placement();
    return new Decider(
        config.rules(), (rule, place) -> placement.shardOf(rule, place) == shard, ledger);
  }

  @Override
  public Decider decider() {
    return decider;
  }

  @Override
  public long doubtFromMs() {
    return config.inDoubt() ? fenceMs : Mission.NO_END;
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public long timeMs() {
    return timeMs;
  }

  @Override
  public long revision() {
    return config.revision();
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
  void apply(byte[] encoded, LongSupplier nanos, Runnable show) {
    if (encoded[0] == ConfigEntry.FORMAT) {
      apply(ConfigEntry.read(encoded));
      show.run();
      return;
    }
    Entry entry = Entry.read(config.rules(), encoded);
    decider.decideAs(encoded[0]);
    ledger.storeAs(decider.decidesAs());
    timeMs = Math.max(timeMs, entry.timeMs());
    ledger.append(decider.begin(timeMs), timeMs, show);
    decider.acceptUrgent(entry.urgent());
    entry.reports().forEach(this::accept);
    entry.eventResponses().forEach(decider::accept);
    entry.recalled().forEach(decider::accept);
    ledger.append(
        encoded[0] == Entry.FIRST_FORMAT
            ? decider.decideAsVersionOne(timeMs)
            : decider.decideNews(timeMs),
        timeMs,
        show);
    if (entry.workUnits() > 0) {
      long startNanos = nanos.getAsLong();
      List<Verdict> records = decider.doTasks(entry.workUnits(), entry.scope());
      ledger.append(records, timeMs, show);
      long tookNanos = nanos.getAsLong() - startNanos;
      if (decider.hasTasksBeyond(0, entry.scope())) {
        pace.measured(entry.workUnits(), tookNanos);
      }
      if (records.stream().anyMatch(one -> one.answer() == Answer.UNKNOWN && !one.settled())) {
        pace.announced(tookNanos);
      }
    }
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
    streams.advance(next.source(), next.base(), next.position());
    decider.accept(next.stream(), next.report());
  }

  DeferredWriter snapshot() {
    DeferredWriter out = new DeferredWriter();
    streams.write(out.now().u8(FORMAT).varint(timeMs));
    ledger.write(out);
    if (savedConfig == null) {
      ByteWriter encoded = new ByteWriter();
      config.writeAfter(origin, encoded);
      savedConfig = encoded.toBytes();
    }
    out.now().blob(savedConfig).varint(fenceMs);
    decider.write(out);
    return out;
  }

  void restore(byte[] snapshot) {
    ByteReader in = new ByteReader(snapshot);
    int version = in.versionUpTo(FORMAT, "a shard's snapshot");
    timeMs = in.varint();
    streams.restore(in);
    ledger.restore(in, version);
    savedConfig = in.blob();
    config = origin.readNext(new ByteReader(savedConfig), known.get());
    long savedFenceMs = in.varint();
    decider = newDecider();
    decider.restore(in);
    ledger.storeAs(decider.decidesAs());
    noteFence(savedFenceMs);
  }
}
