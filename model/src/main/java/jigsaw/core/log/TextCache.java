package jigsaw.core.log;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Gives a recent string again for the same bytes, as kinds and sites come up all the time. Threads
 * share it without a lock: strings are immutable, and a lost update only costs a new one.
 */
final class TextCache {
  private static final int SLOT_BITS = 14;
  private static final int MOST_BYTES = 64;
  private static final @Nullable String[] TEXTS = new String[1 << SLOT_BITS];

  private TextCache() {}

  static String of(byte[] bytes, int offset, int length) {
    if (length == 0) {
      return "";
    }
    if (length > MOST_BYTES) {
      return new String(bytes, offset, length, StandardCharsets.UTF_8);
    }
    int hash = 0;
    for (int i = 0; i < length; i++) {
      hash = 31 * hash + bytes[offset + i];
    }
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    String text = TEXTS[slot];
    if (text == null || !isAscii(text, bytes, offset, length)) {
      // The mission's names are interned too, so that comparing with one reads neither.
      text = new String(bytes, offset, length, StandardCharsets.UTF_8).intern();
      TEXTS[slot] = text;
    }
    return text;
  }

  /** Whether the bytes are the text in ASCII. */
  private static boolean isAscii(String text, byte[] bytes, int offset, int length) {
    int differences = text.length() ^ length;
    for (int i = 0; i < length && differences == 0; i++) {
      differences = text.charAt(i) ^ bytes[offset + i];
    }
    return differences == 0;
  }
}
