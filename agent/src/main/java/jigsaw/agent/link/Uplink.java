package jigsaw.agent.link;

import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import jigsaw.agent.link.FailureDetector.Health;
import jigsaw.agent.spool.Shelf;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.host.Loop;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Carries one agent's synced events and signed markers to its replicas until they are acknowledged.
 * Each unanswered item is in the backlog, or outstanding on an open link. None is sent twice on one
 * link. Only the last seconds' live items are copied to another, and only to a healthier one; a
 * backlog is sent again only when its link has ended.
 */
public final class Uplink {

  private static final long GATE_POLL_MS = 50;

  /** What the replicas said. Called on the loop. */
  public interface Listener {
    void acknowledged(EntryRanges items);

    /** These will never be acknowledged as they are. */
    void rejected(ToAgent.Reject.Cause cause, EntryRanges items);

    /** The cluster once held these numbers and has deleted them, so it acknowledges none. */
    void expired(RangeSet events);

    void refused(int node, ToAgent.Refused refusal);

    void hinted(ToAgent.Hint hint);

    /** These are the rules of {@link ToAgent.Ease} now. They have changed, or their node has. */
    void eased(long rules);

    void sighted(ToAgent.Sighted sighting);

    void heard(ToAgent.News news);

    /** The cluster's time at some moment of a round trip that has just ended. */
    void timed(long clusterMs, long roundTripMs);

    /** The agent now uses these replicas. */
    void moved(ToAgent.Moved moved);

    void nodesChanged(ToAgent.Nodes nodes);

    void partnered(ToAgent.Partner partner);

    /** A whole mission update. It follows on the one before, or if afresh on no change. */
    void updated(byte[] missionUpdate, boolean afresh);

    /** The mission has had no change that the agent has not been told of. */
    void unchanged();

    /** The stamp is to be kept, and shown in each later Hello. */
    void stamped(HistoryStamp stamp);

    /** The cluster may have been restored since the agent learnt its mission. */
    void restored();

    /** A link has opened or ended. No replica loses its disk without that. */
    void relinked();

    /** The newest link follows this version of the protocol. */
    void granted(int version);

    void held(int node, ToAgent.Holdings holdings);

    /** The spool no longer has these events, so they are given up. */
    void gone(RangeSet events);
  }

  private final Loop loop;
  private final SpooledLog log;
  private final @Nullable Shelf shelf;
  private long markerSpreadMs = Timings.LEAST_MARKER_SPREAD_MS;
  private final Listener listener;
  private final ReplicaLinks links;
  private final Backlog backlog;
  private final ExpiredItems expired;
  private final FrameRouter router;
  private final MissionUpdateFetch missionUpdate;
  private final Alarm alarm;
  private final Alarm starter;
  private final EntryRanges unanswered = EntryRanges.none();
  private EntryRanges outside = EntryRanges.none();
  private final LongSupplier presentMs;
  private final long recentMs;
  private ToAgent.Hint hint = ToAgent.Hint.NONE;
  private FromAgent.Follow followed = FromAgent.Follow.NOTHING;
  private final long windowMs;
  private long easedRules;
  private @Nullable ReplicaLink easedBy;
  private boolean running;
  private boolean withholding;
  private long heldUntilMs = Long.MIN_VALUE;

  /** Takes the log's unacknowledged events, which must be synced, as its backlog. */
  public Uplink(
      Loop loop,
      RandomGenerator random,
      Rulebook rulebook,
      SpooledLog log,
      @Nullable Shelf shelf,
      SquadRoute route,
      LongSupplier presentMs,
      Listener listener) {
    this.loop = loop;
    this.log = log;
    this.shelf = shelf;
    this.presentMs = presentMs;
    this.listener = listener;
    links = new ReplicaLinks(route, loop, rulebook.mission(), random, new Answers());
    missionUpdate =
        new MissionUpdateFetch(
            loop, random, rulebook.mission().changeNumber(), links::active, listener);
    backlog = new Backlog(log, this::fetch);
    expired = new ExpiredItems(log);
    recentMs = rulebook.recentMs();
    windowMs = rulebook.mission().windowMs();
    alarm = new Alarm(loop, this::review);
    router = new FrameRouter(links, log, backlog, unanswered, alarm);
    starter =
        new Alarm(
            loop,
            () -> {
              running = true;
              review();
            });
    unanswered.events().addAll(log.unacknowledgedEvents());
    backlog.waiting.addAll(unanswered);
  }

