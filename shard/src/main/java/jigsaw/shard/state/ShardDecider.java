package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.coverage.LostHistory;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.region.state.HomeHistory;
import jigsaw.decide.region.state.Import;
import jigsaw.schema.shard.StoredShardConfig;
import jigsaw.schema.shard.StoredShardHead;
import jigsaw.shard.answer.Fencing;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import org.jspecify.annotations.Nullable;

/**
 * A shard's {@link Decider}, with the streams, the configuration and the fence that govern its
 * input.
 */
public final class ShardDecider {
  private final int shard;
  private final ShardConfig origin;
  private final Supplier<ShardConfig> known;
  private Archive archive;
  private final StreamHistory streams = new StreamHistory();
  private final Decider decider;
  private long timeMs;
  private ShardConfig config;
  private long fenceMs = Mission.NO_END;
  private FormerEpochs former = FormerEpochs.NONE;
  private WithheldUnknowns withheld = new WithheldUnknowns();
  private QuestionedWindows questioned = QuestionedWindows.NONE;
  private RangeSet lostTimes = new RangeSet();
  private HomeHistories homes = HomeHistories.NONE;

  /** The config as a snapshot holds it, which is costly to write and seldom changes. */
  private @Nullable StoredShardConfig savedConfig;

  /** {@code known} is the node's latest config; it saves work and decides nothing. */
  ShardDecider(int shard, ShardConfig origin, Supplier<ShardConfig> known, Archive archive) {
    this.shard = shard;
    this.origin = origin;
    this.known = known;
    this.archive = archive;
    config = origin;
    decider = newDecider();
  }

  private ShardDecider(ShardDecider like, Archive archive, ByteReader saved) {
    shard = like.shard;
    origin = like.origin;
    known = like.known;
    this.archive = archive;
    StoredShardHead head = Protos.parse(StoredShardHead.parser(), saved.blob());
    timeMs = head.getTimeMs();
    fenceMs = head.getFenceMs();
    questioned = QuestionedWindows.of(head.getQuestionedWindows());
    former = FormerEpochs.readClears(Protos.reader(head.getFormerClears()));
    withheld = WithheldUnknowns.of(head.getWithheldUnknownsList());
    streams.restore(Protos.reader(head.getStreams()));
    savedConfig = head.getConfig();
    config =
        Objects.equals(savedConfig, like.savedConfig)
            ? like.config
            : origin.next(savedConfig, known.get());
    decider = newDecider();
    if (!head.getLostTimes().isEmpty()) {
      lostTimes = RangeSet.read(Protos.reader(head.getLostTimes()));
    }
    homes = HomeHistories.read(Protos.reader(head.getHomeHistories()));
    tellOfLostHistory();
    decider.restore(saved);
  }

  /** See {@link #standIn}. */
  private ShardDecider(ShardDecider like) {
    shard = like.shard;
    origin = like.origin;
    known = like.known;
    archive = like.archive;
    config = like.config;

    timeMs = like.timeMs;
    fenceMs = like.fenceMs;
    questioned = like.questioned;
    former = like.former;
    lostTimes = like.lostTimes;
    homes = like.homes;
    withheld = like.withheld;
    savedConfig = like.savedConfig;
    decider = like.decider;
  }

  /** A quick copy that shares this one's {@link Decider}. It must decide nothing. */
  ShardDecider standIn() {
    return new ShardDecider(this);
  }

  public void archiveTo(Archive other) {
    archive = other;
  }

  /** Another of the same shard, in the state that {@link #write} saved. */
  ShardDecider restored(ByteReader saved, Archive otherArchive) {
    return new ShardDecider(this, otherArchive, saved);
  }

  /** Later calls may go on while the writer encodes it. */
  void write(DeferredWriter out) {
    if (savedConfig == null) {
      savedConfig = config.storedAfter(origin);
    }
    StoredShardHead.Builder head =
        StoredShardHead.newBuilder()
            .setTimeMs(timeMs)
            .setConfig(savedConfig)
            .setFenceMs(fenceMs)
            .setQuestionedWindows(questioned.stored())
            .addAllWithheldUnknowns(withheld.stored())
            .setHomeHistories(Protos.bytes(homes::write))
            .setStreams(Protos.bytes(streams::write));
    if (!former.clearSeconds().isEmpty()) {
      head.setFormerClears(Protos.bytes(former::writeClears));
    }
    if (!lostTimes.isEmpty()) {
      head.setLostTimes(Protos.bytes(lostTimes::write));
    }
    out.now().blob(head.build().toByteArray());
    decider.write(out);
  }

