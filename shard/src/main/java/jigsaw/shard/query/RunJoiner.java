package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.List;
import jigsaw.api.feed.Runs;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.answer.ScanPage;
import org.jspecify.annotations.Nullable;

/** Joins a settled run that a page's end has cut, unless its events would fill a page. */
final class RunJoiner {
  private @Nullable Verdict held;

  /** The verdicts to give for this page. {@code next} is where the shard's next page begins. */
  List<Verdict> take(Mission mission, List<Verdict> page, ScanPage.@Nullable Resume next) {
    List<Verdict> runs = new ArrayList<>(page);
    if (held != null && !runs.isEmpty() && continues(mission, held, runs.getFirst())) {
      runs.set(0, held.continuedBy(runs.getFirst()));
    } else if (held != null) {
      runs.addFirst(held);
    }
    boolean cut =
        next != null
            && !runs.isEmpty()
            && runs.getLast().toMs() == next.fromMs()
            && runs.getLast().settled()
            && PlacePage.itemsOf(runs.getLast()) < PlacePage.ITEMS;
    held = cut ? runs.removeLast() : null;
    return runs;
  }

  private static boolean continues(Mission mission, Verdict run, Verdict next) {
    return run.rule() == next.rule()
        && run.place() == next.place()
        && Runs.continues(mission, run, next);
  }
}
