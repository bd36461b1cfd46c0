package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.WorkArea;
import org.jspecify.annotations.Nullable;

/**
 * Four agents each collect one kind at a site. That is the attack {@code all-kinds}. In the near
 * miss {@code one-kind-short}, the fourth repeats a kind.
 *
 * <p>Runs of over 6 h also have {@code just-inside}, whose first piece is 6 h old or up to 1 s
 * younger, and the near miss {@code just-outside}, where it is 1 ms to 1 s older.
 */
final class CollectionTasks {
  /** The busiest sites of an area, which are left to routine work. */
  static final int ROUTINE_SITES = 14;

  private static final long MAX_SPAN_MS = 90_000;

  private CollectionTasks() {}

  static @Nullable TaskDraft draft(WorkArea area, TaskDraft.Order order, SplittableRandom random) {
    Site site = area.sites.get(random.nextInt(ROUTINE_SITES, area.sites.size()));
    if (site.taken) {
      return null;
    }
    long atMs = order.atMs();
    long roomMs = atMs - order.earliestMs();
    long firstMs = atMs - (long) (roomMs * random.nextDouble(0.1, 1));
    boolean allKinds = order.attack();
    String variant = allKinds ? "all-kinds" : "one-kind-short";
    if (roomMs > Site.WITHIN_MS + 1000) {
      long offMs = random.nextBoolean() ? 0 : random.nextLong(999);
      firstMs = atMs - Site.WITHIN_MS + (order.attack() ? offMs : -1 - offMs);
      variant = order.attack() ? "just-inside" : "just-outside";
      allKinds = true;
    }
    int count = Site.KINDS.size();
    int firstKind = random.nextInt(count);
    List<TaskDraft.Role> roles = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      boolean last = i == count - 1;
      int kind = (last && !allKinds ? firstKind : firstKind + i) % count;
      long timeMs = i == 0 ? firstMs : atMs;
      if (i > 0 && !last) {
        timeMs -= (long) (Math.min(MAX_SPAN_MS, atMs - firstMs) * random.nextDouble(0.01, 1));
      }
      Assignment assignment =
          Assignment.at(
              site.stop.near(80, random), List.of(new Assignment.Collect(timeMs, kind, site)));
      roles.add(member -> member.kinds.contains(kind) ? assignment : null);
    }
    return new TaskDraft(site.index, variant, roles, () -> site.taken = true);
  }
}
