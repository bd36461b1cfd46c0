package jigsaw.control.admin;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.control.region.RegionCalls;
import jigsaw.wire.Histories;

/** How the configuration is read and changed. Any thread of any node may call it. */
public interface Administration {
  /** The latest configuration that this node knows; there is one while control is down, too. */
  Configuration current();

  /**
   * Gives the latest revision as of this call, once {@link #current} holds it. It fails with {@link
   * java.util.concurrent.TimeoutException} if the control group does not say so in time.
   */
  CompletableFuture<Long> confirm(long patienceMs);

  /** Gives the way to other regions, now or once the cluster has some. */
  default void whenRegional(Consumer<RegionCalls> task) {}

  /** What tells others how far the configuration has come, and hears what they know. */
  default Histories histories() {
    return Histories.NONE;
  }

  /**
   * Commits the change in the control group, together with its audit entry.
   *
   * @return the entry, once {@link #current} holds it. It fails with {@code
   *     RefusedChangeException}, or with {@link java.util.concurrent.TimeoutException}, after which
   *     it may still commit
   */
  CompletableFuture<AuditEntry> commit(Order order, Change change);

  /** Fails unless each other region answers that must prepare for this step. */
  default CompletableFuture<Void> reachRegionsConcerned(Configuration current, Configuration next) {
    return CompletableFuture.allOf();
  }

  /** A pure function, which runs again whenever another change gets in first. */
  interface Change {
    /**
     * Works out the next configuration.
     *
     * @throws RefusedChangeException if the order makes no sense in this one
     */
    Outcome applyTo(Configuration current, long nowMs);
  }
}
