package jigsaw.shard;

import java.util.HashSet;
import java.util.Set;
import jigsaw.control.Start;
import jigsaw.host.Loop;

/**
 * The peers that have started since this node's configuration was last confirmed. They may have
 * come from backups, and have lost orders of which this member never heard. That takes two at once,
 * so one that has rejoined members which were running is no cause to wait. One loop owns it.
 */
final class NewRuns {
  private final Start start;
  private final Loop loop;
  private final Runnable onCleared;

  /** Each peer's latest run is in at most one of these two. */
  private final Set<Integer> confirming = new HashSet<>();

  private final Set<Integer> later = new HashSet<>();
  private final int self;
  private boolean othersRanOn;
  private boolean asking;
  private long confirmedRevision;

  NewRuns(int self, Start start, Loop loop, Runnable onCleared) {
    this.self = self;
    this.start = start;
    this.loop = loop;
    this.onCleared = onCleared;
  }

  void add(int node) {
    confirming.remove(node);
    later.add(node);
    confirmIfDue();
  }

  /** The node's latest run has lost nothing of the shard's log. */
  void rejoined(int node) {
    othersRanOn |= node == self;
    confirming.remove(node);
    later.remove(node);
    onCleared.run();
  }

  boolean haveOthersRunOn() {
    return othersRanOn;
  }

  /** Whether this member awaits the control group, while those that it has rejoined need not. */
  boolean isUnfitToLead() {
    return othersRanOn && start.confirmedRevision() == Start.NOT_CONFIRMED;
  }

  /** Whether a member whose log has this revision may begin to decide. */
  boolean mayBegin(long revision) {
    return confirming.isEmpty() && later.isEmpty() && revision >= confirmedRevision;
  }

  /** One peer alone cannot take a log back, so a leader need not wait for the control group. */
  boolean mayGoOn() {
    return confirming.size() + later.size() < 2;
  }

  private void confirmIfDue() {
    if (!asking && !later.isEmpty()) {
      asking = true;
      confirming.addAll(later);
      later.clear();
      var _ = start.confirmAgain().thenAccept(revision -> loop.execute(() -> confirmed(revision)));
    }
  }

  private void confirmed(long revision) {
    asking = false;
    confirmedRevision = revision;
    confirming.clear();
    confirmIfDue();
    onCleared.run();
  }
}