  public byte[] toBytes() {
    DeferredWriter out = new DeferredWriter();
    write(out);
    return out.toBytes();
  }

  public Decider decider() {
    return decider;
  }

  public ShardConfig config() {
    return config;
  }

  StreamHistory streams() {
    return streams;
  }

  public long timeMs() {
    return timeMs;
  }

  FormerEpochs formerEpochs() {
    return former.shownUntil(config.shownUntilMs());
  }

  QuestionedWindows questioned() {
    return questioned;
  }

  public RangeSet lostTimes() {
    return lostTimes;
  }

  private void loseHistoryUntil(long untilMs) {
    Mission mission = config.rules().mission();
    if (untilMs > 0) {
      lostTimes = lostTimes.copy();
      lostTimes.add(
          Math.min(fenceMs, mission.startOf(mission.windowOf(timeMs))),
          mission.edgeFrom(untilMs) - 1);
      tellOfLostHistory();
    }
  }

  private void tellOfLostHistory() {
    decider.follow(new LostHistory(lostTimes, homes.lostUntilMs(config.othersLostUntilMs())));
  }

  private List<Verdict> asShown(List<Verdict> records) {
    Mission mission = config.rules().mission();
    return questioned.mark(
        config.shownUntilMs().isEmpty() && withheld.isEmpty()
            ? records
            : afterTakeOver(records, mission),
        mission);
  }

  private List<Verdict> afterTakeOver(List<Verdict> records, Mission mission) {
    FormerEpochs epochs = formerEpochs();
    List<Verdict> shown =
        epochs.present(
            mission, WithheldUnknowns.withhold(records, epochs, mission, decider.view()));
    shown.forEach(withheld::note);
    return shown;
  }

  /** The records that end a step, and then the withheld ones that it has set free. */
  private List<Verdict> withReleased(List<Verdict> shown) {
    if (withheld.isEmpty()) {
      return shown;
    }
    List<Verdict> due =
        withheld.due(formerEpochs().latestShownUntilMs(), config.rules().mission(), decider.view());
    due.forEach(withheld::note);
    return Stream.concat(shown.stream(), due.stream()).toList();
  }

