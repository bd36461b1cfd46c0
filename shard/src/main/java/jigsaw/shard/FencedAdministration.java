package jigsaw.shard;

import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.Plan;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.Plans;
import jigsaw.host.Loop;
import jigsaw.wire.Histories;

/**
 * Commits an order that can change a verdict only after every shard has fenced off the windows that
 * it applies to ({@code FenceNeed}). A fence belongs to one revision of the configuration, and the
 * order can commit only as the very next. So whatever the next revision is, it tells each shard the
 * outcome.
 */
public final class FencedAdministration implements Administration {
  private static final long WATCH_MICROS = 1_000_000;
  private static final int WATCHES_TO_ABANDON = 5;

  private final Control control;
  private final MissionTier tier;
  private final Histories histories;
  private final Loop loop;
  private final OrderQueue fenced;
  private final OrderQueue unfenced;
  private long watchedRevision;
  private int watches;

  public FencedAdministration(Control control, MissionTier tier, Histories histories, Loop loop) {
    this.histories = histories;
    this.control = control;
    this.tier = tier;
    this.loop = loop;
    fenced = new OrderQueue(control, tier, loop, null);
    unfenced = new OrderQueue(control, tier, loop, fenced);
    loop.execute(this::watch);
  }

  @Override
  public Configuration current() {
    return control.current();
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    return control.confirm(patienceMs);
  }

  @Override
  public Histories histories() {
    return histories;
  }

  /** An order that needs no fence, such as a revocation, waits for no shard. */
  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    CompletableFuture<AuditEntry> result = new CompletableFuture<>();
    loop.execute(() -> unfenced.add(order, change, result));
    return result;
  }

  /** Lifts a fence whose author has gone, and takes in plans as their time comes. */
  private void watch() {
    long revision = current().revision();
    watches = tier.isFencedAt(revision) && revision == watchedRevision ? watches + 1 : 0;
    watchedRevision = revision;
    if (watches > 0 && watches % WATCHES_TO_ABANDON == 0) {
      fenced.abandon(revision);
    }
    if (control.member().filter(Group::leading).isPresent()) {
      Plans.due(current(), loop.wallMs()).ifPresent(this::takeIn);
    }
    loop.schedule(WATCH_MICROS, this::watch);
  }

  private void takeIn(Plan plan) {
    Order order = new Order("plan " + plan.id(), "the cluster", "mission-apply", "it was planned");
    var _ = control.commit(order, Plans.takeIn(plan.id()));
  }
}
