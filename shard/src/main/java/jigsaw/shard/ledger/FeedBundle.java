package jigsaw.shard.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/**
 * The form on disk of feed blocks whose records have long lists of blockers. A list is stored as
 * runs of numbers, which count through the blockers of an earlier bundle, its base, and then its
 * own. So a repeated list takes a few bytes.
 *
 * @param baseOffset where its base is in the ledger, or {@link #NO_BASE}
 * @param blockers its own
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record FeedBundle(
    long firstPosition,
    long endPosition,
    long decidedMs,
    long baseOffset,
    List<Missing> blockers,
    byte[] lists) {
  static final long NO_BASE = -1;

  /** A bundle that has no base itself. */
  record Base(long offset, List<Missing> blockers, Map<Missing, Integer> numbers) {
    static final Base NONE = of(NO_BASE, List.of());

    static Base of(long offset, List<Missing> blockers) {
      Map<Missing, Integer> numbers = new HashMap<>();
      blockers.forEach(blocker -> numbers.put(blocker, numbers.size()));
      return new Base(offset, blockers, numbers);
    }

    void write(ByteWriter out) {
      out.signed(offset).list(blockers, Missing::write);
    }

    static Base read(ByteReader in) {
      return of(in.signed(), in.list(Missing::read));
    }
  }

  /** The first byte of the payload: this kind of block, in its first version. */
  private static final int FORMAT = 0x13;

  private static final int LONG_LIST = 16;

  static boolean suits(List<Verdict> records) {
    return records.stream().mapToLong(record -> record.missing().size()).sum()
        > (long) LONG_LIST * records.size();
  }

  static boolean isOne(byte[] payload) {
    return payload[0] == FORMAT;
  }

  /** It goes without the base, and can be the next, if that lacks many of its blockers. */
  static FeedBundle of(long firstPosition, long decidedMs, List<Verdict> records, Base base) {
    List<Missing> all = new ArrayList<>(base.blockers());
    Map<Missing, Integer> own = new HashMap<>();
    ByteWriter lists = new ByteWriter();
    int longest = 0;
    for (Verdict record : records) {
      RecordCodec.withMissing(record, List.of()).write(lists);
      List<Missing> missing = record.missing();
      longest = Math.max(longest, missing.size());
      for (int from = 0, to; from < missing.size(); from = to) {
        Missing head = missing.get(from);
        int first = base.numbers().getOrDefault(head, own.getOrDefault(head, all.size()));
        for (to = from; to < missing.size(); to++) {
          int next = first + to - from;
          Missing blocker = missing.get(to);
          if (next == all.size()
              && !base.numbers().containsKey(blocker)
              && own.putIfAbsent(blocker, next) == null) {
            all.add(blocker);
          } else if (next == all.size() || !all.get(next).equals(blocker)) {
            break;
          }
        }
        lists.varint(to - from).varint(first);
      }
      lists.varint(0);
    }
    if (base.offset() != NO_BASE && own.size() > longest / 8) {
      return of(firstPosition, decidedMs, records, Base.NONE);
    }
    return new FeedBundle(
        firstPosition,
        firstPosition + records.size(),
        decidedMs,
        base.offset(),
        List.copyOf(all.subList(base.blockers().size(), all.size())),
        lists.toBytes());
  }

  byte[] payload() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(firstPosition).varint(endPosition);
    out.varint(decidedMs).signed(baseOffset).list(blockers, Missing::write);
    return out.blob(lists).toBytes();
  }

  static FeedBundle parse(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    in.version(FORMAT, "a bundle of the feed");
    return new FeedBundle(
        in.varint(), in.varint(), in.varint(), in.signed(), in.list(Missing::read), in.blob());
  }

  /** Reads the blockers of the base that is stored there. */
  static List<Missing> blockersAt(long offset, LedgerFile file) {
    return offset == NO_BASE
        ? List.of()
        : parse(file.require(offset, 1024).getFirst().payload()).blockers();
  }

  /** The work is that of its own lists, however many blockers its base has. */
  List<Verdict> records(List<Missing> ofBase) {
    int known = ofBase.size() + blockers.size();
    ByteReader in = new ByteReader(lists);
    List<Verdict> records = new ArrayList<>();
    while (records.size() < endPosition - firstPosition) {
      Verdict bare = Verdict.read(in);
      List<Missing> missing = new ArrayList<>();
      for (int count; (count = in.index(known + 1)) > 0; ) {
        int first = in.index(known - count + 1);
        for (int number = first; number < first + count; number++) {
          missing.add(
              number < ofBase.size() ? ofBase.get(number) : blockers.get(number - ofBase.size()));
        }
      }
      records.add(RecordCodec.withMissing(bare, missing));
    }
    return records;
  }
}
