package jigsaw.api.feed;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Packs a list of verdicts. Most differ from the one before only in their place, and neighbouring
 * Unknowns share their blockers, so a Clear takes about one byte and a blocker one or two.
 */
public final class RecordCodec {
  private static final int CLEAR_LIKE_PREVIOUS = 0;
  private static final int UNKNOWN_LIKE_PREVIOUS = 1;
  private static final int WHOLE = 2;

  /** Before the head of a record whose list of blockers is long. */
  private static final int LONG_LIST = 3;

  private final ByteWriter body = new ByteWriter();
  private final BlockerLists blockers = new BlockerLists();
  private @Nullable Verdict previous;
  private int count;

  public static void write(List<Verdict> verdicts, ByteWriter out) {
    RecordCodec codec = new RecordCodec();
    verdicts.forEach(codec::add);
    codec.writeTo(out);
  }

  public static List<Verdict> read(ByteReader in) {
    List<Verdict> verdicts = new ArrayList<>();
    BlockerLists blockers = new BlockerLists();
    for (int left = in.count(); left > 0; left--) {
      long first = in.signed();
      long head = first == LONG_LIST ? in.signed() : first;
      Verdict bare;
      if ((head & 3) == WHOLE) {
        bare = Verdict.read(in);
      } else if (verdicts.isEmpty()) {
        throw new MalformedException("the first record refers to an earlier one");
      } else {
        Verdict before = verdicts.getLast();
        Verdict.Subject about = moved(before, before.place() + (int) (head >> 2));
        if ((head & 3) == CLEAR_LIKE_PREVIOUS) {
          verdicts.add(Verdict.clear(about, false));
          continue;
        }
        bare = Verdict.unknown(about, Evidence.INCOMPLETE, List.of(), in.bool());
      }
      verdicts.add(withMissing(bare, blockers.read(in, first == LONG_LIST)));
    }
    return verdicts;
  }

  /** The same record with other blockers. */
  public static Verdict withMissing(Verdict v, List<Missing> missing) {
    return new Verdict(
        v.rule(),
        v.place(),
        v.fromMs(),
        v.toMs(),
        v.answer(),
        v.evidence(),
        v.events(),
        missing,
        v.atRisk(),
        v.contradicted(),
        v.broke(),
        v.contradicts(),
        v.awaits());
  }

  public static boolean isPlainClear(Verdict verdict) {
    return verdict.equals(Verdict.clear(verdict.subject(), false));
  }

  public void add(Verdict verdict) {
    Verdict before = previous;
    previous = verdict;
    count++;
    Verdict.Subject about = verdict.subject();
    boolean alike = before != null && moved(before, verdict.place()).equals(about);
    long step = before == null ? 0 : (long) (verdict.place() - before.place()) << 2;
    if (alike && isPlainClear(verdict)) {
      body.signed(step | CLEAR_LIKE_PREVIOUS);
      return;
    }
    if (BlockerLists.isLong(verdict.missing())) {
      body.signed(LONG_LIST);
    }
    if (alike
        && verdict.equals(
            Verdict.unknown(about, Evidence.INCOMPLETE, verdict.missing(), verdict.atRisk()))) {
      body.signed(step | UNKNOWN_LIKE_PREVIOUS).bool(verdict.atRisk());
    } else {
      withMissing(verdict, List.of()).write(body.signed(WHOLE));
    }
    blockers.write(verdict.missing(), body);
  }

  public int count() {
    return count;
  }

  public int sizeBytes() {
    return body.size();
  }

  /** Writes what {@link #read} reads. */
  public void writeTo(ByteWriter out) {
    out.varint(count).raw(body.array(), 0, body.size());
  }

  private static Verdict.Subject moved(Verdict verdict, int place) {
    return new Verdict.Subject(verdict.rule(), place, verdict.fromMs(), verdict.toMs());
  }
}
