package jigsaw.evidence.intake;

import java.util.function.Consumer;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.replication.StreamEntry;
import jigsaw.evidence.report.Reports;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.HintMap;
import jigsaw.host.Link;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.Mirroring;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** One link of an agent that has proved its key: its credit, and what it has yet to be told. */
public final class Session {
  /** An agent may begin a frame of this size with one byte of credit. */
  private static final int OVERSHOOT_BYTES = 32 << 10;

  /** An agent that leaves this much unread has stopped reading. */
  private static final long UNREAD_BYTES = 256 << 10;

  private static final int MOST_NAMED_RANGES = 256;

  static final long NOT_HELD = Long.MIN_VALUE;
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long SLOW_LINK_MS = 12;

  /** Beyond these it hears of one with each acknowledgement, as a squad may never repeat any. */
  private static final int SIGHTINGS_BURST = 128;

  private static final int SIGHTINGS_PER_ACK = 16;

  /** Far more than nodes' clocks differ. It also spaces out what is said of the mirror. */
  private static final long MIRROR_MARGIN_MS = 4000;

  final AgentReplica agent;
  final String key;

  /** By route, what hears of its batches. */
  final StreamEntry.@Nullable Outcome[] outcomes =
      new StreamEntry.Outcome[Intake.Route.values().length];

  /** The one whose pages it is fetching. */
  MissionUpdateServer.@Nullable Update update;

  long nextPageMs = Long.MIN_VALUE;
  long ackHeldUntilMs = NOT_HELD;
  boolean ackOwed;
  boolean inquiring;

  /** Null until the agent asks for news. */
  private @Nullable NewsFollower news;

  private final StripeContext stripe;
  private final HealthNotices notices;
  private final Reports reports;
  private final Link link;

  /** Of the protocol: the version that the agent offered, and the one that the link follows. */
  private final int version;

  private int granted;
  boolean keepsStamps;
  Mirroring mirroring = Mirroring.NONE;
  private ToAgent.@Nullable Partner toldPartner;

  /** The events through that number were durable well before that time. */
  private long sampledSeq;

  private long sampledMs;
  private final long[] receivedBytes = new long[2];
  private final long[] releasedBytes = new long[2];
  private final long[] grantedBytes = new long[2];

  /** It is emptied and not replaced, or each collection would have to move one for every link. */
  private final EntryRanges unacknowledged = EntryRanges.none();

  private ToAgent.Hint toldHint = ToAgent.Hint.NONE;
  private long easedRules;
  private long sightingsTold;
  private int sightingsLeft = SIGHTINGS_BURST;
  private final Consumer<byte[]> sendSighting = this::sendSighting;
  private long leastDelayMs = Long.MAX_VALUE;
  private long lastFrameMs;
  private long lastRoutineMs = NEVER;
  private long promptUntilMs;
  private ToAgent.Pace toldPace = ToAgent.Pace.KEEPING_UP;
  private boolean polled;
  private boolean open = true;

  Session(
      StripeContext stripe,
      HealthNotices notices,
      Reports reports,
      AgentReplica agent,
      Link link,
      String key,
      int version) {
    this.notices = notices;
    this.reports = reports;
    this.version = version;
    this.key = key;
    this.stripe = stripe;
    this.agent = agent;
    this.link = link;
    heard();
  }

  boolean isOpen() {
    return open;
  }

  void heard() {
    lastFrameMs = stripe.nowMs();
    agent.heardAt(stripe.loop().wallMs());
  }

  long silentForMs() {
    return stripe.nowMs() - lastFrameMs;
  }

  void welcome() {
    bePrompt();
    granted = grantable();
    send(new ToAgent.Welcome(granted, stripe.loop().wallMs(), grant()));
    tellPace();
    tellSpread();
  }

  private void tellSpread() {
    long spreadMs =
        Timings.markerSpreadMs(stripe.mission().agents().size(), stripe.mission().windowMs());
    if (version >= FromAgent.VERSION && spreadMs > Timings.LEAST_MARKER_SPREAD_MS) {
      send(new ToAgent.Spread(spreadMs));
    }
  }

  /** A version is granted only once every node can take what it allows. */
  private int grantable() {
    if (FormatChange.REPORTED_ACTIONS.isInUse()) {
      return version;
    }
    return Math.min(version, FromAgent.REPEATING_VERSION);
  }

  /** A link may outlast {@code cluster finalize} by weeks. */
  private void tellUpgrade() {
    if (granted < version && version >= FromAgent.VERSION && granted < grantable()) {
      granted = grantable();
      send(new ToAgent.Upgrade(granted));
    }
  }

  boolean knowsAllRuleTypes() {
    return version >= FromAgent.VERSION;
  }

  /** An earlier release could not read one, and the cluster may yet go back to that. */
  boolean mayListActions() {
    return granted >= FromAgent.VERSION;
  }