  public long fenceMs() {
    return fenceMs;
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

  /** Takes the input, and gives the records that it proves. {@link #doTasks} follows. */
  public void decideNews(ShardInput input, Consumer<List<Verdict>> shown) {
    Consumer<List<Verdict>> out = records -> shown.accept(asShown(records));
    switch (input) {
      case Entry entry -> {
        timeMs = Math.max(timeMs, entry.timeMs());
        out.accept(decider.begin(timeMs));
        accept(entry);
      }
      case ConfigEntry.Fence(long revision, long fromMs) -> {
        if (revision == config.revision() && answerTo(revision, fromMs) == null) {
          setFence(fromMs);
        }
      }
      case ConfigEntry.Advance advance -> advance(advance);
      case HandoverData handed -> out.accept(takeHandoverData(handed));
      case ConfigEntry.Renumber skip -> {
        loseHistoryUntil(skip.lostUntilMs());
        return;
      }
      case ShardInput.Checkpoint _ -> {
        return;
      }
    }
    shown.accept(withReleased(asShown(decider.decideNews(timeMs))));
  }

  /** The routine work that the input asks for. */
  public List<Verdict> doTasks(ShardInput input) {
    return input instanceof Entry entry && entry.workUnits() > 0
        ? withReleased(asShown(decider.doTasks(entry.workUnits(), entry.scope())))
        : List.of();
  }

  /** The last step of each decision. */
  public void endInput() {
    decider.endInput(true);
  }

  /** Takes the input, and the leader's records and fence in place of its own. */
  void adopt(Decision decision) {
    timeMs = decision.timeMs();
    switch (decision.input()) {
      case Entry entry -> accept(entry);
      case ConfigEntry.Advance advance -> advance(advance);
      case HandoverData handed -> takeHandoverData(handed);
      case ConfigEntry.Renumber skip -> loseHistoryUntil(skip.lostUntilMs());
      case ConfigEntry.Fence _, ShardInput.Checkpoint _ -> {}
    }
    if (fenceMs != decision.fenceMs()) {
      setFence(decision.fenceMs());
    }
    List<Verdict> news = new ArrayList<>();
    for (Verdict record : decision.records()) {
      if (!withheld.holds(record)) {
        news.add(record);
      }
      withheld.note(record);
    }
    decider.adopt(timeMs, news);
    decider.endInput(false);
  }

  private void accept(Entry entry) {
    if (entry.exportHistory() != Entry.SAME_HISTORY) {
      decider.border().beginHistory(entry.exportHistory());
    }
    decider.acceptUrgent(entry.urgent());
    entry.reports().forEach(this::accept);
    entry.imports().forEach(this::accept);
    entry.eventResponses().forEach(decider::accept);
    entry.readBack().forEach(decider::accept);
  }

  private void accept(Import part) {
    String region = part.region();
    RangeSet lost = part.history().lostTimes();
    if (!lost.isEmpty()) {
      RangeSet unheard = homes.unheardWindows(region, lost, config.rules().mission());
      homes = homes.with(region, new HomeHistory(0, lost));
      tellOfLostHistory();
      decider.questionExemptions(region, unheard);
    }
    decider.border().accept(part);
    if (part.history().heardMs() > 0
        && part.step() != null
        && decider.border().importedFrom(region).includes(part.step().through())) {
      homes = homes.with(region, part.history());
    }
  }

  /** Returns the records that it marks. */
  private List<Verdict> takeHandoverData(HandoverData handed) {
    Mission mission = config.rules().mission();
    if (handed.changeNumber() != mission.changeNumber()) {
      return List.of();
    }
    former = former.withClears(handed.clears());
    decider.border().accept(handed.proofs(mission));
    return handed.marks(decider.view());
  }

  private void accept(Entry.StreamReport next) {
    StreamPosition held = streams.positionOf(next.source());
    if (!streams.take(next)) {
      return;
    }
    if (held.stream() != next.stream() && !held.equals(StreamPosition.NONE)) {
      decider.closeStream(held.stream());
    }

    decider.accept(next.stream(), next.report());
  }

  private void advance(ConfigEntry.Advance advance) {
    if (advance.fromRevision() != config.revision()) {
      return;
    }
    ShardConfig next = config.next(advance.config(), known.get());
    boolean amended =
        next.rules().mission().changeNumber() != config.rules().mission().changeNumber();
    long nextFenceMs = next.inDoubt() ? Math.min(fenceMs, doubtfulFromMs()) : Mission.NO_END;
    config = next;
    savedConfig = null;
    if (amended) {
      decider.amend(config.rules(), ownership());
    }
    tellOfLostHistory();
    if (advance.questionsFromMs() != Mission.NO_END) {
      Mission mission = config.rules().mission();
      long toMs = Math.max(timeMs, decider.view().undecidedFromMs());
      questioned =
          questioned.with(mission.windowOf(advance.questionsFromMs()), mission.windowOf(toMs) - 1);
      decider.questionClearsFrom(advance.questionsFromMs());
    }
    setFence(Math.min(nextFenceMs, next.heldFromMs()));
  }

  /** A restored shard's time is that of its backup until it has heard of the restore. */
  private long doubtfulFromMs() {
    Mission mission = config.rules().mission();
    long windowMs = mission.startOf(Math.max(mission.firstWindow(), mission.windowOf(timeMs)));
    return Math.min(windowMs, decider.view().undecidedFromMs());
  }

  private void setFence(long fromMs) {
    fenceMs = fromMs;
    decider.fence(fromMs);
  }

  private Decider newDecider() {
    return new Decider(config.rules(), ownership(), page -> archive.append(page));
  }

  private Ownership ownership() {
    Placement placement = config.placement();
    return (rule, place) -> placement.shardOf(rule, place) == shard;
  }
}
