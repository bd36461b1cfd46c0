package jigsaw.agent.spool;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * What a gateway keeps for one robot beside its log. Each change is a record of the spool's log, so
 * it is durable together with the events of the same task.
 */
public final class RelayState {
  /** Of each count of messages, the fingerprints of so many numbers are kept. */
  private static final int MOST_FINGERPRINTS = 1024;

  private static final int MOST_COUNTS = 128;

  /** Roughly what a held line takes in memory, beside its own bytes. */
  private static final int HELD_OVERHEAD_BYTES = 64;

  /** The order is part of the spool's format. */
  private enum Change {
    FINGERPRINT,
    HOLD,
    RELEASE,
    MEMO,
    SET_BACK,
    AWAIT_CONCERNS,
    CONCERNS_CAME
  }

  private final Supplier<ByteWriter> journal;
  private final SequencedMap<String, int[]> fingerprints = new LinkedHashMap<>(0);
  private final Deque<byte[]> held = new ArrayDeque<>(0);
  private final Set<String> setBack = new TreeSet<>();
  private final Map<String, Long> undescribedSinceMs = new TreeMap<>();
  private long heldBytes;
  private byte[] memo = {};

  RelayState(Supplier<ByteWriter> journal) {
    this.journal = journal;
  }

  /**
   * Keeps the fingerprint of the message with that number, and returns false if it was kept
   * already.
   */
  public boolean addFingerprint(String count, long number, int fingerprint) {
    // A slot that has never been used holds 0.
    int kept = fingerprint | 1;
    int slot = Math.floorMod(number, MOST_FINGERPRINTS);
    int[] slots = fingerprints.get(count);
    if (slots != null && slots[slot] == kept) {
      return false;
    }
    begin(Change.FINGERPRINT).text(count).varint(slot).int32(kept);
    slots = slots == null ? new int[MOST_FINGERPRINTS] : slots;
    slots[slot] = kept;
    fingerprints.putLast(count, slots);
    if (fingerprints.size() > MOST_COUNTS) {
      fingerprints.pollFirstEntry();
    }
    return true;
  }

  /** The lines that wait until their time can be believed, the oldest first. */
  public Collection<byte[]> held() {
    return Collections.unmodifiableCollection(held);
  }

  /** Roughly the memory that those take. */
  public long heldBytes() {
    return heldBytes;
  }

  public void hold(byte[] line) {
    begin(Change.HOLD).blob(line);
    held.add(line);
    heldBytes += line.length + HELD_OVERHEAD_BYTES;
  }

  /** Takes out the oldest held line. */
  public byte[] release() {
    begin(Change.RELEASE);
    byte[] line = held.poll();
    if (line == null) {
      throw new MalformedException("the spool's log releases a line that was not held");
    }
    heldBytes -= line.length + HELD_OVERHEAD_BYTES;
    return line;
  }

  /** Whether that source's clock has been set back, and has not been seen to be right since. */
  public boolean isSetBack(String source) {
    return !setBack.isEmpty() && setBack.contains(source);
  }

  public void noteSetBack(String source, boolean is) {
    if (is != isSetBack(source) && (!is || setBack.size() < MOST_COUNTS)) {
      begin(Change.SET_BACK).text(source).bool(is);
      var _ = is ? setBack.add(source) : setBack.remove(source);
    }
  }

  /**
   * That source was first heard at that time, by a line that was no greeting and named no concerns.
   */
  public void awaitConcerns(String source, long sinceMs) {
    if (undescribedSinceMs.size() < MOST_COUNTS && !undescribedSinceMs.containsKey(source)) {
      begin(Change.AWAIT_CONCERNS).text(source).varint(sinceMs);
      undescribedSinceMs.put(source, sinceMs);
    }
  }

  /** Ends the wait for that source's concerns, and returns when it began, if it had. */
  public OptionalLong concernsCame(String source) {
    Long sinceMs = undescribedSinceMs.remove(source);
    if (sinceMs == null) {
      return OptionalLong.empty();
    }
    begin(Change.CONCERNS_CAME).text(source);
    return OptionalLong.of(sinceMs);
  }

  /** What the reader of the robot's messages has noted, or no bytes. Do not change the array. */
  public byte[] memo() {
    return memo;
  }

  public void setMemo(byte[] noted) {
    begin(Change.MEMO).blob(noted);
    memo = noted;
  }

  /** About what it adds to a snapshot. */
  long bytes() {
    return heldBytes + memo.length + (long) fingerprints.size() * MOST_FINGERPRINTS * Integer.BYTES;
  }

  void replay(ByteReader in) {
    switch (in.choice(Change.values())) {
      case FINGERPRINT -> addFingerprint(in.text(), in.index(MOST_FINGERPRINTS), in.int32());
      case HOLD -> hold(in.blob());
      case RELEASE -> release();
      case MEMO -> setMemo(in.blob());
      case SET_BACK -> noteSetBack(in.text(), in.bool());
      case AWAIT_CONCERNS -> awaitConcerns(in.text(), in.varint());
      case CONCERNS_CAME -> concernsCame(in.text());
    }
  }

  /** Captures the present state; any thread may then write it out. */
  Consumer<ByteWriter> snapshot() {
    SequencedMap<String, int[]> counts = new LinkedHashMap<>();
    fingerprints.forEach((count, slots) -> counts.put(count, slots.clone()));
    List<byte[]> lines = List.copyOf(held);
    byte[] noted = memo;
    List<String> wrong = List.copyOf(setBack);
    Map<String, Long> undescribed = new TreeMap<>(undescribedSinceMs);
    return out -> {
      out.list(undescribed.entrySet(), (one, to) -> to.text(one.getKey()).varint(one.getValue()));
      out.list(wrong, (source, to) -> to.text(source));
      out.blob(noted).list(lines, (line, to) -> to.blob(line)).varint(counts.size());
      counts.forEach(
          (count, slots) -> {
            out.text(count);
            for (int fingerprint : slots) {
              out.int32(fingerprint);
            }
          });
    };
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      undescribedSinceMs.put(in.text(), in.varint());
    }
    setBack.addAll(in.list(ByteReader::text));
    memo = in.blob();
    in.list(ByteReader::blob).forEach(this::hold);
    for (int left = in.count(); left > 0; left--) {
      int[] slots = new int[MOST_FINGERPRINTS];
      fingerprints.put(in.text(), slots);
      for (int slot = 0; slot < slots.length; slot++) {
        slots[slot] = in.int32();
      }
    }
  }

  private ByteWriter begin(Change change) {
    return journal.get().choice(change);
  }
}
