package jigsaw.node.http.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.verdict.Verdict;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;

/** Looks up the proofs of a region that a cursor has passed while it was on another side. */
final class MissedProofs {
  private MissedProofs() {}

  /** Empty if they cannot all be read now. */
  static Optional<List<Verdict>> of(Cursor cursor, Viewpoint view) {
    List<Verdict> found = new ArrayList<>();
    for (RegionCursors.Proof passed : cursor.regional().proofs()) {
      if (!passed.passedIn().equals(view.region())) {
        continue;
      }
      VerdictScan scan =
          view.queries()
              .verdicts(
                  new Selection(
                      Selection.EVERY_RULE, passed.place(), passed.fromMs(), passed.toMs()));
      VerdictScan.Page page;
      do {
        page = Reply.awaitSilently(scan.next());
        if (page.unavailable().stream()
            .anyMatch(
                windows -> Selector.isForeign(view.mission(), windows.rule(), windows.place()))) {
          return Optional.empty();
        }
        page.verdicts().stream()
            .filter(record -> Selector.isForeign(view.mission(), record.rule(), record.place()))
            .forEach(found::add);
      } while (!page.last());
    }
    return Optional.of(found);
  }
}