  void pong(FromAgent.Ping ping) {
    tellUpgrade();
    long clusterMs = ToAgent.Pong.NO_TIME;
    if (ping.wallMs() != ToAgent.Pong.NO_TIME) {
      clusterMs = stripe.loop().wallMs();
      agent.clockOffset.read(ping.wallMs(), clusterMs);
    }
    tellPace();
    send(new ToAgent.Pong(clusterMs));
  }

  /** An agent allows it only on a quick link, and then sends its urgent frames to another node. */
  void setPolled(boolean allowed) {
    polled = allowed;
    leastDelayMs = allowed ? 0 : leastDelayMs;
    link.setPolled(allowed);
  }

  boolean isPolled() {
    return polled;
  }

  void bePrompt() {
    promptUntilMs = stripe.nowMs() + Timings.ACK_PROMPT_MS;
  }

  boolean takesHeldAcks(long nowMs) {
    return nowMs >= promptUntilMs || toldPace.lagMs() > 0;
  }

  /** An agent that sends all its frames here has no need to hear of another node. */
  void nudgeIfStandby(int node, long nowMs) {
    if (polled || nowMs - lastRoutineMs >= Timings.ACK_HOLD_MS || nowMs < promptUntilMs) {
      send(new ToAgent.Nudge(node));
    }
  }

  /**
   * Tells an agent that waits for this node's answer or hint, or that thinks worse of it than it
   * should.
   */
  void tellPaceIfAwaited() {
    if (pendingBytes(Lane.LIVE) + pendingBytes(Lane.REPLAY) > 0
        || (easedRules != 0 && notices.pace().cutOff())
        || (toldPace.cutOff() && !notices.pace().cutOff())
        || notices.pace().equals(ToAgent.Pace.KEEPING_UP)) {
      tellPaceAlone();
    }
  }

  /** What is durable is named first, so that an agent that leaves does not send it again. */
  private void tellPaceAlone() {
    if (unacknowledged.isEmpty()) {
      tellPace();
    } else if (!toldPace.equals(notices.pace())) {
      acknowledge();
    }
  }

  private void tellPace() {
    ToAgent.Pace pace = notices.pace();
    if (!pace.equals(toldPace)) {
      send(pace);
      toldPace = pace;
    }
  }

  void tellHoldings() {
    RangeSet events = agent.durable().events();
    RangeSet windows = agent.durable().windows();
    int named = Math.min(events.rangeCount(), MOST_NAMED_RANGES);
    send(
        new ToAgent.Holdings(
            named == 0 ? events : events.within(1, events.last(named - 1)),
            windows.isEmpty() ? windows : RangeSet.of(0, windows.max())));
  }

  /** Counts a frame against its lane's credit; false if there was none for it. */
  boolean spend(Lane lane, int tag, int bytes) {
    int index = lane.ordinal();
    boolean covered = receivedBytes[index] < grantedBytes[index] && bytes <= OVERSHOOT_BYTES;
    boolean first = pendingBytes(lane) == 0;
    receivedBytes[index] += bytes;
    if (lane == Lane.REPLAY) {
      notices.meter.addReplay(bytes);
    }
    // Live markers wait for their signatures, and hold no event up.
    if (tag != FromAgent.MARKERS
        && tag != FromAgent.URGENT_MARKERS
        && (first || notices.meter.lagMs() > 0)) {
      notices.meter.time(this, lane, receivedBytes[index], lastFrameMs);
    }
    if (tag == FromAgent.EVENTS) {
      lastRoutineMs = lastFrameMs;
    }
    if (toldPace.lagMs() == 0 && notices.pace().lagMs() > 0) {
      tellPaceAlone();
    }
    return covered;
  }

  /** Frees a frame's credit; true if the agent may soon run out unless it is told. */
  boolean release(Lane lane, int bytes) {
    int index = lane.ordinal();
    releasedBytes[index] += bytes;
    if (lane == Lane.REPLAY && open) {
      notices.meter.addReplay(-bytes);
    }
    return grantedBytes[index] - receivedBytes[index] < notices.meter.windowBytes(lane) / 2;
  }

  /** Whether all of its replay is done, or so much that half its credit could be renewed. */
  boolean isReplayWorthAnAck() {
    int index = Lane.REPLAY.ordinal();
    return pendingBytes(Lane.REPLAY) == 0
        || grantedBytes[index] - releasedBytes[index] <= notices.meter.windowBytes(Lane.REPLAY) / 2;
  }

  boolean hasReleased(Lane lane, long bytes) {
    return releasedBytes[lane.ordinal()] >= bytes;
  }

  private long pendingBytes(Lane lane) {
    return receivedBytes[lane.ordinal()] - releasedBytes[lane.ordinal()];
  }

