package jigsaw.control.region;

import com.google.protobuf.ByteString;
import jigsaw.core.bytes.MalformedException;
import jigsaw.schema.atlas.CallPiece;

/** A request or an answer, as its pieces arrive. */
final class CallBody {
  /**
   * The first piece is sent again while the other end is silent, so it must not fill a slow link.
   */
  private static final int FIRST_PIECE_BYTES = 32 << 10;

  private static final int MOST_PIECE_BYTES = 1 << 20;

  private ByteString held = ByteString.EMPTY;
  private int totalBytes = -1;

  /** The piece that follows what the other end has. Pieces grow as the link proves able. */
  static CallPiece pieceOf(byte[] whole, int offset) {
    if (offset < 0 || offset > whole.length) {
      throw new MalformedException("a call has no byte " + offset);
    }
    int length =
        Math.min(whole.length - offset, Math.clamp(offset, FIRST_PIECE_BYTES, MOST_PIECE_BYTES));
    return CallPiece.newBuilder()
        .setTotalBytes(whole.length)
        .setOffset(offset)
        .setContent(ByteString.copyFrom(whole, offset, length))
        .build();
  }

  /** Returns whether it was the next piece. */
  boolean take(CallPiece piece) {
    if (isWhole() || piece.getOffset() != held.size()) {
      return false;
    }
    held = held.concat(piece.getContent());
    totalBytes = piece.getTotalBytes();
    return true;
  }

  boolean isWhole() {
    return held.size() == totalBytes;
  }

  int size() {
    return held.size();
  }

  byte[] bytes() {
    return held.toByteArray();
  }
}
