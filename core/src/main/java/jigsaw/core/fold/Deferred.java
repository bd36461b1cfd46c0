package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import org.jspecify.annotations.Nullable;

/**
 * For each agent of a squad, events that continue its folded log and wait to be folded together. A
 * small batch costs mostly the cache misses of reaching its agent's state; adding one here does not
 * reach it. They wait as bytes, since objects would go cold and outlive a collection.
 */
final class Deferred {
  private static final int MOST_EVENTS = 64;
  private static final int SLOT_BYTES = 768;

  private static final int FOLDED_SEQ = 0;
  private static final int LAST_SEQ = 1;
  private static final int USED_BYTES = 2;
  private static final int FIELDS = 3;

  private final List<Integer> agents;
  private final long[] slots;
  private final byte[] batches;
  private final ByteWriter encoded = new ByteWriter();

  /** Takes the squad's agents by slot. */
  Deferred(List<Integer> agents) {
    this.agents = agents;
    slots = new long[FIELDS * agents.size()];
    batches = new byte[SLOT_BYTES * agents.size()];
  }

  /** Says where a log ends, when none of its events wait. */
  void followFrom(int slot, long foldedSeq) {
    slots[FIELDS * slot + FOLDED_SEQ] = foldedSeq;
    slots[FIELDS * slot + LAST_SEQ] = foldedSeq;
  }

  /** False if the batch does not come next, or enough are waiting. */
  boolean add(int slot, EventBatch batch) {
    int at = FIELDS * slot;
    if (batch.firstSeq() != slots[at + LAST_SEQ] + 1
        || batch.lastSeq() - slots[at + FOLDED_SEQ] > MOST_EVENTS) {
      return false;
    }
    encoded.clear();
    batch.write(encoded);
    int usedBytes = (int) slots[at + USED_BYTES];
    if (usedBytes + encoded.size() > SLOT_BYTES) {
      return false;
    }
    System.arraycopy(encoded.array(), 0, batches, SLOT_BYTES * slot + usedBytes, encoded.size());
    slots[at + USED_BYTES] += encoded.size();
    slots[at + LAST_SEQ] = batch.lastSeq();
    return true;
  }

  /** Removes what waits, as one batch. */
  @Nullable EventBatch take(int slot) {
    int at = FIELDS * slot;
    if (slots[at + USED_BYTES] == 0) {
      return null;
    }
    ByteReader in = new ByteReader(batches, SLOT_BYTES * slot, (int) slots[at + USED_BYTES]);
    slots[at + USED_BYTES] = 0;
    int agent = agents.get(slot);
    List<Event> events = new ArrayList<>((int) (slots[at + LAST_SEQ] - slots[at + FOLDED_SEQ]));
    while (in.remaining() > 0) {
      events.addAll(EventBatch.read(agent, in).events());
    }
    return new EventBatch(agent, events);
  }
}
