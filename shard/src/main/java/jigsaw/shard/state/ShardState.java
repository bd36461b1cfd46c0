package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.spec.Mission;
import jigsaw.decide.Decider;
import jigsaw.migration.FormerShard;
import jigsaw.schema.shard.StoredDecision;
import jigsaw.schema.shard.StoredSnapshotHead;
import jigsaw.shard.answer.Fencing;
import jigsaw.shard.ledger.EncodedRecords;
import jigsaw.shard.ledger.Ledger;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a shard's log has decided. The ledger holds the leaders' outputs, so it is the same on every
 * member, whatever its release. Its {@link StateLoop} owns it.
 *
 * <p>A member also runs its own decider, to answer queries and to be ready to lead. While that
 * gives the committed outputs, nothing more is needed. Once it does not, the member goes back to
 * its last saved state and {@linkplain Decider#adopt adopts} the records, until it leads or a
 * checkpoint comes.
 */
public final class ShardState implements ShardView {
  private static final Logger LOG = LoggerFactory.getLogger(ShardState.class);
  private static final int FORMAT = 3;

  private final int shard;
  private final ShardConfig origin;
  private final Ledger ledger;

  private final PlaceLoads loads = new PlaceLoads();
  private final ShardAbsences absences = new ShardAbsences();
  private final OwnOutputs outputs = new OwnOutputs();
  private ShardDecider own;
  private Decision.Id latest = Decision.Id.NONE;
  private volatile boolean adopting;
  private volatile long fencedRevision;
  private volatile long lostThroughMs;

  /** The decider as it was last saved, and the entries since. */
  private Supplier<ByteReader> saved;

  private final List<byte[]> sinceSaved = new ArrayList<>();

  /** Whether {@link #own} is only a stand-in. */
  private boolean lent;

  /** Set while the log is that of a release up to 0.5.0, which holds no records. */
  private @Nullable FormerShard former;

  private boolean behindFormer;

  /** {@code known} is the node's latest config; it saves work and decides nothing. */
  public ShardState(int shard, ShardConfig origin, Supplier<ShardConfig> known, Ledger ledger) {
    this.shard = shard;
    this.origin = origin;
    this.ledger = ledger;
    own = new ShardDecider(shard, origin, known, outputs);
    saved = () -> new ByteReader(new ShardDecider(shard, origin, known, outputs).toBytes());
  }

  /** Returns the blocks that it has added to the feed. */
  public List<FeedBlock> apply(byte[] entry) {
    requireDecider();
    if (latest.equals(Decision.Id.NONE) && FormerShard.isEntry(entry)) {
      former().apply(entry);
      return List.of();
    }
    catchUpWithFormer();
    former = null;
    StoredDecision stored = Decision.parse(entry);
    if (!Decision.Id.of(stored.getFollows()).equals(latest)) {
      return List.of();
    }
    Decision decision = Decision.of(stored, config().rules());
    latest = decision.id();
    List<FeedBlock> gained = new ArrayList<>(0);
    outputs.expect(record(decision, gained));
    follow(decision, entry);
    publish();
    if (decision.input() instanceof Entry batch) {
      batch.reports().forEach(next -> loads.count(next.report().facts(), decision.timeMs()));
    }
    return gained;
  }

  /** Returns the pages, with their addresses. */
  private List<OwnOutputs.Committed> record(Decision decision, List<FeedBlock> gained) {
    if (ledger.sizeBytes() != decision.ledgerBytes()) {
      throw new IllegalStateException(
          "the ledger has "
              + ledger.sizeBytes()
              + " bytes, and the leader's "
              + decision.ledgerBytes());
    }
    List<OwnOutputs.Committed> pages = new ArrayList<>(0);
    if (decision.input()
        instanceof ConfigEntry.Renumber(long position, boolean afterAbsence, long lostUntilMs)) {
      if (afterAbsence || lostUntilMs > 0) {
        absences.add(decision.timeMs(), ledger.records(), position);
      }
      gained.addAll(ledger.skipTo(position, decision.timeMs()));
    }
    for (Decision.Output output : decision.outputs()) {
      switch (output) {
        case Decision.Page(byte[] content) ->
            pages.add(new OwnOutputs.Committed(content, ledger.append(content)));
        case Decision.Records(EncodedRecords packed) ->
            gained.addAll(ledger.append(packed, decision.timeMs()));
      }
    }
    ledger.flush();
    return pages;
  }

  private void follow(Decision decision, byte[] entry) {
    if (decision.input() instanceof ShardInput.Checkpoint(byte[] state)) {
      if (adopting) {
        own = own.restored(new ByteReader(state), outputs);
        adopting = false;
        noteSaved(() -> new ByteReader(state));
      }
    } else if (adopting) {
      own.adopt(decision);
    } else {
      sinceSaved.add(entry);
      own.decideNews(decision.input(), outputs::add);
      outputs.add(own.doTasks(decision.input()));
      own.endInput();
      if (!outputs.match(decision) || own.fenceMs() != decision.fenceMs()) {
        beginToAdopt();
      }
    }
  }

  /** The decider takes for shown what it has just given, and only going back undoes that. */
  private void beginToAdopt() {
    RareBranch.MEMBER_ADOPTS_RECORDS.reached();
    LOG.warn(
        "shard {}: this member would have decided otherwise than the leader, whose records it takes."
            + " That is usual only while they run different releases",
        shard);
    adopting = true;
    own = own.restored(saved.get(), outputs);
    for (byte[] entry : sinceSaved) {
      own.adopt(Decision.of(Decision.parse(entry), own.config().rules()));
    }
    sinceSaved.clear();
  }

  private void noteSaved(Supplier<ByteReader> state) {
    saved = state;
    sinceSaved.clear();
  }

  /** For a leader, which decides ahead of the commits. The state rests until {@link #repay}. */
  public StateCopy lendDecider() {
    requireDecider();
    catchUpWithFormer();
    StateCopy made = new StateCopy(own, outputs, ledger.draft(), head());
    lent = true;
    own = made.standIn();
    adopting = false;
    noteSaved(made::saved);
    return made;
  }

  /** Goes on with a copy of the decider as it was lent. */
  public void repay(StateCopy repaid) {
    own = repaid.copy();
    lent = false;
  }

  private void requireDecider() {
    if (lent) {
      throw new IllegalStateException("the decider of shard " + shard + " is lent out");
    }
  }

  @Override
  public boolean isDeciderAtHand() {
    return !lent;
  }

  /** Whether it takes the leader's records without deciding. Any thread may call this. */
  public boolean isAdopting() {
    return adopting;
  }

  public ShardHead.Copy head() {
    return new ShardHead.Copy(
        latest,
        config(),
        own.timeMs(),
        own.fenceMs(),
        own.lostTimes(),
        absences.copy(),
        own.streams().copy(),
        ledger.records(),
        behindFormer);
  }

  public DeferredWriter snapshot() {
    requireDecider();
    DeferredWriter out = new DeferredWriter();
    if (former != null) {
      out.now().raw(former.snapshot());
      return out;
    }
    StoredSnapshotHead head =
        absences
            .write(StoredSnapshotHead.newBuilder())
            .setLatest(latest.stored())
            .setAdopting(adopting)
            .build();
    out.now().u8(FORMAT).blob(head.toByteArray());
    own.write(out);
    ledger.write(out);
    noteSaved(() -> afterHead(out.toBytes()));
    return out;
  }

  public void restore(byte[] snapshot) {
    requireDecider();
    former = null;
    behindFormer = false;
    if (FormerShard.isSnapshot(snapshot)) {
      former().restore(snapshot);
      catchUpWithFormer();
    } else {
      load(snapshot);
    }
  }

  private void load(byte[] snapshot) {
    ByteReader in = new ByteReader(snapshot);
    in.version(FORMAT, "a shard's snapshot");
    StoredSnapshotHead head = Protos.parse(StoredSnapshotHead.parser(), in.blob());
    latest = Decision.Id.of(head.getLatest());
    adopting = head.getAdopting();
    absences.restore(head);
    own = own.restored(in, outputs);
    ledger.restore(in);
    noteSaved(() -> afterHead(snapshot));
    publish();
  }

  private static ByteReader afterHead(byte[] snapshot) {
    ByteReader in = new ByteReader(snapshot, 1, snapshot.length - 1);
    in.skipBlob();
    return in;
  }

  /** The shard of the former release, which is about to change. */
  private FormerShard former() {
    if (former == null) {
      Placement placement = origin.placement();
      former =
          new FormerShard(
              shard,
              origin.revision(),
              origin.rules().mission(),
              placement.firstShardCount(),
              placement.shardOfPlace(),
              ledger::writeMigrated);
    }
    behindFormer = true;
    return former;
  }

  @Override
  public boolean isBehindFormer() {
    return behindFormer;
  }

  /** It takes as long as a snapshot, so call it only once the old entries are at an end. */
  public void catchUpWithFormer() {
    if (behindFormer && former != null) {
      behindFormer = false;
      load(former.migrated());
      LOG.info("shard {}: has migrated the state of an earlier release", shard);
    }
  }

  /** Sets what other threads may read. */
  private void publish() {
    lostThroughMs = own.lostTimes().isEmpty() ? 0 : own.lostTimes().max();
    ShardConfig config = own.config();
    fencedRevision =
        own.fenceMs() >= config.heldFromMs() || config.inDoubt() ? 0 : config.revision();
  }

  /** The revision at which an order's fence stands, or 0. Any thread may call this. */
  public long fencedRevision() {
    return fencedRevision;
  }

  /** See {@link ShardDecider#answerTo}. */
  public @Nullable Fencing answerTo(long revision, long fromMs) {
    return own.answerTo(revision, fromMs);
  }

  @Override
  public PlaceLoads loads() {
    return loads;
  }

  /** The last time of which history is lost, or 0. Any thread may call this. */
  public long lostThroughMs() {
    return lostThroughMs;
  }

  @Override
  public RangeSet questionedWindows() {
    return own.questioned().windows();
  }

  public ShardConfig config() {
    return own.config();
  }

  @Override
  public Selector selector() {
    return new Selector(config().rules().mission(), config().placement());
  }

  @Override
  public Decider decider() {
    requireDecider();
    return own.decider();
  }

  @Override
  public long doubtFromMs() {
    return config().inDoubt() ? own.fenceMs() : Mission.NO_END;
  }

  @Override
  public FormerEpochs formerEpochs() {
    return own.formerEpochs();
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public long timeMs() {
    return own.timeMs();
  }

  @Override
  public long revision() {
    return config().revision();
  }
}
