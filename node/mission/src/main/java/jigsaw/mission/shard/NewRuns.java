package jigsaw.mission.shard;

import java.util.HashSet;
import java.util.Set;
import jigsaw.host.Loop;
import jigsaw.mission.control.Start;

/**
 * The peers that have started since this node's configuration was last confirmed. They may have
 * come from backups, and have lost orders of which this member never heard. One loop owns it.
 */
final class NewRuns {
  private final Start start;
  private final Loop loop;
  private final Runnable onConfirmed;
  private final Set<Integer> confirming = new HashSet<>();
  private final Set<Integer> later = new HashSet<>();
  private long confirmedRevision;

  NewRuns(Start start, Loop loop, Runnable onConfirmed) {
    this.start = start;
    this.loop = loop;
    this.onConfirmed = onConfirmed;
  }

  void add(int node) {
    later.add(node);
    confirmIfDue();
  }

  /** Whether a member whose log has this revision may begin to decide. */
  boolean mayBegin(long revision) {
    return confirming.isEmpty() && revision >= confirmedRevision;
  }

  /** One peer alone cannot take a log back, so a leader need not wait for the control group. */
  boolean mayGoOn() {
    return confirming.size() + later.stream().filter(node -> !confirming.contains(node)).count()
        < 2;
  }

  private void confirmIfDue() {
    if (confirming.isEmpty() && !later.isEmpty()) {
      confirming.addAll(later);
      later.clear();
      var _ = start.confirmAgain().thenAccept(revision -> loop.execute(() -> confirmed(revision)));
    }
  }

  private void confirmed(long revision) {
    confirmedRevision = revision;
    confirming.clear();
    confirmIfDue();
    onConfirmed.run();
  }
}
