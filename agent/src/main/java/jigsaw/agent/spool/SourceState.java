package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import org.jspecify.annotations.Nullable;

/**
 * What the agent knows of one of a robot's inputs.
 *
 * @param name empty for the lines that have no numbers
 * @param number of its last event
 * @param highest of all its events, which is more if its counter has gone back
 * @param wordMs it has told all that it had up to then
 * @param throughMs the same, or doubt stands for its silence until then
 * @param concerns what it reports; everything if it has not said
 * @param shiftMs from the times that it gives to the cluster's, or {@link #NO_SHIFT} until it has
 *     been heard to speak of the present
 * @param setting of the system clock when that shift was seen
 * @param numbersId the hash of the id that its numbers came with, or {@link #NO_ID}
 * @param action the earliest that it has recorded and not finished
 */
public record SourceState(
    String name,
    long number,
    long highest,
    long wordMs,
    long throughMs,
    Concerns concerns,
    boolean recordsFirst,
    boolean ended,
    long shiftMs,
    long setting,
    long numbersId,
    @Nullable OpenAction action) {
  public static final long NO_SHIFT = Long.MIN_VALUE;
  public static final long NO_ID = 0;

  /** In version 4, the number of the state of a client that had not spoken. */
  private static final int QUIET = 3;

  /** Version 5 had only the first of these flags, in the same byte. */
  private static final int RECORDS_FIRST = 1;

  private static final int HAS_ID = 2;
  private static final int HAS_ACTION = 4;

  public static SourceState of(String name, long number, long throughMs, Concerns concerns) {
    return ofVersion4(name, number, throughMs, concerns, false);
  }

  private static SourceState ofVersion4(
      String name, long number, long throughMs, Concerns concerns, boolean ended) {
    return new SourceState(
        name, number, number, throughMs, throughMs, concerns, false, ended, NO_SHIFT, 0, NO_ID,
        null);
  }

  public boolean isNumbered() {
    return !name.isEmpty();
  }

  /** Whether its silence hides no action. */
  public boolean doesNothingUnheard() {
    return recordsFirst && action == null;
  }

  /** It never goes back. */
  public SourceState through(long timeMs) {
    return with(Math.max(throughMs, timeMs), action);
  }

  public SourceState withNoAction() {
    return with(throughMs, null);
  }

  private SourceState with(long newThroughMs, @Nullable OpenAction newAction) {
    return new SourceState(
        name,
        number,
        highest,
        wordMs,
        newThroughMs,
        concerns,
        recordsFirst,
        ended,
        shiftMs,
        setting,
        numbersId,
        newAction);
  }

  void write(ByteWriter out) {
    out.text(name)
        .varint(number)
        .varint(highest - number)
        .varint(wordMs)
        .varint(throughMs - wordMs)
        .text(concerns.label());
    out.u8(
        (recordsFirst ? RECORDS_FIRST : 0)
            | (numbersId == NO_ID ? 0 : HAS_ID)
            | (action == null ? 0 : HAS_ACTION));
    out.bool(ended).signed(shiftMs).signed(setting);
    if (numbersId != NO_ID) {
      out.int64(numbersId);
    }
    if (action != null) {
      out.signed(action.saidMs()).signed(action.sinceMs());
    }
  }

  static SourceState read(ByteReader in) {
    String name = in.text();
    long number = in.varint();
    long highest = number + in.varint();
    long wordMs = in.varint();
    long throughMs = wordMs + in.varint();
    Concerns concerns = new Concerns(in.text());
    int flags = in.u8();
    return new SourceState(
        name,
        number,
        highest,
        wordMs,
        throughMs,
        concerns,
        (flags & RECORDS_FIRST) != 0,
        in.bool(),
        in.signed(),
        in.signed(),
        (flags & HAS_ID) == 0 ? NO_ID : in.int64(),
        (flags & HAS_ACTION) == 0 ? null : new OpenAction(in.signed(), in.signed()));
  }

  static SourceState readVersion3(ByteReader in) {
    return of(in.text(), in.varint(), in.varint(), new Concerns(in.text()));
  }

  /** Its name is that version's key. A socket's client with no numbers gets the number 1. */
  static SourceState readVersion4(ByteReader in) {
    String key = in.text();
    int state = in.u8();
    long number = in.varint();
    long throughMs = in.varint();
    Concerns concerns = new Concerns(in.text());
    // The rest served to tell clients apart that had no names.
    in.text();
    in.list(ByteReader::text);
    in.text();
    boolean ofSocket = in.varint() != 0 || state == QUIET;
    in.bool();
    in.list(ByteReader::varint);
    in.varint();
    number = key.startsWith("#") && ofSocket ? 1 : number;
    return ofVersion4(key, number, throughMs, concerns, state == 1);
  }

  /** Version 4 wrote "=" before a name, and gave each client with no numbers a key with "#". */
  SourceState underItsName() {
    return hasNamedKey()
        ? ofVersion4(name.substring(1), number, throughMs, concerns, ended)
        : of("", number, 0, concerns);
  }

  boolean hasNamedKey() {
    return name.startsWith("=");
  }
}
