package jigsaw.decide;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.extension.DecisionListener;

/**
 * Which of a decision's records are shown. A place of whose evidence the decider has only a part is
 * decided like any other, and shows only its Violations.
 */
record ShownRecords(ConclusionPolicy policy, DecisionListener listener) {
  List<Verdict> among(List<Verdict> records, long nowMs) {
    List<Verdict> shown = new ArrayList<>(records.size());
    for (Verdict record : records) {
      if (!isKnownInPart(record)) {
        shown.add(record);
        continue;
      }
      if (record.settled()) {
        listener.onSettledInPart(record, nowMs);
      }
      boolean violated = record.answer() == Answer.VIOLATION;
      if ((violated || (record.contradicted() && !record.events().isEmpty()))
          && policy.mayProveAt(record.rule(), record.place())) {
        shown.add(violated ? record : Verdict.lateProof(record.subject(), record.events()));
        listener.onProvedInPart(record);
      }
    }
    return shown;
  }

  boolean isKnownInPart(Verdict record) {
    return record.rule() != Verdict.LIMITS && !policy.mayClearAt(record.rule(), record.place());
  }
}
