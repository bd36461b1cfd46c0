package jigsaw.agent;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.link.CachingListener;
import jigsaw.agent.link.Uplink;
import jigsaw.agent.marker.MarkerSigner;
import jigsaw.agent.marker.MarkerTimer;
import jigsaw.agent.mission.Member;
import jigsaw.agent.mission.MissionUpdates;
import jigsaw.agent.mission.RulebookCompiler.Own;
import jigsaw.agent.news.BreachGuard;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.spool.LastOff;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.stamp.Stamp;
import jigsaw.summary.AgentMonitor;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** One agent of an {@link AgentGroup}. Use it only on the group's loop. */
public final class Agent {
  /** A line that is not in the log yet is synced within this. */
  private static final long STAGED_SYNC_MS = 230;

  /** A marker is acknowledged this soon after its window's end, if the link is up. */
  static final long SEAL_MS = 2000;

  private final GroupParts group;
  private final SpooledLog log;
  private final String name;
  private final AgentMonitor monitor;
  private final Uplink uplink;
  private final Batcher batcher;
  private final Recorder recorder;
  private final Merge merge;
  private final BreachGuard guard;
  private final Timekeeper time;
  private final Alarm stagedAlarm;
  private final SyncedAnswers syncedAnswers;
  private final MarkerSigner markerSigner;
  private final Redelivery redelivery;
  private final MissionUpdates updates;
  private final MarkerTimer markerTimer;
  private @Nullable RelayedInput relayed;
  private boolean refusing;
  private boolean restored;
  private boolean inputEnded;

  /** Its roster has another key. That may be a rotation, or the key of a new log. */
  private final boolean keyIsUnknown;

  private boolean updating;
  private Urgency lastUrgency = Urgency.LATER;
  private volatile Own known;

  Agent(GroupParts group, SpooledLog log, Member member) {
    this.group = group;
    this.log = log;
    Mission mission = group.mission();
    name = mission.agents().get(log.agent()).name();
    updates = group.updatesOf(log.agent());
    known = updates.atStart();
    monitor = new AgentMonitor(group.rulebook(), log.agent());
    UnaryOperator<Marker> signer = marker -> member.key().sign(mission.name(), name, marker);
    Answers answers = new Answers();
    uplink =
        new Uplink(
            group.loop(),
            group.random(),
            known.rulebook(),
            log,
            group.spool().shelf(),
            group.routeOf(member, signer),
            group::presentMs,
            answers);
    answers.restoreTo(uplink);
    log.unmirrored().onDropping(seq -> report(Trouble.Kind.UNMIRRORED, Trouble.ofDropping(seq)));
    keyIsUnknown =
        group.robotClock().isRobotsOwn()
            && !mission.agents().get(log.agent()).key().equals(member.key().publicBase64());
    batcher = new Batcher(group, uplink, monitor::sent);
    recorder = new Recorder(group, log, monitor, this::appended);
    Advice advice =
        new Advice(() -> known.rulebook(), words -> report(Trouble.Kind.LASTING_DOUBT, words));
    merge = new Merge(group, log, recorder, advice);
    guard = new BreachGuard(group.rulebook(), log, group::presentMs, uplink::follow);
    time =
        new Timekeeper(
            group, log, merge, recorder, advice, guard, uplink::holdBack, this::reportDamage);
    syncedAnswers = new SyncedAnswers(group.loop(), group.spool());
    stagedAlarm = new Alarm(group.loop(), this::tendStaged);
    markerTimer =
        new MarkerTimer(
            group.loop(),
            group.random(),
            mission,
            log,
            group.clockMs(),
            uplink::markerSpreadMs,
            group.robotClock().isOfGateway(),
            this::markEndedWindows);
    markerSigner =
        new MarkerSigner(
            group.loop(),
            group.signer(),
            markerTimer::isInCrowd,
            log,
            signer,
            windows -> batcher.add(windows, markerTimer.isInCrowd()));
    redelivery = new Redelivery(group, log, uplink, markerSigner);
    // Even one that hears of no change must sign its last window, should it stop during an off.
    log.endAt(Math.min(group.clusterCache().endsMs(), group.stopsMs()));
    if (updates.startsFromEarlierRun()) {
      adopt(false);
    }
    log.forEachHeld(event -> uplink.flag(event.seq(), monitor.observe(event)));
  }

  /** Its index in the roster. */
  public int index() {
    return log.agent();
  }

  /** On any thread: the latest version that it has heard of. It may lack other agents' rows. */
  public Mission mission() {
    return known.rulebook().mission();
  }

  /** On any thread: its own rows in that version. */
  public RosterHistory rows() {
    return known.rows();
  }

