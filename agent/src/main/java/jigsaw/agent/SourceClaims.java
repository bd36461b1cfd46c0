package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * What a {@link Line} says of its own source.
 *
 * @param recordsFirst on a sign of life: until its next one, the source acts only once that action
 *     has been answered as recorded and synced
 * @param showsLosses on an unnumbered line: the source sends a blind for all that it may have
 *     missed, so a pause between its lines hides no action
 * @param piped it came on standard input, and so is taken to be written in this boot
 */
public record SourceClaims(boolean recordsFirst, boolean showsLosses, boolean piped) {
  static final SourceClaims NONE = new SourceClaims(false, false, false);

  /** Up to 0.7.0 a spool had only this flag, in the same byte. */
  private static final int RECORDS_FIRST = 1;

  private static final int SHOWS_LOSSES = 2;
  private static final int PIPED = 4;

  SourceClaims recordingFirst() {
    return new SourceClaims(true, showsLosses, piped);
  }

  SourceClaims showingLosses() {
    return new SourceClaims(recordsFirst, true, piped);
  }

  SourceClaims onStandardInput() {
    return new SourceClaims(recordsFirst, showsLosses, true);
  }

  void write(ByteWriter out) {
    out.u8(
        (recordsFirst ? RECORDS_FIRST : 0)
            | (showsLosses ? SHOWS_LOSSES : 0)
            | (piped ? PIPED : 0));
  }

  static SourceClaims read(ByteReader in) {
    int flags = in.u8();
    if (flags >= 2 * PIPED) {
      throw new MalformedException("the spool has a line with the unknown flags " + flags);
    }
    return new SourceClaims(
        (flags & RECORDS_FIRST) != 0, (flags & SHOWS_LOSSES) != 0, (flags & PIPED) != 0);
  }
}
