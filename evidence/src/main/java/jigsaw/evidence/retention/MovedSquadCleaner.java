package jigsaw.evidence.retention;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the evidence of squads that have moved away. It first has the control group confirm the
 * placement, because a node with an old copy of that may be a member again without knowing it. In a
 * cluster that has been restored, it also waits until the logs are {@linkplain ReturnedLogs
 * returned}.
 */
public final class MovedSquadCleaner {
  private static final long ASK_EVERY_MS = 1000;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final ReturnedLogs returns;
  private final Runnable erased;
  private Placement placement;
  private Set<Integer> released = Set.of();

  /**
   * Only these can be of a backup. The members of the others have just caught up with this node.
   */
  private @Nullable Set<Integer> releasedBeforeStart;

  private Set<Integer> erasing = Set.of();
  private long askAtMs = Long.MIN_VALUE;

  public MovedSquadCleaner(
      StripeContext stripe,
      StoredLogs logs,
      ReturnedLogs returns,
      Placement placement,
      Runnable erased) {
    this.returns = returns;
    this.stripe = stripe;
    this.logs = logs;
    this.placement = placement;
    this.erased = erased;
  }

  public void follow(Placement next) {
    placement = next;
    released =
        next.memberships().keySet().stream()
            .filter(squad -> next.stripeOf(squad) == stripe.index())
            .filter(squad -> next.membership(squad).releases(stripe.peers().self()))
            .filter(
                squad -> agentsOf(squad).stream().anyMatch(logs.store().expiry()::hasAnythingOf))
            .collect(Collectors.toSet());
    returns.keepOnly(released);
    if (releasedBeforeStart == null) {
      releasedBeforeStart = new HashSet<>(released);
    }
    releasedBeforeStart.retainAll(released);
  }

  /** Whether it is sending evidence that a squad's members may lack. */
  public boolean isReturning() {
    return !returns.haveAll(owed());
  }

  /**
   * A squad that has become another region's has no members here, and no backup from before that is
   * restored.
   */
  private Set<Integer> owed() {
    return released.isEmpty() || !stripe.authority().hasBeenRestored()
        ? Set.of()
        : released.stream()
            .filter(squad -> !placement.membership(squad).members().isEmpty())
            .collect(Collectors.toSet());
  }

  /** A squad that comes back gets no replica here until this is over. */
  public boolean isErasing(int squad) {
    return erasing.contains(squad);
  }

  public void tick() {
    Set<Integer> owed = owed();
    if (!owed.isEmpty()) {
      returns.tick(owed, placement);
    }
    if (releasedBeforeStart != null) {
      returns.announce(
          owed.stream().filter(releasedBeforeStart::contains).collect(Collectors.toSet()),
          placement);
    }
    if (isDue() && stripe.nowMs() >= askAtMs) {
      askAtMs = stripe.nowMs() + ASK_EVERY_MS;
      stripe.authority().askVersion(latest -> stripe.loop().execute(() -> onLatest(latest)));
    }
  }

  private boolean isDue() {
    return !released.isEmpty() && erasing.isEmpty() && returns.haveAll(owed());
  }

  private void onLatest(long placementVersion) {
    if (isDue() && placementVersion <= placement.version()) {
      erasing = released;
      logs.store()
          .expiry()
          .erase(
              erasing.stream().flatMap(s -> agentsOf(s).stream()).collect(Collectors.toSet()),
              this::finish);
    }
  }

  private void finish() {
    stripe.count(Counters.Name.SQUADS_ERASED, erasing.size());
    erasing = Set.of();
    erased.run();
  }

  private List<Integer> agentsOf(int squad) {
    return stripe.rulebook().roster().members(squad);
  }
}