  /**
   * Gives an event of a trace as a line. Its time is on the group's clock, which must be trusted. A
   * time ahead of that, or behind the last event or marker, becomes the nearest one that is
   * allowed.
   *
   * @return the event as it was stamped and numbered, or null if the spool has no room, in which
   *     case the time from now until there is room is recorded as blind
   * @throws IllegalArgumentException if the event has a {@link Event#defect}
   */
  public @Nullable Event record(Event event) {
    String defect = event.defect();
    if (defect != null) {
      throw new IllegalArgumentException(name + " cannot record an event: " + defect);
    }
    long nowMs = group.clockMs().getAsLong();
    Line line = Line.of(event.timeMs() > nowMs ? event.stamped(0, nowMs) : event);
    return take(line).refusal() == null ? log.last() : null;
  }

  /** A robot's own agent starts it. That of a trace or a gateway does not. */
  public BreachGuard guard() {
    return guard;
  }

  /** Takes a robot's line, whose times are by its system clock. */
  public Receipt tell(Line line) {
    return take(line.onSteadyClock(group.robotClock().steady()));
  }

  /** Where a gateway gives the robot's lines. */
  public RelayedInput relayed() {
    if (relayed == null) {
      Consumer<String> advice = words -> report(Trouble.Kind.LASTING_DOUBT, words);
      relayed = new RelayedInput(group, log, merge, recorder.doubts(), this::take, advice);
    }
    return relayed;
  }

  /** Takes a robot's line, whose times are on its steady clock. */
  Receipt take(Line line) {
    boolean wasSure = time.isSure();
    Receipt receipt = time.take(line);
    boolean full = receipt.equals(Receipt.FULL);
    noteRoom(full);
    // What is known of a refused line must outlast a kill too.
    if (hasStagedLines() || full) {
      // A robot often cuts its power right after an off.
      stagedAlarm.ringWithin(line.event().type() == EventType.OFF ? 0 : STAGED_SYNC_MS);
    }
    markerTimer.afterLine(wasSure);
    return receipt;
  }

  /** The same, but a line that its source will then forget is answered only once it is synced. */
  void takeDurably(Line line, Consumer<Receipt> answer) {
    SourceState was = log.staging().source(line.source());
    boolean promises =
        line.isSignOfLife() && line.recordsFirst() != (was != null && was.recordsFirst());
    Receipt receipt = take(line);
    if ((promises || line.isToldOnce()) && !receipt.mayRetry()) {
      syncedAnswers.add(receipt, answer);
    } else {
      answer.accept(receipt);
    }
  }

  /** Whether it has a link and the cluster's time, and has logged all that it was told. */
  boolean isSettled() {
    return linkCount() > 0 && time.isSure() && !hasStagedLines();
  }

  OptionalLong clusterMs() {
    return time.isSure() ? OptionalLong.of(group.robotClock().presentMs()) : OptionalLong.empty();
  }

  /** See {@link RobotAgent#relyOnOwnClock}. */
  void relyOnOwnClock(long mostErrorMs) {
    SteadyClock own = group.robotClock().steady();
    time.relyOnOwnClock(own.nowMs() + own.sleptMs(), mostErrorMs);
  }

  /** Once it is settled. The receipt has the number of collects that the log lacked. */
  void recover(SensorRecord record, Consumer<Receipt> answer) {
    record.compareWith(
        log,
        Objects.requireNonNull(group.spool().shelf()),
        () -> known,
        missing -> {
          recorder.recover(missing, record.spans(), rows().latest().kinds());
          syncedAnswers.add(Receipt.of(missing.size()), answer);
        },
        cause -> answer.accept(Receipt.refused(cause)));
  }

  /** The spool has closed or failed. */
  void spoolStopped(boolean stored) {
    syncedAnswers.stop(stored);
  }

  /** No more lines will come in this run. */
  void endInput() {
    inputEnded = true;
    stagedAlarm.ringWithin(0);
  }

  /** If an off waits for a source, gives up on that source and returns true. */
  boolean releaseOff() {
    boolean waits = time.isSure() && merge.isOff() && hasStagedLines();
    if (waits) {
      merge.stopWaiting();
    }
    return waits;
  }

  private void tendStaged() {
    if (time.isSure()) {
      if (inputEnded) {
        merge.stopWaiting();
      } else {
        merge.release();
      }
      if (hasStagedLines()) {
        stagedAlarm.ringWithin(STAGED_SYNC_MS);
      }
    }
    group.spool().whenSynced(false, () -> {});
  }

  SpooledLog log() {
    return log;
  }

  /** Whether lines wait for the cluster's time or for another source. */
  public boolean hasStagedLines() {
    return !log.staging().isEmpty();
  }

