package jigsaw.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** Joins the core's own encodings to Protobuf messages. */
public final class Protos {
  private Protos() {}

  static ByteString bytes(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return UnsafeByteOperations.unsafeWrap(out.array(), 0, out.size());
  }

  static ByteReader reader(ByteString bytes) {
    return new ByteReader(bytes.toByteArray());
  }

  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** Reads the array from that offset on. The message shares the array, which must not change. */
  static <T> T parse(Parser<T> parser, byte[] bytes, int offset) {
    CodedInputStream in =
        UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset).newCodedInput();
    in.enableAliasing(true);
    try {
      T message = parser.parseFrom(in);
      in.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }
}
