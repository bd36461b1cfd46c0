package jigsaw.evidence;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.checkpoint.Checkpoint;
import jigsaw.evidence.checkpoint.Checkpointer;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.PlacementAuthority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.intake.Signatures;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.HungLoopWatch;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.repair.LostCopies;
import jigsaw.evidence.retention.ExpiryTerms;
import jigsaw.evidence.store.DiskStore;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Histories;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Mirroring;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.KeyRing;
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
    final Counters counters = new Counters();
    final CompletableFuture<EvidenceStore> store = new CompletableFuture<>();
    volatile @Nullable Stripe stripe;

    /** Set once the disk is read, until the stripe has started. */
    @Nullable Runnable start;

    Slot(Loop loop) {
      this.loop = loop;
    }

    /** Puts the question on the loop, or gives {@code unstarted} while there is no stripe. */
    <T> CompletableFuture<T> ask(T unstarted, BiConsumer<Stripe, Consumer<T>> question) {
      CompletableFuture<T> answer = new CompletableFuture<>();
      Stripe started = stripe;
      if (started == null) {
        answer.complete(unstarted);
      } else {
        loop.execute(() -> question.accept(started, answer::complete));
      }
      return answer;
    }

    void runUnlessHung(Runnable task) {
      loop.execute(
          () -> {
            if (Objects.requireNonNull(stripe).logs.old.hungMs() == 0) {
              task.run();
            }
          });
    }

    <T> CompletableFuture<T> get(T unstarted, Function<Stripe, T> question) {
      return ask(unstarted, (started, answer) -> answer.accept(question.apply(started)));
    }
  }

  private final StoreSettings storeSettings;
  private final Loop statusWorker;
  private final List<Slot> slots = new ArrayList<>();

  /**
   * Hellos that went to the first stripe, as their names were unknown then. They may not be now.
   */
  @SuppressWarnings("UndefinedEquals") // It is the very array that is looked for.
  private final Set<byte[]> strangers =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private volatile boolean confirmed;
  private volatile boolean lostData;
  private volatile Plan plan;
  private volatile Histories histories = Histories.NONE;
  private volatile Mirroring mirroring = Mirroring.NONE;
  private volatile KeyRing keys = KeyRing.NONE;

  /** A mission version, and a placement that has all its squads and places. */
  private record Plan(Rulebook rulebook, Placement placement) {}

  public SquadTier(
      Host host,
      Peers peers,
      PlacementAuthority authority,
      Rulebook rulebook,
      Placement placement,
      StoreSettings storeSettings) {
    this.storeSettings = storeSettings;
    this.statusWorker = host.newWorker("status");
    this.plan = new Plan(rulebook, placement);
    for (int index = 0; index < placement.stripes(); index++) {
      Loop loop = host.newLoop("stripe-" + index);
      Slot slot = new Slot(loop);
      slots.add(slot);
      recover(
          host,
          new StripeContext(
              index,
              loop,
              host.clock(),
              peers,
              authority,
              new AtomicReference<>(rulebook),
              host.newRandom(),
              new Scheduler(loop),
              slot.counters),
          slot);
    }
  }

  private void recover(Host host, StripeContext context, Slot slot) {
    Loop worker = host.newBackgroundWorker("checkpoints-" + context.index());
    Disk disk = host.disk("folds-" + context.index());
    Signatures signatures = new Signatures(context, host, () -> keys);
    Loop recovery = host.newWorker("recovery-" + context.index());
    recovery.execute(
        () -> {
          EvidenceStore store =
              DiskStore.open(host, slot.loop, "stripe-" + context.index(), storeSettings);
          Checkpoint checkpoint = Checkpointer.load(disk, context);
          LostCopies losses = new LostCopies(disk, slot.loop, worker);
          slot.loop.execute(
              () -> {
                slot.start =
                    () -> {
                      Plan now = plan;
                      context.followed().set(now.rulebook);
                      Placement latest = now.placement;
                      Stripe stripe =
                          new Stripe(
                              context, store, signatures, disk, worker, recovery, losses, latest);
                      stripe.sessions.stampBy(histories);
                      stripe.sessions.mirrorBy(mirroring);
                      stripe.start(latest, checkpoint, lostData);
                      slot.stripe = stripe;
                    };
                startIfDue(slot);
                slot.store.complete(store);
              });
        });
  }

  /**
   * Says that the mission, placement and keys that it was given are no older than this node's
   * start. Until then it takes no link, and is no replica of anything.
   */
  public void confirm() {
    confirmed = true;
    slots.forEach(slot -> slot.loop.execute(() -> startIfDue(slot)));
  }

  /** Call it before {@link #confirm}. */
  public void stampBy(Histories nodes) {
    histories = nodes;
  }

  /** Call it before {@link #confirm}. */
  public void mirrorBy(Mirroring regions) {
    mirroring = regions;
  }

  /**
   * Says that the node's disk has been emptied or is an older one. Call it before {@link #confirm}.
   */
  public void noteLostData() {
    lostData = true;
  }

  /** Whether evidence queues in some stripe. Any thread may call this. */
  public boolean isBehind() {
    for (Slot slot : slots) {
      Stripe started = slot.stripe;
      if (started != null && started.behind) {
        return true;
      }
    }
    return false;
  }

  /** Whether each replica has reconciled with its peers since the node lost data. */
  public CompletableFuture<Boolean> isRefilled() {
    return fromAll(slot -> slot.get(false, Stripe::isRefilled), Boolean::logicalAnd);
  }

  /**
   * The latest time before which acknowledged events with those numbers may have been lost with two
   * of their replicas, or 0. It is empty if this node cannot tell now.
   */
  public CompletableFuture<OptionalLong> lostMs(int agent, long fromSeq, long toSeq) {
    Slot slot = slotOf(agent);
    CompletableFuture<OptionalLong> lostMs =
        slot.ask(
            OptionalLong.empty(),
            (stripe, answer) -> stripe.reconciler.awaitLostMs(agent, fromSeq, toSeq, answer));
    return new HungLoopWatch(statusWorker, slot::runUnlessHung).guard(lostMs, OptionalLong.empty());
  }

  private void startIfDue(Slot slot) {
    Runnable start = slot.start;
    if (confirmed && start != null) {
      slot.start = null;
      start.run();
    }
  }

  /** Whether every stripe has read its disk and takes part in replication and links. */
  public boolean ready() {
    return slots.stream().allMatch(slot -> slot.stripe != null);
  }

  /** The loop that must own the link that began with this frame. */
  public Loop loopFor(byte[] firstFrame) {
    int agent;
    try {
      agent = plan.rulebook.roster().agentNamed(hello(firstFrame).agent());
    } catch (MalformedException e) {
      return slotOf(-1).loop;
    }
    if (agent < 0) {
      strangers.add(firstFrame);
    }
    return slotOf(agent).loop;
  }

  /**
   * Takes over a link. Call it on the loop that {@link #loopFor} gave for the same frame.
   *
   * @return what hears the link's later frames
   */
  public Link.Handler accept(Link link, byte[] firstFrame) {
    FromAgent.Hello hello;
    try {
      if (FromAgent.decode(0, firstFrame) instanceof FromAgent.Seek seek) {
        return answer(link, seek);
      }
      hello = hello(firstFrame);
    } catch (MalformedException e) {
      return refuse(link, ToAgent.Refused.Cause.PROTOCOL, String.valueOf(e.getMessage()));
    }
    int agent =
        strangers.remove(firstFrame) ? -1 : plan.rulebook.roster().agentNamed(hello.agent());
    Stripe stripe = slotOf(agent).stripe;
    return stripe == null
        ? refuse(link, ToAgent.Refused.Cause.BUSY, "this node is starting")
        : stripe.sessions.accept(link, hello);
  }

  private Link.Handler answer(Link link, FromAgent.Seek seek) {
    if (seek.mission().equals(plan.rulebook.mission().name())) {
      mirroring.nodesOf(seek.region()).ifPresent(nodes -> link.send(nodes.encode()));
    }
    link.close();
    return DEAF;
  }

  private static Link.Handler refuse(Link link, ToAgent.Refused.Cause cause, String detail) {
    link.send(new ToAgent.Refused(cause, detail).encode());
    link.close();
    return DEAF;
  }

  /**
   * Reads a page of an agent's durable events. No event from {@code fromSeq} up to the page's last
   * that was acknowledged before this call is left out, and an empty page means that none follows.
   */
  public CompletableFuture<EvidencePage> evidence(int agent, long fromSeq) {
    Slot slot = slotOf(agent);
    CompletableFuture<EvidencePage> page =
        slot.ask(
            new EvidencePage.Unavailable("it is still starting"),
            (stripe, answer) -> stripe.evidence.read(agent, Math.max(1, fromSeq), answer));
    return new HungLoopWatch(statusWorker, slot::runUnlessHung)
        .guard(page, new EvidencePage.Unavailable("its disk does not answer"));
  }

  /** Some or all of the agent's durable numbers that are stamped outside {@code [fromMs, toMs)}. */
  public CompletableFuture<RangeSet> eventsOutside(int agent, long fromMs, long toMs) {
    Slot slot = slotOf(agent);
    CompletableFuture<RangeSet> outside =
        slot.get(new RangeSet(), stripe -> stripe.evidence.outside(agent, fromMs, toMs));
    return new HungLoopWatch(statusWorker, slot.loop).guard(outside, new RangeSet());
  }

  /** The numbers of the agent's events that are durable on this node. */
  public CompletableFuture<RangeSet> durableEvents(int agent) {
    return slotOf(agent).get(new RangeSet(), stripe -> stripe.evidence.durable(agent));
  }

  /** The agent's next durable markers on this node, if it has any. */
  public CompletableFuture<List<Marker>> markers(int agent, long fromWindow) {
    return markers(agent, fromWindow, Long.MAX_VALUE);
  }

  /** The same, and none but the first is for a window after {@code throughWindow}. */
  public CompletableFuture<List<Marker>> markers(int agent, long fromWindow, long throughWindow) {
    return slotOf(agent)
        .ask(
            List.of(),
            (stripe, answer) -> stripe.evidence.markers(agent, fromWindow, throughWindow, answer));
  }

  /**
   * Stores what was durable in an earlier epoch of the region, and has it replicated like any
   * other.
   *
   * @return once that is synced here, what was durable before; empty if this node cannot take it
   */
  public CompletableFuture<Optional<EntryRanges>> takeIn(int agent, List<EncodedBatch> batches) {
    return slotOf(agent)
        .ask(
            Optional.empty(),
            (stripe, answer) ->
                stripe.reconfirmer.takeIn(agent, batches, stripe.replication.copy, answer));
  }

  /** Takes an earlier epoch's base, if this replica lacks what had expired there. */
  public CompletableFuture<Boolean> takeIn(LogBase base) {
    return slotOf(base.agent())
        .ask(false, (stripe, answer) -> stripe.logs.adoptIfLacked(base, () -> answer.accept(true)));
  }

  /** Nothing dated later has expired on this node, and 0 says that nothing has. */
  public long expiredThroughMs() {
    return slots.stream()
        .flatMap(slot -> Stream.ofNullable(slot.stripe))
        .mapToLong(Stripe::expiredThroughMs)
        .max()
        .orElse(0);
  }

  /** Where the agent's log begins on this node, if some of it has expired. */
  public CompletableFuture<Optional<LogBase>> base(int agent) {
    return slotOf(agent).get(Optional.empty(), stripe -> stripe.base(agent));
  }

  /**
   * Lets evidence expire, and frees its space. Call it again only after it has completed.
   *
   * @return by agent, the last number of its base
   */
  public CompletableFuture<Map<Integer, Long>> expire(ExpiryTerms terms) {
    return fromAll(
        slot -> slot.ask(new TreeMap<>(), (stripe, done) -> stripe.expire(terms, done)),
        (some, more) -> {
          some.putAll(more);
          return some;
        });
  }

  /** How many events have become durable here since the start. It is far cheaper than a status. */
  public CompletableFuture<Long> eventsStored() {
    return fromAll(
        slot -> slot.get(0L, _ -> slot.counters.get(Counters.Name.EVENTS_DURABLE)), Long::sum);
  }

  /** A snapshot. It leaves out the squads of a stripe that is still recovering. */
  public CompletableFuture<TierStatus> status() {
    TierStatus none = new TierStatus(List.of(), List.of(), false, Map.of());
    CompletableFuture<TierStatus> total = CompletableFuture.completedFuture(none);
    for (Slot slot : slots) {
      CompletableFuture<TierStatus> part =
          slot.ask(none, (stripe, taken) -> stripe.statusCollector.take(taken));
      total = total.thenCombineAsync(part, TierStatus::plus, statusWorker);
    }
    return total;
  }

  /** Finds out which replicas hold all that was acknowledged before this call. */
  public CompletableFuture<CopyCheck> checkCopies() {
    CopyCheck unstarted = CopyCheck.lacking("its squad tier has not started");
    return fromAll(
        slot -> slot.ask(unstarted, (stripe, answer) -> stripe.copyChecker.check(answer)),
        CopyCheck::plus);
  }

  /**
   * What must end before the node counts as a copy, beyond {@link #checkCopies}.
   *
   * @param whole whether all stored evidence must have been read since the start
   */
  public CompletableFuture<CopyCheck> checkOldEvidence(boolean whole) {
    return fromAll(
        slot -> slot.get(CopyCheck.NOTHING_HELD, stripe -> stripe.checkOldEvidence(whole)),
        CopyCheck::plus);
  }

  /**
   * Writes the journals' evidence anew, from memory, since nothing reads a journal before a start.
   */
  public CompletableFuture<Boolean> rewriteJournals() {
    return fromAll(
        slot ->
            slot.ask(
                false,
                (stripe, answer) ->
                    stripe.logs.store().whenAllInSegments(() -> answer.accept(true))),
        Boolean::logicalAnd);
  }

  /** Reads all stored evidence again, and says whether none was found lost meanwhile. */
  public CompletableFuture<Boolean> readThrough() {
    return fromAll(
        slot -> slot.ask(false, (stripe, answer) -> stripe.logs.store().readThrough(answer)),
        Boolean::logicalAnd);
  }

  /** How far this node's replicas of moving squads have come. */
  public CompletableFuture<List<MoveProgress>> moveProgress() {
    return fromAll(
        slot -> slot.get(List.of(), Stripe::moveProgress),
        (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
  }

  private <T> CompletableFuture<T> fromAll(
      Function<Slot, CompletableFuture<T>> question, BinaryOperator<T> sum) {
    return slots.stream().map(question).reduce((a, b) -> a.thenCombine(b, sum)).orElseThrow();
  }

  /**
   * Completes once each stripe has read its disk and synced what it has stored so far, with the
   * room for more evidence in bytes. That is negative on a full disk.
   */
  public CompletableFuture<Long> probeDisk() {
    return fromAll(this::probeDisk, Math::min);
  }

  private CompletableFuture<Long> probeDisk(Slot slot) {
    CompletableFuture<Long> room = new CompletableFuture<>();
    var _ =
        slot.store.thenAcceptAsync(
            store -> store.sync(() -> room.complete(store.freeBytes() - TierStatus.RESERVE_BYTES)),
            slot.loop);
    return room;
  }

  /**
   * Follows a later placement with the same stripes and shards. The caller has synced it, so that
   * no restart takes a squad back to an earlier epoch.
   */
  public void apply(Placement next) {
    apply(plan.rulebook, next);
  }

  /** Links that were opened with a key that has now ended are closed. */
  public void apply(KeyRing next) {
    if (!next.equals(keys)) {
      keys = next;
      for (Slot slot : slots) {
        Stripe stripe = slot.stripe;
        if (stripe != null) {
          slot.loop.execute(stripe.sessions::sweep);
        }
      }
    }
  }

  /** The same, with the mission version that the placement is for. */
  public synchronized void apply(Rulebook rulebook, Placement next) {
    if (next.version() <= plan.placement.version()) {
      return;
    }
    if (next.stripes() != plan.placement.stripes() || !next.keepsPlacesOf(plan.placement)) {
      throw new IllegalArgumentException("a running node cannot change its stripes or shards");
    }
    plan = new Plan(rulebook, next);
    for (Slot slot : slots) {
      slot.loop.execute(
          () -> {
            Stripe stripe = slot.stripe;
            if (stripe != null) {
              Plan latest = plan;
              stripe.apply(latest.rulebook, latest.placement);
            }
          });
    }
  }

  /** Any stripe can refuse an agent that is not on the roster. */
  private Slot slotOf(int agent) {
    Plan now = plan;
    boolean known = agent >= 0 && agent < now.rulebook.mission().agents().size();
    return slots.get(known ? now.placement.stripeOf(now.rulebook.roster().squadOf(agent)) : 0);
  }

  private static FromAgent.Hello hello(byte[] firstFrame) {
    if (FromAgent.decode(0, firstFrame) instanceof FromAgent.Hello hello) {
      return hello;
    }
    throw new MalformedException("an agent's first frame is not a Hello");
  }
}
