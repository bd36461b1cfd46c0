package jigsaw.api.proto;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import jigsaw.core.bytes.MalformedException;

/** Reads what regions tell each other. */
public final class RegionMessages {
  private RegionMessages() {}

  /** Throws {@link MalformedException} if the bytes are no such message. */
  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a message about regions: " + e.getMessage());
    }
  }
}
