package jigsaw.consensus.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Bytes that are cut to fit messages. */
public record Chunks(List<byte[]> parts, int sizeBytes) {
  public static Chunks of(byte[] bytes) {
    List<byte[]> parts = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += Channel.CHUNK_BYTES) {
      int to = Math.min(bytes.length, from + Channel.CHUNK_BYTES);
      parts.add(Arrays.copyOfRange(bytes, from, to));
    }
    return new Chunks(parts, bytes.length);
  }
}