  /**
   * Begins with the replicas that an earlier run heard of. Whatever a node now says overrides it.
   */
  public void recall(ToAgent.Moved moved) {
    links.use(moved);
  }

  /** The same for the cluster's nodes. */
  public void recall(ToAgent.Nodes nodes) {
    links.search.use(nodes);
  }

  /** The same for the region's partner. */
  public void recall(ToAgent.Partner partner) {
    links.search.use(partner);
    log.unmirrored().expectMirror();
  }

  /**
   * Sends no event or marker until {@link #stopWithholding}, and asks for the mission's changes.
   */
  public void withhold() {
    withholding = true;
    missionUpdate.askAnyway();
  }

  public void stopWithholding() {
    if (withholding) {
      withholding = false;
      review();
    }
  }

  /** Sends no event or marker for so long, as newer ones are about to come and must go first. */
  public void holdBack(long forMs) {
    heldUntilMs = Alarm.nowMs(loop) + forMs;
    alarm.ringBy(heldUntilMs);
  }

  /** Starts to call the replicas after the delay. */
  public void connect(long delayMs) {
    starter.ringWithin(delayMs);
  }

  /** Brings the next pong forward. */
  public void askTime() {
    ReplicaLink link = router.promptLink();
    if (link != null && !link.detector.awaitsPong()) {
      link.ping();
      review();
    }
  }

  /**
   * In a crowd each event is a frame, so on a radio two streams are often stalled together. The
   * agent then opens a link to every replica.
   */
  public void setInCrowd(boolean inCrowd) {
    links.wantAll(inCrowd && router.isOnLongLink() && paceMs() == 0);
  }

  /** How many links are open and answering. */
  public int linkCount() {
    return (int) links.open().stream().filter(link -> link.health().answers()).count();
  }

  /** How long routine events should gather, at least: as long as they would wait at the node. */
  public long paceMs() {
    ReplicaLink link = links.active();
    return link == null ? 0 : link.detector.lagMs();
  }

  /** That of the link for urgent frames, whose answers keep it up to date; or 0 with none. */
  public long roundTripMs() {
    ReplicaLink link = router.promptLink();
    return link == null ? 0 : link.detector.roundTripMs();
  }

  /** Whether a hint would be long on its way. One slow pong shows only a busy node. */
  public boolean hasOnlyLongLinks() {
    return router.isOnLongLink() && !router.hasLinkUnder(FrameRouter.LONG_LINK_MS);
  }

  /** Whether some item has been neither acknowledged nor rejected for good. */
  public boolean awaitsAnswers() {
    return !unanswered.isEmpty();
  }

  /** Whether some item has not been given to any link. */
  public boolean hasBacklog() {
    return !backlog.waiting.isEmpty();
  }

  /** Notes an event's urgency, which decides its turn if it ends up in the backlog. */
  public void flag(long seq, Urgency urgency) {
    backlog.flag(seq, urgency);
  }

  /** Over how long the fleet spreads its markers, as a node has last said. */
  public long markerSpreadMs() {
    return markerSpreadMs;
  }

  /** Notes that the event is part of a stay in a cell, for the same purpose. */
  public void flagStay(long seq) {
    backlog.flagStay(seq);
  }

  /**
   * Takes new items, which must be synced and signed.
   *
   * @param live false for the past, which takes the replay lane and is not timed
   */
  public void send(EntryRanges items, boolean urgent, boolean live) {
    long nowMs = Alarm.nowMs(loop);
    unanswered.addAll(items);
    backlog.waiting.addAll(items);
    if (shelf != null && !items.windows().isEmpty()) {
      EntryRanges surplus =
          new EntryRanges(new RangeSet(), backlog.surplusMarkers(shelf.mostMarkers()));
      giveUp(surplus);
      items.removeAll(surplus);
    }
    if (withholding || nowMs < heldUntilMs) {
      return;
    }
    router.send(items, urgent, live, nowMs);
    ReplicaLink active = links.active();
    if (active == null) {
      return;
    }
    if (hasBacklog()) {
      review();
    } else {
      alarm.ringBy(active.detector.nextChangeMs(nowMs));
    }
  }

  /** Takes events that had been acknowledged, as a backlog. */
  public void sendAgain(RangeSet events) {
    log.withdraw(events);
    unanswered.events().addAll(events);
    backlog.waiting.events().addAll(events);
    review();
  }

