package jigsaw.consensus.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A log entry that holds part of a proposal which is too large for one message. */
public record Piece(int offset, int wholeBytes, byte[] bytes) {
  public static List<Piece> of(byte[] whole) {
    List<Piece> pieces = new ArrayList<>();
    for (int offset = 0; offset < whole.length; offset += Channel.CHUNK_BYTES) {
      int end = Math.min(whole.length, offset + Channel.CHUNK_BYTES);
      pieces.add(new Piece(offset, whole.length, Arrays.copyOfRange(whole, offset, end)));
    }
    return pieces;
  }

  void write(ByteWriter out) {
    out.varint(offset).varint(wholeBytes).blob(bytes);
  }

  static Piece read(ByteReader in) {
    return new Piece(in.index(), in.index(), in.blob());
  }
}
