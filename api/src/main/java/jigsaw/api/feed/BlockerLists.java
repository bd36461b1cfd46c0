package jigsaw.api.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.verdict.Missing;

/**
 * Writes or reads the lists of blockers of one block of records. Each blocker is given once, and
 * then by its number. As a window begins, its Violations name most of the fleet, and every stage of
 * their way to a reader takes time for each byte. So a long list has a shorter form.
 */
final class BlockerLists {
  private static final int LONG_LIST = 16;

  // In a long list, the low two bits of each part's head.
  private static final int WHOLE = 0;
  private static final int LIKE_THE_LAST = 1;
  private static final int KNOWN_RUN = 2;

  private final List<Missing> known = new ArrayList<>();
  private final Map<Missing, Integer> numbers = new HashMap<>();

  static boolean isLong(List<Missing> list) {
    return list.size() >= LONG_LIST;
  }

  void write(List<Missing> list, ByteWriter out) {
    if (!isLong(list)) {
      out.list(list, this::writeOne);
      return;
    }
    for (int at = 0; at < list.size(); ) {
      at += writePart(list, at, out);
    }
    out.signed(KNOWN_RUN);
  }

  List<Missing> read(ByteReader in, boolean isLong) {
    if (!isLong) {
      return in.list(this::readOne);
    }
    List<Missing> list = new ArrayList<>();
    for (long head = in.signed(); head != KNOWN_RUN; head = in.signed()) {
      long value = head >> 2;
      if ((head & 3) == KNOWN_RUN && value > 0 && value <= known.size()) {
        int first = in.index(known.size() - (int) value + 1);
        list.addAll(known.subList(first, first + (int) value));
      } else if ((head & 3) == LIKE_THE_LAST && !known.isEmpty()) {
        Missing last = known.getLast();
        list.add(keep(like(last, last.agent() + (int) value, last.first() + in.signed())));
      } else if (head == WHOLE) {
        list.add(keep(Missing.read(in)));
      } else {
        throw new MalformedException("a list of blockers refers to some that came nowhere before");
      }
    }
    return list;
  }

  /** Returns how many it has written. */
  private int writePart(List<Missing> list, int at, ByteWriter out) {
    Missing next = list.get(at);
    Integer number = numbers.putIfAbsent(next, known.size());
    if (number != null) {
      int count = 1;
      while (at + count < list.size()
          && number + count < known.size()
          && known.get(number + count).equals(list.get(at + count))) {
        count++;
      }
      out.signed((long) count << 2 | KNOWN_RUN).varint(number);
      return count;
    }
    if (!known.isEmpty() && like(known.getLast(), next.agent(), next.first()).equals(next)) {
      out.signed(((long) next.agent() - known.getLast().agent()) << 2 | LIKE_THE_LAST);
      out.signed(next.first() - known.getLast().first());
    } else {
      next.write(out.signed(WHOLE));
    }
    keep(next);
    return 1;
  }

  private void writeOne(Missing blocker, ByteWriter out) {
    Integer number = numbers.putIfAbsent(blocker, known.size());
    if (number == null) {
      keep(blocker).write(out.varint(0));
    } else {
      out.varint(number + 1L);
    }
  }

  private Missing readOne(ByteReader in) {
    int reference = in.index(known.size() + 1);
    return reference > 0 ? known.get(reference - 1) : keep(Missing.read(in));
  }

  private Missing keep(Missing blocker) {
    known.add(blocker);
    return blocker;
  }

  private static Missing like(Missing other, int agent, long first) {
    return new Missing(
        agent,
        first,
        other.last(),
        other.sinceMs(),
        other.cause(),
        other.untilMs(),
        other.inPart());
  }
}
