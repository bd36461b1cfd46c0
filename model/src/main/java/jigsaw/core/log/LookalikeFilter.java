package jigsaw.core.log;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds each {@link Lookalike} among encoded events, and passes the others without decoding. */
final class LookalikeFilter {
  /** JSON that names no action's field has none of these. A name could be written with escapes. */
  private static final byte[][] TELLTALES =
      Stream.concat(Lookalike.FIELDS.stream(), Stream.of("\\u"))
          .map(name -> name.getBytes(StandardCharsets.UTF_8))
          .toArray(byte[][]::new);

  private static final int PLAIN_HEADS =
      1 << EventType.POSITION.ordinal() | 1 << (EventType.EMIT.ordinal() | EventCodec.HAS_VALUE);

  /** Recent names of other types that are harmless without such a field, as encoded. */
  private final byte[][] harmless = new byte[64][0];

  /** Whether the event is in its usual encoding, and is only what its type says. */
  boolean isOrdinary(EventReader event) {
    // No branch could predict the types, so three in four events pass at this one.
    if ((PLAIN_HEADS >>> event.head() & 1) != 0) {
      return event.isCanonical();
    }
    return event.isCanonical()
        && find(event) == null
        && findLate(event) == null
        && findRecovered(event) == null;
  }

  @Nullable Lookalike find(EventReader event) {
    if ((PLAIN_HEADS >>> event.head() & 1) != 0) {
      return null;
    }
    EventType type = event.type();
    if (type == EventType.COLLECT || type == EventType.EMIT) {
      return isSingleAction(event) ? null : Lookalike.of(event.toEvent());
    }
    if (type != EventType.OTHER && type != EventType.POSITION) {
      return null;
    }
    byte[] bytes = event.bytes();
    int start = event.valueStart();
    int end = event.position();
    boolean simple = event.value() == 0 && end - start > 2 && bytes[start] >= 0;
    int extra = simple ? start + bytes[start] + 2 : end;
    if (!simple || bytes[extra - 1] != 0) {
      return Lookalike.of(event.toEvent());
    }
    if (hasTelltale(bytes, extra + 1, end)) {
      return Lookalike.of(event.toEvent());
    }
    if (type == EventType.POSITION) {
      return bytes[start] == 0 ? null : Lookalike.of(event.toEvent());
    }
    int slot =
        (31 * bytes[start] + 7 * bytes[start + 1] + bytes[extra - 2]) & (harmless.length - 1);
    if (Arrays.equals(harmless[slot], 0, harmless[slot].length, bytes, start, extra)) {
      return null;
    }
    Lookalike found = Lookalike.of(event.toEvent());
    if (found == null) {
      harmless[slot] = Arrays.copyOfRange(bytes, start, extra);
    }
    return found;
  }

  /** True only if a collect or an emit has nothing of the other. */
  private static boolean isSingleAction(EventReader action) {
    boolean emit = action.type() == EventType.EMIT;
    if (!emit && action.value() != 0) {
      return false;
    }
    if ((action.head() & EventCodec.HAS_TEXT) == 0) {
      return true;
    }
    byte[] bytes = action.bytes();
    int at = action.valueStart();
    for (boolean more = (action.head() & EventCodec.HAS_VALUE) != 0; more; at++) {
      more = bytes[at] < 0;
    }
    // Passes over the kind and the site, if their lengths take one byte each.
    for (int text = 0; text < 2; text++) {
      if (bytes[at] < 0 || (emit && bytes[at] > 0)) {
        return false;
      }
      at += bytes[at] + 1;
    }
    return !hasTelltale(bytes, at + 1, action.position());
  }

  /** What the event holds, if it is a {@link LateRecord}. */
  static @Nullable Event findLate(EventReader event) {
    return mayBeNamed(event, LateRecord.TYPE) ? LateRecord.heldBy(event.toEvent()) : null;
  }

  /** What the event says, if it is a {@code recovered}. */
  static @Nullable RecoveredSpan findRecovered(EventReader event) {
    return mayBeNamed(event, RecoveredSpan.TYPE) ? RecoveredSpan.of(event.toEvent()) : null;
  }

  private static boolean mayBeNamed(EventReader event, String type) {
    return event.type() == EventType.OTHER
        && (event.head() & EventCodec.HAS_TEXT) != 0
        && (!event.isCanonical() || event.bytes()[event.valueStart()] == type.length());
  }

  private static boolean hasTelltale(byte[] bytes, int from, int to) {
    for (int at = from; at < to - 1; at++) {
      for (byte[] word : TELLTALES) {
        if (bytes[at] == word[0]
            && bytes[at + 1] == word[1]
            && Arrays.equals(word, 0, word.length, bytes, at, Math.min(to, at + word.length))) {
          return true;
        }
      }
    }
    return false;
  }
}