  private long grant(Lane lane) {
    int index = lane.ordinal();
    long limit = releasedBytes[index] + notices.meter.windowBytes(lane);
    grantedBytes[index] = Math.max(grantedBytes[index], limit);
    return grantedBytes[index];
  }

  private Credit grant() {
    return new Credit(grant(Lane.LIVE), grant(Lane.REPLAY));
  }

  void noteDurable(LogKind log, long first, long last) {
    unacknowledged.of(log).add(first, last);
  }

  void acknowledgeIfOwed() {
    if (ackOwed) {
      acknowledge();
    }
  }

  private void acknowledge() {
    ackOwed = false;
    send(new ToAgent.Ack(unacknowledged.events(), unacknowledged.windows(), grant()));
    unacknowledged.events().clear();
    unacknowledged.windows().clear();
    tellPace();
    tellUpgrade();
    tellMirrored();
    tellEase();
    if (news != null) {
      news.tell();
    }
    sightingsLeft = Math.min(sightingsLeft + 1, SIGHTINGS_BURST);
    sightingsTold =
        agent.squad.sightings.tell(
            sightingsTold, Math.min(sightingsLeft, SIGHTINGS_PER_ACK), sendSighting);
  }

  void follow(FromAgent.Follow request, AckSender acknowledgements) {
    if (news == null) {
      news = new NewsFollower(stripe, reports.news, this, acknowledgements);
    }
    news.follow(request);
  }

  private void sendSighting(byte[] frame) {
    sightingsLeft--;
    send(frame);
  }

  /** Only on a link that has had routine frames, since hints go by where those left the agent. */
  void tellEase() {
    if (easedRules != reports.easedRules() && lastRoutineMs != NEVER) {
      easedRules = reports.easedRules();
      send(new ToAgent.Ease(easedRules));
    }
  }

  /** It shares an acknowledgement's packet. */
  private void tellMirrored() {
    if (mirroring.throughMs() > sampledMs) {
      if (sampledSeq > 0) {
        send(new ToAgent.Mirrored(sampledSeq));
      }
      sampledSeq = agent.durable().events().nextAbsent(1) - 1;
      sampledMs = stripe.loop().wallMs() + MIRROR_MARGIN_MS;
    }
  }

  void tellPartner() {
    ToAgent.Partner now = mirroring.partner().orElse(null);
    if (now != null && !now.equals(toldPartner)) {
      toldPartner = now;
      send(now);
    }
  }

  void reject(ToAgent.Reject.Cause cause, LogKind log, RangeSet numbers) {
    EntryRanges rejected = EntryRanges.none();
    rejected.of(log).addAll(numbers);
    send(new ToAgent.Reject(cause, rejected.events(), rejected.windows(), stripe.loop().wallMs()));
  }

  void tellExpired(LogKind log, RangeSet numbers, long sealedByWindow) {
    EntryRanges expired = EntryRanges.none();
    expired.of(log).addAll(numbers);
    send(new ToAgent.Expired(expired.events(), expired.windows(), sealedByWindow));
  }

  /** Whether the agent's cell is near its limit, so that its marker may be what proves a crowd. */
  boolean isInCrowd() {
    return (toldHint.rules() & stripe.rulebook().presenceRules()) != 0;
  }

  boolean isHinted() {
    return !toldHint.isNone();
  }

  /** Takes how old an urgent event was on arrival. A wrong clock makes the link seem slow. */
  void timeUrgent(long ageMs) {
    leastDelayMs = Math.min(leastDelayMs, Math.abs(ageMs));
  }

  /** Tells the agent what its place demands, if that has changed. */
  void hint() {
    if (!agent.squad.isDropped()) {
      HintMap hints = reports.hintedPlaces.forLink(leastDelayMs > SLOW_LINK_MS);
      ToAgent.Hint hint = agent.squad.positions.hintFor(agent.index, hints);
      if (version < FromAgent.VERSION && !hint.isPlain()) {
        hint = new ToAgent.Hint(hint.rules());
      }
      if (!hint.equals(toldHint)) {
        toldHint = hint;
        send(hint);
      }
    }
  }

  void send(ToAgent message) {
    send(message.encode());
  }

  private void send(byte[] frame) {
    if (link.queuedBytes() > UNREAD_BYTES) {
      close();
    } else if (open) {
      link.send(frame);
    }
  }

  void refuse(ToAgent.Refused.Cause cause, String detail) {
    if (open) {
      stripe.count(Counters.Name.LINKS_REFUSED, 1);
      send(new ToAgent.Refused(cause, detail));
      close();
    }
  }

  void close() {
    if (open) {
      open = false;
      notices.meter.addReplay(-pendingBytes(Lane.REPLAY));
      if (news != null) {
        news.follow(FromAgent.Follow.NOTHING);
      }
      link.close();
    }
  }
}
