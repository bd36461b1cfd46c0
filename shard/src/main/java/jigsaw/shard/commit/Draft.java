package jigsaw.shard.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import jigsaw.core.stamp.Stamp;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.ledger.EncodedRecords;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.ConfigEntry;
import jigsaw.shard.state.Decision;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.ShardDecider;
import jigsaw.shard.state.ShardInput;
import jigsaw.shard.state.StateCopy;

/**
 * A leader's copy of the shard, which decides each input before it is proposed. So input and
 * records are committed together, in one round. No verdict is read from it, and it is thrown away
 * when one of its decisions fails to commit.
 */
final class Draft {
  private final long number;
  private final Pace pace;
  private final LongSupplier nanos;
  private final LongConsumer worked;
  private final Ledger ledger;
  private final ShardDecider decider;
  private final List<Decision.Output> outputs = new ArrayList<>();

  /**
   * Records that the ledger lacks. It needs them only to place a page, and no Violation should wait
   * for that.
   */
  private final List<EncodedRecords> unplaced = new ArrayList<>();

  private Decision.Id latest;

  Draft(long number, StateCopy stateCopy, Pace pace, LongSupplier nanos) {
    this(number, stateCopy, pace, nanos, _ -> {});
  }

  /** No other draft of the shard may have that number. See {@code Loop.worked} for the last. */
  Draft(long number, StateCopy stateCopy, Pace pace, LongSupplier nanos, LongConsumer worked) {
    this.worked = worked;
    this.number = number;
    this.nanos = nanos;
    this.pace = pace;
    ledger = stateCopy.ledger();
    decider = stateCopy.lent();
    decider.archiveTo(this::archive);
    latest = stateCopy.head().latest();
  }

  /** The shard after the latest decision, which may not be committed yet. */
  ShardDecider shard() {
    return decider;
  }

  Decision decide(ShardInput input) {
    place();
    long ledgerBytes = ledger.sizeBytes();
    outputs.clear();
    if (input instanceof ConfigEntry.Renumber(long position, _, long _)) {
      ledger.skipTo(position, decider.timeMs());
    }
    int doubts = doubtsIn(input);
    long items = input instanceof Entry entry ? entry.items() : 0;
    long startNanos = items > 0 ? nanos.getAsLong() : 0;
    decider.decideNews(input, this::add);
    worked.accept(items);
    if (doubts > 0) {
      pace.measuredDoubts(doubts, nanos.getAsLong() - startNanos);
    } else if (items > 0) {
      pace.measuredInput(items, nanos.getAsLong() - startNanos);
    }
    if (input instanceof Entry entry && entry.workUnits() > 0) {
      doTasks(entry);
    }
    if (!(input instanceof ShardInput.Checkpoint)) {
      decider.endInput();
    }
    Decision decision =
        new Decision(
            latest,
            number,
            input,
            List.copyOf(outputs),
            decider.timeMs(),
            decider.fenceMs(),
            ledgerBytes);
    latest = decision.id();
    Stamp.PROPOSED.decision(latest.draft(), latest.serial());
    return decision;
  }

  /**
   * Catches up with the last decision. Call it once that is committed, or the next will have to.
   */
  void place() {
    unplaced.forEach(records -> ledger.append(records, decider.timeMs()));
    unplaced.clear();
    ledger.flush();
  }

  ShardInput.Checkpoint checkpoint() {
    return new ShardInput.Checkpoint(decider.toBytes());
  }

  private static int doubtsIn(ShardInput input) {
    int doubts = 0;
    if (input instanceof Entry entry) {
      for (Entry.StreamReport next : entry.reports()) {
        doubts += next.report().doubts().size();
      }
    }
    return doubts;
  }

  private void doTasks(Entry entry) {
    long startNanos = nanos.getAsLong();
    List<Verdict> records = decider.doTasks(entry);
    add(records);
    boolean usedAll = decider.decider().hasTasks(entry.scope());
    worked.accept(usedAll ? entry.workUnits() : records.size());
    long tookNanos = nanos.getAsLong() - startNanos;
    if (usedAll) {
      pace.measured(entry.workUnits(), tookNanos);
    }
    if (records.stream().anyMatch(one -> one.answer() == Answer.UNKNOWN && !one.settled())) {
      pace.announced(tookNanos);
    }
  }

  private void add(List<Verdict> records) {
    for (Verdict record : records) {
      if (record.namesNothing()) {
        throw new IllegalStateException("an Unknown must say what it awaits: " + record);
      }
    }
    if (!records.isEmpty()) {
      Stamp.DECIDED.violations(decider.config().rules().mission(), records);
      EncodedRecords packed = EncodedRecords.of(records);
      outputs.add(new Decision.Records(packed));
      unplaced.add(packed);
    }
  }

  private long archive(byte[] page) {
    place();
    outputs.add(new Decision.Page(page));
    return ledger.append(page);
  }
}
