package jigsaw.shard.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * The windows that were decided, at any place, between a rollback and its being noticed. No lost
 * order can be given again for them, so each of their Clears is marked, whenever it comes.
 */
record QuestionedWindows(RangeSet windows) {
  static final QuestionedWindows NONE = new QuestionedWindows(new RangeSet());

  QuestionedWindows with(long first, long last) {
    RangeSet all = windows.copy();
    all.add(first, last);
    return new QuestionedWindows(all);
  }

  /** The same records, with a mark after each Clear that needs one. */
  List<Verdict> mark(List<Verdict> records, Mission mission) {
    if (windows.isEmpty()) {
      return records;
    }
    List<Verdict> marked = new ArrayList<>(records.size());
    for (Verdict record : records) {
      marked.add(record);
      if (record.isAllClear()) {
        RangeSet own =
            windows.within(mission.windowOf(record.fromMs()), mission.windowOf(record.toMs() - 1));
        for (int i = 0; i < own.rangeCount(); i++) {
          Verdict.Subject part =
              new Verdict.Subject(
                  record.rule(),
                  record.place(),
                  mission.startOf(own.first(i)),
                  mission.endOf(own.last(i)));
          marked.add(Verdict.questionedClear(part, List.of()));
        }
      }
    }
    return marked;
  }

  ByteString stored() {
    return windows.isEmpty() ? ByteString.EMPTY : Protos.bytes(windows::write);
  }

  static QuestionedWindows of(ByteString stored) {
    return stored.isEmpty() ? NONE : new QuestionedWindows(RangeSet.read(Protos.reader(stored)));
  }
}