  /** The mission has changed, so what was rejected as outside it may be taken now. */
  public void offerRejectedAgain() {
    if (!outside.isEmpty()) {
      unanswered.addAll(outside);
      backlog.waiting.addAll(outside);
      outside = EntryRanges.none();
      review();
    }
  }

  /**
   * Asks what the cluster holds. A node that is cut off from the others cannot say, so a repeat
   * goes to all.
   */
  public void inquire(boolean again) {
    for (ReplicaLink link : links.open()) {
      if (link.health().answers() && (again || link.equals(links.active()))) {
        link.ask(new FromAgent.Inquiry());
      }
    }
  }

  public void close() {
    running = false;
    starter.stop();
    missionUpdate.close();
    alarm.stop();
    links.close();
  }

  /** Does whatever is due, and sets the alarm for what comes next. */
  private void review() {
    if (!running) {
      return;
    }
    long nowMs = Alarm.nowMs(loop);
    links.choose(nowMs);
    router.choosePolling(nowMs);
    ReplicaLink active = links.active();
    long sendFromMs = heldUntilMs;
    if (active != null && !withholding && nowMs >= sendFromMs) {
      sendFromMs = router.resendIfDue(active, nowMs);
    }
    boolean sends = !withholding && nowMs >= sendFromMs;
    if (active != null && sends && active.health().answers() && hasBacklog()) {
      router.sendIfShort(active, presentMs.getAsLong(), windowMs, nowMs);
    }
    if (active != null && sends && active.health().answers() && isLiveWorseOffThanOn(active)) {
      router.copyLive(active, nowMs);
    }
    if (active != null && sends && hasBacklog() && !active.detector.awaitsPong()) {
      backlog.sendBurst(active, presentMs.getAsLong() - recentMs, nowMs);
    }
    followHints();
    followEase();
    followNews();
    long nextMs = Math.min(links.tend(nowMs), nowMs < sendFromMs ? sendFromMs : Long.MAX_VALUE);
    if (active != null && hasBacklog() && active.gate.holding()) {
      nextMs = Math.min(nextMs, nowMs + GATE_POLL_MS);
    }
    alarm.ringBy(Math.min(nextMs, nowMs + Timings.AGENT_HEARTBEAT_MS));
  }

  /** Whether live items may wait on no link, or on one that is less healthy than this. */
  private boolean isLiveWorseOffThanOn(ReplicaLink active) {
    for (ReplicaLink other : links.open()) {
      if (other.health().isWorseThan(active.health()) && !other.outstanding.isEmpty()) {
        return true;
      }
    }
    return hasBacklog();
  }

  /** Any replica may hint, so that a hint gets past a lost packet or a node that is failing. */
  private void followHints() {
    ToAgent.Hint hinted = ToAgent.Hint.NONE;
    for (ReplicaLink link : links.open()) {
      hinted = link.health() == Health.FAILED ? hinted : hinted.union(link.hint());
    }
    hinted = hinted.forLinks(hasOnlyLongLinks());
    if (!hinted.equals(hint)) {
      router.onHint(hinted, hint, Alarm.nowMs(loop));
      hint = hinted;
      listener.hinted(hinted);
    }
  }

  /** Asks for that news from now on, on whichever link is active. */
  public void follow(FromAgent.Follow request) {
    if (!request.equals(followed)) {
      followed = request;
      followNews();
    }
  }

  private void followNews() {
    for (ReplicaLink link : links.open()) {
      link.follow(link.equals(links.active()) ? followed : FromAgent.Follow.NOTHING);
    }
  }

  private void followEase() {
    long eased = router.easedRules();
    if (eased != easedRules || !Objects.equals(easedBy, links.active())) {
      easedRules = eased;
      easedBy = links.active();
      listener.eased(eased);
    }
  }

  /** Puts those of the items back in the backlog that are unanswered, and that no open link has. */
  private EntryRanges requeue(EntryRanges items) {
    EntryRanges lost = items.sharedWith(unanswered);
    links.open().forEach(link -> lost.removeAll(link.outstanding));
    backlog.waiting.addAll(lost);
    return lost;
  }

  private void fetch(RangeSet events) {
    if (shelf != null) {
      shelf.fetch(events, this::onFetched);
    } else {
      RangeSet missing = log.takeBackUnmirrored(events);
      loop.execute(() -> onFetched(missing));
    }
  }

  private void onFetched(RangeSet missing) {
    RangeSet gone = missing.sharedWith(backlog.waiting.events());
    if (running && !gone.isEmpty()) {
      giveUp(new EntryRanges(gone, new RangeSet()));
      listener.gone(gone);
    }
    review();
  }