  private void noteRoom(boolean full) {
    if (full && !refusing) {
      report(Trouble.Kind.SPOOL_FULL, "the spool takes no events after number " + log.lastSeq());
    }
    refusing = full;
  }

  /** Says that the trace has nothing more up to now. */
  public void alive() {
    var _ = take(Line.of(Line.Kind.TRACKED, group.clockMs().getAsLong()));
  }

  /** Marks the windows that have ended. A timer does this; call it if the clock has leapt. */
  public void markEndedWindows() {
    guard.review();
    if (time.wantsSample()) {
      uplink.askTime();
    }
    if (time.isSure()) {
      if (hasStagedLines()) {
        merge.release();
        stagedAlarm.ringWithin(STAGED_SYNC_MS);
      }
      recorder.markEndedWindows();
      markerTimer.schedule();
    } else {
      markerTimer.awaitClusterTime();
    }
    markerSigner.sign();
  }

  /** Writes the markers that only wait for their timer. */
  void markVouchedWindows() {
    if (time.isSure()) {
      recorder.markEndedWindows();
      markerSigner.sign();
    }
  }

  /**
   * How long it may yet take to seal an off with an until, which excuses nothing before its window
   * is marked. It is 0 if there is none to wait for.
   */
  long offSealedWithinMs() {
    LastOff off = log.staging().lastOff();
    boolean unmarked = hasStagedLines() || (log.last().type() == EventType.OFF && !log.allMarked());
    long window = Math.max(log.nextWindow(), mission().windowOf(off.atMs()));
    if (!off.lasts() || !unmarked || window > log.lastWindow()) {
      return 0;
    }
    long endMs = mission().endOf(window);
    return off.untilMs() <= endMs
        ? 0
        : Math.max(hasStagedLines() ? 1 : 0, endMs + SEAL_MS - group.presentMs());
  }

  /** How urgent it found the last event that it logged. */
  public Urgency lastUrgency() {
    return lastUrgency;
  }

  /** Whether a hint, or a hint that may be on its way, can make its next events more urgent. */
  public boolean isHurried() {
    return monitor.isHinted() || batcher.isEager() || markerTimer.isInCrowd();
  }

  /**
   * An agent that is not hurried keeps an event for at least this long, unless it sends another.
   */
  public static long gatherMs(Urgency urgency) {
    return Batcher.gatherMs(urgency);
  }

  /** Sends what has gathered without waiting for more. */
  public void flush() {
    batcher.flush(false);
  }

  /** How many links are open and answering: two when all is well. */
  public int linkCount() {
    return uplink.linkCount();
  }

  public int unacknowledgedMarkers() {
    return log.markers().size();
  }

  public long unacknowledgedEvents() {
    return log.unacknowledgedEvents().size() + (redelivery.isAsking() ? 1 : 0);
  }

  /** Whether all that is recorded or marked has been acknowledged, or rejected for good. */
  public boolean allAnswered() {
    return allPrepared() && !uplink.awaitsAnswers();
  }

  /** Whether all that is recorded or marked is synced and signed. */
  public boolean allPrepared() {
    return batcher.isEmpty() && !markerSigner.hasWork();
  }

  void start(long connectDelayMs) {
    if (keyIsUnknown) {
      uplink.withhold();
    }
    if (group.robotClock().isRobotsOwn()) {
      guard.start();
    }
    uplink.connect(connectDelayMs);
    markEndedWindows();
  }

  void close() {
    markerTimer.stop();
    stagedAlarm.stop();
    time.close();
    if (relayed != null) {
      relayed.close();
    }
    redelivery.close();
    batcher.close();
    uplink.close();
  }

  void report(Trouble.Kind kind, String cause) {
    group.listener().trouble(new Trouble(kind, log.agent(), name + ": " + cause));
  }

  private void reportDamage() {
    report(Trouble.Kind.DAMAGED, Trouble.OF_DAMAGE);
  }

  private void compile(byte[] missionUpdate, boolean afresh) {
    try {
      Own next = updates.apply(missionUpdate, afresh);
      if (next != null) {
        group.loop().execute(() -> follow(next));
      }
    } catch (MalformedException e) {
      String cause = "it cannot follow the mission's change: " + e.getMessage();
      group.loop().execute(() -> report(Trouble.Kind.OUTDATED, cause));
    }
  }

  private void follow(Own next) {
    if (keyIsUnknown && next.rows().service().joinsMs() != rows().service().joinsMs()) {
      report(
          Trouble.Kind.FAILED,
          "this key is that of a new log; start it with latest-mission.bin and an empty spool");
      return;
    }
    uplink.stopWithholding();
    known = next;
    adopt(true);
    markerTimer.schedule();
  }

