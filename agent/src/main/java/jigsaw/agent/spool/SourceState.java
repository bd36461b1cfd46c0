package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;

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
    long setting) {
  public static final long NO_SHIFT = Long.MIN_VALUE;

  /** In version 4, the number of the state of a client that had not spoken. */
  private static final int QUIET = 3;

  public static SourceState of(String name, long number, long throughMs, Concerns concerns) {
    return new SourceState(
        name, number, number, throughMs, throughMs, concerns, false, false, NO_SHIFT, 0);
  }

  public boolean isNumbered() {
    return !name.isEmpty();
  }

  /** It never goes back. */
  public SourceState through(long timeMs) {
    return new SourceState(
        name,
        number,
        highest,
        wordMs,
        Math.max(throughMs, timeMs),
        concerns,
        recordsFirst,
        ended,
        shiftMs,
        setting);
  }

  void write(ByteWriter out) {
    out.text(name)
        .varint(number)
        .varint(highest - number)
        .varint(wordMs)
        .varint(throughMs - wordMs)
        .text(concerns.label());
    out.bool(recordsFirst).bool(ended).signed(shiftMs).signed(setting);
  }

  static SourceState read(ByteReader in) {
    String name = in.text();
    long number = in.varint();
    long highest = number + in.varint();
    long wordMs = in.varint();
    return new SourceState(
        name,
        number,
        highest,
        wordMs,
        wordMs + in.varint(),
        new Concerns(in.text()),
        in.bool(),
        in.bool(),
        in.signed(),
        in.signed());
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
    return new SourceState(
        key, number, number, throughMs, throughMs, concerns, false, state == 1, NO_SHIFT, 0);
  }

  /** Version 4 wrote "=" before a name, and gave each client with no numbers a key with "#". */
  SourceState underItsName() {
    return hasNamedKey()
        ? new SourceState(
            name.substring(1),
            number,
            highest,
            wordMs,
            throughMs,
            concerns,
            false,
            ended,
            shiftMs,
            setting)
        : of("", number, 0, concerns);
  }

  boolean hasNamedKey() {
    return name.startsWith("=");
  }
}
