package jigsaw.shard.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.schema.shard.StoredAdvance;
import jigsaw.schema.shard.StoredDecision;
import jigsaw.schema.shard.StoredDecisionId;
import jigsaw.schema.shard.StoredFence;
import jigsaw.schema.shard.StoredOutput;
import jigsaw.schema.shard.StoredRenumber;
import jigsaw.schema.shard.StoredShardConfig;
import jigsaw.shard.ledger.EncodedRecords;

/**
 * One entry of a shard's log: an input, and all that the leader made of it. The ledger is built
 * from the outputs alone, so what has been shown does not depend on how its reader would decide.
 *
 * @param follows the decision that the leader took for the one before. After any other it is void
 * @param timeMs the shard's time afterwards. The fence is also as of then
 * @param ledgerBytes the ledger's length before it, by which a member knows that it has the
 *     leader's
 */
public record Decision(
    Id follows,
    long draft,
    ShardInput input,
    List<Output> outputs,
    long timeMs,
    long fenceMs,
    long ledgerBytes) {
  private static final int FORMAT = 6;

  /**
   * {@code draft} names the unbroken run of one leader's decisions to which it belongs. {@code
   * serial} counts the shard's decisions.
   */
  public record Id(long draft, long serial) {
    static final Id NONE = new Id(0, 0);

    StoredDecisionId stored() {
      return StoredDecisionId.newBuilder().setDraft(draft).setSerial(serial).build();
    }

    static Id of(StoredDecisionId stored) {
      return new Id(stored.getDraft(), stored.getSerial());
    }
  }

  /** One addition to the ledger. */
  public sealed interface Output {}

  public record Page(byte[] content) implements Output {}

  public record Records(EncodedRecords packed) implements Output {}

  public Id id() {
    return new Id(draft, follows.serial + 1);
  }

  public List<Verdict> records() {
    List<Verdict> records = new ArrayList<>();
    for (Output output : outputs) {
      if (output instanceof Records(EncodedRecords packed)) {
        records.addAll(packed.records());
      }
    }
    return records;
  }

  /** Whether a record says that a rule is broken, or takes a Clear back. */
  public boolean showsBreach() {
    for (Output output : outputs) {
      if (output instanceof Records(EncodedRecords packed)
          && packed.records().stream()
              .anyMatch(one -> one.answer() == Answer.VIOLATION || one.contradicted())) {
        return true;
      }
    }
    return false;
  }

  public byte[] toBytes() {
    StoredDecision.Builder stored =
        StoredDecision.newBuilder()
            .setFollows(follows.stored())
            .setDraft(draft)
            .setTimeMs(timeMs)
            .setFenceMs(fenceMs)
            .setLedgerBytes(ledgerBytes);
    switch (input) {
      case Entry entry -> stored.setBatch(entry.stored());
      case ConfigEntry.Fence(long revision, long fromMs) ->
          stored.setFence(StoredFence.newBuilder().setRevision(revision).setFromMs(fromMs));
      case ConfigEntry.Advance(long fromRevision, StoredShardConfig config, long questionsFromMs) ->
          stored.setAdvance(
              StoredAdvance.newBuilder()
                  .setFromRevision(fromRevision)
                  .setConfig(config)
                  .setQuestionsFromMs(questionsFromMs));
      case ConfigEntry.Renumber(long position, boolean afterAbsence, long lostUntilMs) ->
          stored.setRenumber(
              StoredRenumber.newBuilder()
                  .setPosition(position)
                  .setAfterAbsence(afterAbsence)
                  .setLostUntilMs(lostUntilMs));
      case ShardInput.Checkpoint(byte[] state) -> stored.setCheckpoint(ByteString.copyFrom(state));
      case HandoverData handed -> stored.setRecollection(ByteString.copyFrom(handed.encode()));
    }
    for (Output output : outputs) {
      StoredOutput.Builder next = StoredOutput.newBuilder();
      switch (output) {
        case Page(byte[] content) -> next.setPage(ByteString.copyFrom(content));
        case Records(EncodedRecords packed) ->
            packed.blocks().forEach(block -> next.addRecords(ByteString.copyFrom(block)));
      }
      stored.addOutputs(next);
    }
    byte[] message = stored.build().toByteArray();
    return new ByteWriter(message.length + 1).u8(FORMAT).raw(message).toBytes();
  }

  /** All that can be read without the mission, which a void decision may not fit. */
  public static StoredDecision parse(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "an entry of a shard's log");
    return Protos.parse(StoredDecision.parser(), bytes, in.position());
  }

  /** {@code rules} are those that the shard had before it. */
  public static Decision of(StoredDecision stored, Rulebook rules) {
    ShardInput input =
        switch (stored.getInputCase()) {
          case BATCH -> Entry.of(stored.getBatch(), rules);
          case FENCE ->
              new ConfigEntry.Fence(stored.getFence().getRevision(), stored.getFence().getFromMs());
          case ADVANCE ->
              new ConfigEntry.Advance(
                  stored.getAdvance().getFromRevision(),
                  stored.getAdvance().getConfig(),
                  stored.getAdvance().getQuestionsFromMs());
          case RENUMBER ->
              new ConfigEntry.Renumber(
                  stored.getRenumber().getPosition(),
                  stored.getRenumber().getAfterAbsence(),
                  stored.getRenumber().getLostUntilMs());
          case CHECKPOINT -> new ShardInput.Checkpoint(stored.getCheckpoint().toByteArray());
          case RECOLLECTION -> HandoverData.decode(stored.getRecollection().toByteArray());
          case INPUT_NOT_SET -> throw new MalformedException("a decision has no known input");
        };
    return new Decision(
        Id.of(stored.getFollows()),
        stored.getDraft(),
        input,
        stored.getOutputsList().stream().map(Decision::outputOf).toList(),
        stored.getTimeMs(),
        stored.getFenceMs(),
        stored.getLedgerBytes());
  }

  private static Output outputOf(StoredOutput stored) {
    return stored.hasPage()
        ? new Page(stored.getPage().toByteArray())
        : new Records(recordsOf(stored));
  }

  static EncodedRecords recordsOf(StoredOutput stored) {
    return EncodedRecords.ofBlocks(
        stored.getRecordsList().stream().map(ByteString::toByteArray).toList());
  }
}
