package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Roster;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.store.DiskStore;
import jigsaw.store.EvidenceStore;
import jigsaw.store.StoreSettings;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of the squad tier: it takes agents' evidence, makes it durable with its peers,
 * folds it and reports to the mission tier. It starts to recover as it is made, and runs until its
 * host stops. Any thread may call it, except where a method says otherwise.
 */
public final class SquadTier {
  private static final Link.Handler DEAF =
      new Link.Handler() {
        @Override
        public void onFrame(byte[] frame) {}

        @Override
        public void onClose() {}
      };

  /** A stripe's loop, and the stripe once it has recovered. */
  private static final class Slot {
    final Loop loop;
    volatile @Nullable Stripe stripe;

    Slot(Loop loop) {
      this.loop = loop;
    }
  }

  private final Roster roster;
  private final StoreSettings storeSettings;
  private final List<Slot> slots = new ArrayList<>();
  private volatile Placement placement;

  public SquadTier(Host host, Peers peers, Rulebook rulebook, Placement placement) {
    this(host, peers, rulebook, placement, StoreSettings.DEFAULT);
  }

  public SquadTier(
      Host host, Peers peers, Rulebook rulebook, Placement placement, StoreSettings storeSettings) {
    this.storeSettings = storeSettings;
    this.roster = rulebook.roster();
    this.placement = placement;
    for (int index = 0; index < placement.stripes(); index++) {
      Loop loop = host.newLoop("stripe-" + index);
      Slot slot = new Slot(loop);
      slots.add(slot);
      recover(
          host,
          new StripeContext(
              index,
              loop,
              peers,
              rulebook,
              host.newRandom(),
              new Scheduler(loop),
              new Counters(),
              new Steadiness(loop)),
          slot);
    }
  }

  private void recover(Host host, StripeContext context, Slot slot) {
    Loop worker = host.newWorker("checkpoints-" + context.index());
    Disk disk = host.disk("folds-" + context.index());
    Signatures signatures = new Signatures(context, host);
    worker.execute(
        () -> {
          EvidenceStore store =
              DiskStore.open(host, slot.loop, "stripe-" + context.index(), storeSettings);
          Checkpoint checkpoint = Checkpointer.load(disk, context.rulebook());
          slot.loop.execute(
              () -> {
                Placement latest = placement;
                Stripe stripe = new Stripe(context, store, signatures, disk, worker, latest);
                stripe.start(latest, checkpoint);
                slot.stripe = stripe;
              });
        });
  }

  /** Whether every stripe has read its disk and takes part in replication. */
  public boolean ready() {
    return slots.stream().allMatch(slot -> slot.stripe != null);
  }

  /**
   * The loop that must own the link that began with this frame.
   *
   * @throws MalformedException if the frame is not a Hello; close the link
   */
  public Loop loopFor(byte[] firstFrame) {
    return slotOf(roster.agentNamed(hello(firstFrame).agent())).loop;
  }

  /**
   * Takes over a link. Call it on the loop that {@link #loopFor} gave for the same frame.
   *
   * @return what hears the link's later frames
   */
  public Link.Handler accept(Link link, byte[] firstFrame) {
    FromAgent.Hello hello = hello(firstFrame);
    Stripe stripe = slotOf(roster.agentNamed(hello.agent())).stripe;
    if (stripe != null) {
      return stripe.accept(link, hello);
    }
    link.send(new ToAgent.Refused(ToAgent.Refused.Cause.BUSY, "this node is starting").encode());
    link.close();
    return DEAF;
  }

  /**
   * Reads a page of an agent's durable events. No event from {@code fromSeq} up to the page's last
   * that was acknowledged before this call is left out, and an empty page means that none follows.
   */
  public CompletableFuture<EvidencePage> evidence(int agent, long fromSeq) {
    CompletableFuture<EvidencePage> page = new CompletableFuture<>();
    Slot slot = slotOf(agent);
    Stripe stripe = slot.stripe;
    if (stripe == null) {
      page.complete(new EvidencePage.Unavailable("it is still reading its disk"));
    } else {
      slot.loop.execute(() -> stripe.readEvidence(agent, Math.max(1, fromSeq), page::complete));
    }
    return page;
  }

  /** The agent's next durable markers on this node, if it has any. */
  public CompletableFuture<List<Marker>> markers(int agent, long fromWindow) {
    Slot slot = slotOf(agent);
    Stripe stripe = slot.stripe;
    return stripe == null
        ? CompletableFuture.completedFuture(List.of())
        : CompletableFuture.supplyAsync(() -> stripe.readMarkers(agent, fromWindow), slot.loop);
  }

  /** A snapshot. It leaves out the squads of a stripe that is still recovering. */
  public CompletableFuture<TierStatus> status() {
    CompletableFuture<TierStatus> total =
        CompletableFuture.completedFuture(new TierStatus(List.of(), List.of(), false, Map.of()));
    for (Slot slot : slots) {
      Stripe stripe = slot.stripe;
      if (stripe != null) {
        total =
            total.thenCombine(
                CompletableFuture.supplyAsync(stripe::status, slot.loop), TierStatus::plus);
      }
    }
    return total;
  }

  /**
   * Follows a later placement with the same stripes and shards. A squad that this node gains is
   * filled by repair; the evidence of one that it loses stays on its disk.
   */
  public synchronized void apply(Placement next) {
    if (next.stripes() != placement.stripes()
        || !next.shardOfPlace().equals(placement.shardOfPlace())
        || next.shardCount() != placement.shardCount()) {
      throw new IllegalArgumentException("a running node cannot change its stripes or shards");
    }
    if (next.version() <= placement.version()) {
      return;
    }
    placement = next;
    for (Slot slot : slots) {
      slot.loop.execute(
          () -> {
            Stripe stripe = slot.stripe;
            if (stripe != null) {
              stripe.apply(placement);
            }
          });
    }
  }

  /** Any stripe can refuse an agent that is not on the roster. */
  private Slot slotOf(int agent) {
    return slots.get(agent < 0 ? 0 : placement.stripeOf(roster.squadOf(agent)));
  }

  private static FromAgent.Hello hello(byte[] firstFrame) {
    if (FromAgent.decode(0, firstFrame) instanceof FromAgent.Hello hello) {
      return hello;
    }
    throw new MalformedException("an agent's first frame is not a Hello");
  }
}