  private void adopt(boolean isClustersWord) {
    monitor.follow(known.rulebook(), known.agent());
    guard.follow(known.rulebook(), known.agent());
    recorder.follow(rows().service());
    merge.follow(rows(), isClustersWord);
    long endsMs = Math.min(mission().endsMs(), group.stopsMs());
    group.clusterCache().keepEnd(mission().version(), endsMs, restored);
    log.endAt(endsMs);
  }

  private void appended(Event event, Urgency urgency) {
    if (urgency != Urgency.LATER) {
      Stamp.RECORDED.events(
          mission(), log.agent(), event.seq(), event.seq(), urgency == Urgency.NOW);
    }
    lastUrgency = urgency;
    if (monitor.wasPresence()) {
      uplink.flagStay(event.seq());
    }
    batcher.add(event, urgency);
    markerTimer.scheduleAfterEnd();
  }

  private final class Answers extends CachingListener {
    Answers() {
      super(group.clusterCache(), group.rulebook().roster().squadOf(log.agent()));
    }

    @Override
    public void acknowledged(EntryRanges items) {
      RangeSet events = items.events();
      for (int i = 0; i < events.rangeCount(); i++) {
        group.listener().acknowledged(log.agent(), events.first(i), events.last(i));
      }
    }

    @Override
    public void rejected(ToAgent.Reject.Cause cause, EntryRanges items) {
      if (cause == ToAgent.Reject.Cause.OUTSIDE_MISSION) {
        log.noteOutsideMission(items.windows());
      }
      report(Trouble.Kind.REJECTED, Trouble.ofRejection(cause, items));
    }

    @Override
    public void expired(RangeSet events) {
      group.listener().expired(log.agent(), events);
    }

    @Override
    public void refused(int node, ToAgent.Refused refusal) {
      if (refusal.cause() != ToAgent.Refused.Cause.BUSY) {
        report(Trouble.Kind.REFUSED, Trouble.ofRefusal(group.placement(), node, refusal));
      }
    }

    @Override
    public void updated(byte[] missionUpdate, boolean afresh) {
      updating = true;
      uplink.offerRejectedAgain();
      group.signer().execute(() -> compile(missionUpdate, afresh));
    }

    @Override
    public void unchanged() {
      uplink.offerRejectedAgain();
      if (!updating) {
        uplink.stopWithholding();
      }
    }

    @Override
    public void restored() {
      restored = true;
    }

    @Override
    public void gone(RangeSet events) {
      redelivery.forget(events);
      report(Trouble.Kind.GONE, Trouble.ofLoss(events));
    }

    @Override
    public void granted(int version) {
      // A trace is a finished log, to which the agent adds nothing.
      boolean repeats = version >= FromAgent.REPEATING_VERSION && !group.robotClock().isTrusted();
      recorder.off().allowRepeats(repeats);
      log.allowMarksAfterEnd(repeats);
      markerTimer.scheduleAfterEnd();
    }

    @Override
    public void relinked() {
      if (group.spool().shelf() != null || log.unmirrored().isMirrorExpected()) {
        redelivery.begin();
      }
    }

    @Override
    public void held(int node, ToAgent.Holdings holdings) {
      redelivery.heard(node, holdings);
    }

    @Override
    public void timed(long clusterMs, long roundTripMs) {
      boolean wasSure = time.isSure();
      if (time.heard(clusterMs, roundTripMs) && !wasSure) {
        markEndedWindows();
      } else if (!time.isSure()) {
        markerTimer.awaitClusterTime();
      }
    }

    @Override
    public void eased(long rules) {
      monitor.setEasedRules(rules);
      batcher.stopAwaitingHint();
    }

    @Override
    public void sighted(ToAgent.Sighted seen) {
      List<Rule> rules = known.rulebook().rules();
      if (seen.changeNumber() == mission().changeNumber() && seen.rule() < rules.size()) {
        for (int site : rules.get(seen.rule()).places().named(seen.site())) {
          monitor.learn(seen.rule(), site, seen.kind(), seen.timeMs());
        }
      }
    }

    @Override
    public void heard(ToAgent.News news) {
      guard.hear(news);
    }

    @Override
    public void hinted(ToAgent.Hint hint) {
      boolean hotter = monitor.setHotRules(hint.hotRules());
      if (monitor.setDemands(hint.demands()) || hotter) {
        batcher.flush(true);
      } else if (hint.isNone()) {
        batcher.onHintWithdrawn();
      } else {
        batcher.hurryUnsynced();
      }
      boolean wasInCrowd = markerTimer.isInCrowd();
      boolean inCrowd = (hint.rules() & group.rulebook().presenceRules()) != 0;
      markerTimer.setInCrowd(inCrowd);
      uplink.setInCrowd(inCrowd);
      if (inCrowd && !wasInCrowd) {
        markEndedWindows();
      }
    }
  }
}
