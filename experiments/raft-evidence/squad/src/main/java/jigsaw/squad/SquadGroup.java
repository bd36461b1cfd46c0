package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupSettings;
import jigsaw.consensus.StateMachine;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Host;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group of squads. Its ledger is the evidence store, so a snapshot carries nothing: a
 * member that is given one fetches from its peers all that they hold, and only then applies more.
 * Methods of {@link StateMachine} run on the group's loop and hand their work to the stripe's.
 */
final class SquadGroup implements StateMachine {
  private static final int FORMAT = 1;
  private static final int ENTRY_BYTES = 256 << 10;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Reconciler reconciler;
  private final Group group;
  private final String topic;
  private final Proposer proposer;
  private final List<Integer> squads = new ArrayList<>();
  private @Nullable Runnable restored;

  /** On the group's loop: the bundles that arrived while it synced share the next entry. */
  private final ByteWriter nextEntry = new ByteWriter();

  private final Coalesced proposeSoon;
  private int knownLeader = Group.NO_LEADER;
  private boolean knownLeading;

  SquadGroup(
      Host host,
      StripeContext stripe,
      List<Integer> nodes,
      StoredLogs logs,
      Replicas replicas,
      Reconciler reconciler) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.reconciler = reconciler;
    String name =
        nodes.stream()
            .map(String::valueOf)
            .collect(Collectors.joining("-", "evidence-" + stripe.index() + "-", ""));
    group = Group.open(host, stripe.peers(), name, nodes, GroupSettings.DEFAULT);
    topic = "proposals-" + name;
    proposer = new Proposer(stripe, group, topic);
    proposeSoon = new Coalesced(group.loop(), this::proposeEntry);
  }

  void add(int squad) {
    squads.add(squad);
  }

  void start() {
    stripe.peers().listen(topic, group.loop(), (_, _, bundle) -> gather(bundle));
    group.start(this);
  }

  boolean serving() {
    return group.serving();
  }

  Proposer proposer() {
    return proposer;
  }

  void tick() {
    proposer.tick();
    if (!group.serving() || group.leader() == Group.NO_LEADER) {
      stripe.steadiness().upset();
    }
    if (restored != null && squadReplicas().allMatch(squad -> squad.reconciled)) {
      Runnable complete = restored;
      restored = null;
      logs.store().sync(() -> group.loop().execute(complete));
    }
  }

  @Override
  public void apply(long index, byte[] entry) {
    stripe.loop().execute(() -> applyEntry(new ByteReader(entry)));
  }

  @Override
  public byte[] snapshot() {
    return new byte[] {FORMAT};
  }

  @Override
  public void sync(Runnable synced) {
    stripe.loop().execute(() -> logs.store().sync(synced));
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    new ByteReader(snapshot).version(FORMAT, "a snapshot of a group of squads");
    stripe
        .loop()
        .execute(
            () -> {
              restored = complete;
              squadReplicas().forEach(reconciler::reconcile);
            });
  }

  @Override
  public void onRoleChange() {
    if (group.leader() != knownLeader || group.leading() != knownLeading) {
      knownLeader = group.leader();
      knownLeading = group.leading();
      stripe.loop().execute(proposer::onNewLeader);
    }
    if (knownLeading) {
      proposeSoon.request();
    }
  }

  private Stream<SquadReplica> squadReplicas() {
    return squads.stream().map(replicas::squad);
  }

  private void gather(byte[] bundle) {
    if (nextEntry.size() >= ENTRY_BYTES) {
      proposeEntry();
    }
    if (group.leader() == stripe.peers().self() && nextEntry.size() < 4 * ENTRY_BYTES) {
      nextEntry.blob(bundle);
      proposeSoon.request();
    }
  }

  /** A member that has just won keeps the entry until it leads. Proposers repeat what is lost. */
  private void proposeEntry() {
    if (group.leading() && nextEntry.size() > 0) {
      group.propose(nextEntry.toBytes(), _ -> {});
      nextEntry.clear();
    }
  }

  private void applyEntry(ByteReader entry) {
    while (entry.remaining() > 0) {
      Bundle bundle = Bundle.decode(entry.blob(), proposer);
      bundle.items().forEach(item -> applyItem(item, bundle.priority()));
    }
  }

  /** Storing keeps the log's order, so the first account wins everywhere. Folding need not. */
  private void applyItem(Bundle.Item item, Priority priority) {
    Parcel parcel = item.parcel();
    AgentReplica agent = Objects.requireNonNull(replicas.agent(parcel.agent()));
    RangeSet differing = replicas.admit(agent, parcel);
    if (differing == null) {
      item.outcome().finished(false);
      return;
    }
    if (!differing.isEmpty()) {
      item.outcome().contradicted(parcel.log(), differing);
    }
    stripe.scheduler().run(priority, () -> settle(agent, item, differing));
  }

  private int settle(AgentReplica agent, Bundle.Item item, RangeSet differing) {
    boolean settled = true;
    for (Parcel run : item.parcel().without(differing)) {
      if (replicas.settle(agent, run, item.urgent()) == null) {
        settled = false;
      } else {
        item.outcome().durable(run);
      }
    }
    item.outcome().finished(settled);
    return item.parcel().count();
  }
}