  private void giveUp(EntryRanges items) {
    settle(items);
    log.acknowledge(items.events(), items.windows());
  }

  private void settle(EntryRanges items) {
    unanswered.removeAll(items);
    backlog.waiting.removeAll(items);
    backlog.acknowledged(items.events());
  }

  private final class Answers implements ReplicaLinks.Listener {
    @Override
    public void heard(ReplicaLink link, ToAgent message) {
      switch (message) {
        case ToAgent.Ack ack -> {
          acknowledge(new EntryRanges(ack.events(), ack.windows()));
          if (link.health() == Health.GOOD && link.equals(links.active()) && !hasBacklog()) {
            alarm.ringBy(link.detector.nextChangeMs(Alarm.nowMs(loop)));
            return;
          }
        }
        case ToAgent.Reject reject -> reject(reject);
        case ToAgent.Expired gone -> expire(gone);
        case ToAgent.Refused refusal -> listener.refused(link.node, refusal);
        case ToAgent.Nudge nudge -> accuse(nudge.node());
        case ToAgent.Moved moved -> missionUpdate.announced(moved.placementVersion());
        case ToAgent.Nodes nodes -> {
          if (links.search.follow(nodes)) {
            listener.nodesChanged(nodes);
          }
        }
        case ToAgent.Stamp(HistoryStamp stamp) -> {
          listener.stamped(stamp);
          missionUpdate.enter(stamp.history());
        }
        case ToAgent.Partner partner -> {
          recall(partner);
          listener.partnered(partner);
        }
        case ToAgent.Mirrored(long throughSeq) -> log.unmirrored().mirrored(throughSeq);
        case ToAgent.Holdings holdings -> listener.held(link.node, holdings);
        case ToAgent.Page page -> missionUpdate.heard(link.node, page);
        case ToAgent.Pong pong -> {
          if (pong.clusterMs() != ToAgent.Pong.NO_TIME) {
            listener.timed(pong.clusterMs(), link.lastRoundTripMs());
          }
        }
        case ToAgent.Welcome welcome -> {
          listener.granted(welcome.version());
          listener.relinked();
        }
        case ToAgent.Upgrade upgrade -> listener.granted(upgrade.version());
        case ToAgent.Spread spread ->
            markerSpreadMs = Math.min(spread.spreadMs(), Timings.MOST_MARKER_SPREAD_MS);
        case ToAgent.News news -> {
          listener.heard(news);
          return;
        }
        case ToAgent.Sighted sighting -> {
          listener.sighted(sighting);
          return;
        }
        case ToAgent.Hint _, ToAgent.Ease _, ToAgent.Pace _ -> {}
      }
      review();
    }

    @Override
    public void moved(ToAgent.Moved moved) {
      listener.moved(moved);
      loop.execute(Uplink.this::review);
    }

    @Override
    public void lost(ReplicaLink link) {
      router.onLost(link, requeue(link.outstanding), Alarm.nowMs(loop));
      if (link.wasWelcomed()) {
        listener.relinked();
      }
      loop.execute(Uplink.this::review);
    }

    @Override
    public boolean holdsUrgent() {
      return backlog.hasUrgent();
    }

    private void accuse(int node) {
      ReplicaLink accused = links.linkTo(node);
      if (accused != null) {
        accused.detector.onAccused();
      }
    }

    private void acknowledge(EntryRanges named) {
      EntryRanges items = named.sharedWith(unanswered);
      if (!items.isEmpty()) {
        settle(items);
        log.acknowledge(items.events(), items.windows());
        expired.releaseIfDue();
        listener.acknowledged(items);
      }
    }

    private void expire(ToAgent.Expired gone) {
      EntryRanges items = new EntryRanges(gone.events(), gone.windows()).sharedWith(unanswered);
      settle(items);
      expired.add(items, gone.sealedByWindow());
      if (!items.events().isEmpty()) {
        listener.expired(items.events());
      }
    }

    private void reject(ToAgent.Reject reject) {
      EntryRanges items = new EntryRanges(reject.events(), reject.windows()).sharedWith(unanswered);
      if (reject.cause() == ToAgent.Reject.Cause.FUTURE_DATED) {
        requeue(items);
      } else if (!items.isEmpty()) {
        settle(items);
        if (reject.cause() == ToAgent.Reject.Cause.OUTSIDE_MISSION) {
          outside.addAll(items);
        }
        listener.rejected(reject.cause(), items);
      }
    }
  }
}
