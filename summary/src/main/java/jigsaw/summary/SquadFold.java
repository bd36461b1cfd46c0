package jigsaw.summary;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Outline;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.summary.late.SquadEvents;
import jigsaw.summary.seal.TrustedMarkers;

/**
 * One replica's partial state and coverage for one squad. It takes only durable events and
 * authentic, durable markers, in any order; repeats are skipped.
 */
public final class SquadFold {
  private static final int VERSION = 5;

  /** Markers are due this long after their window's end. */
  private static final long MARKER_GRACE_MS = 1000;

  private static final int RETRY_EVENTS = 1024;

  private final Rulebook rulebook;
  private final int squad;
  private final SquadEvents stored;
  private final FoldSink sink;
  private final List<Reducer> reducers;
  private final Roster roster;
  private final AgentFold[] agents;

  /** By slot, a time through which the agent is marked, so that a tick can skip most agents. */
  private final long[] markedMs;

  /** By slot, the agents that may have something to catch up on. */
  private final BitSet behind = new BitSet();

  private final TrustedMarkers trusted;

  /** An earlier release folded the events up to this time, and kept no latest sightings. */
  private long unlistedThroughMs;

  /** From when the changes apply that it was restored across. */
  private long changedFromMs = Mission.NO_END;

  /** For markers that have all been checked against the keys that the mission has now. */
  public SquadFold(Rulebook rulebook, int squad, EventSource source, FoldSink sink) {
    this(rulebook, squad, source, sink, _ -> true);
  }

  /** {@code unrevoked} says whether a key that has not been revoked signed a marker. */
  public SquadFold(
      Rulebook rulebook,
      int squad,
      EventSource source,
      FoldSink sink,
      Predicate<Marker> unrevoked) {
    this.trusted = new TrustedMarkers(rulebook.mission(), unrevoked);
    this.rulebook = rulebook;
    this.roster = rulebook.roster();
    this.squad = squad;
    this.stored =
        new SquadEvents(
            rulebook.mission(),
            roster.members(squad),
            source,
            this::foldedEvents,
            agent -> of(agent).lateEmissions());
    this.sink = sink;
    this.reducers =
        rulebook.rules().stream().map(rule -> rule.summary().newReducer(squad, sink)).toList();
    this.agents =
        roster.members(squad).stream()
            .map(
                agent ->
                    new AgentFold(rulebook, agent, reducers, stored, trusted, trusted.before(sink)))
            .toArray(AgentFold[]::new);
    this.markedMs = new long[agents.length];
  }

  /**
   * From now on a revoked key's marker counts until the given time for it, and not only until its
   * agent's first theft. For markers that come in order, in a fold that is never saved.
   */
  public void trustEachKeyUntil(ToLongFunction<Marker> goodUntilMs) {
    trusted.trustEachKeyUntil(goodUntilMs);
  }

  /** Folds a batch in the form that {@link EventBatch#write} gives. It keeps none of the bytes. */
  public void fold(int agent, byte[] bytes, int offset, int length) {
    of(agent).fold(bytes, offset, length);
    noteChange(roster.slotOf(agent));
  }

  public void fold(EventBatch batch) {
    ByteWriter out = new ByteWriter();
    batch.write(out);
    fold(batch.agent(), out.array(), 0, out.size());
  }

  public void fold(Marker marker) {
    trusted.check(marker);
    of(marker.agent()).fold(marker);
    int slot = roster.slotOf(marker.agent());
    noteMarked(slot);
    noteChange(slot);
  }

  /** Starts a log from its base. Nothing after the base may have been folded. */
  public void skipTo(LogBase base) {
    trusted.check(base.marker());
    of(base.agent()).skipTo(base);
    reducers.forEach(reducer -> reducer.skippedThrough(base.throughMs()));
    noteChange(roster.slotOf(base.agent()));
  }

  /**
   * Whether the log is sealed through the base, so that this fold needs nothing that expires with
   * it.
   */
  public boolean hasPassed(LogBase base) {
    Coverage coverage = coverage(base.agent());
    return coverage.sealedSeq() >= base.lastSeq()
        && coverage.markedEndMs() >= rulebook.mission().endOf(base.marker().window());
  }

  /** The agent gave two accounts of that number or, for 0, of a window. It blocks from here on. */
  public void twoAccounts(int agent, long seq) {
    of(agent).twoAccounts(seq);
  }

  /**
   * Seals events that were folded beyond a gap that has since closed, and folds the past for places
   * that a change has added.
   *
   * @return whether it stopped at {@code maxEvents} and should be called again
   */
  public boolean catchUp(int maxEvents) {
    return readBack(maxEvents, AgentFold::catchUp) || readBack(maxEvents, AgentFold::foldPast);
  }

  private boolean readBack(int maxEvents, ToIntBiFunction<AgentFold, Integer> step) {
    int left = maxEvents;
    for (int slot = behind.nextSetBit(0); slot >= 0; slot = behind.nextSetBit(slot + 1)) {
      AgentFold agent = agents[slot];
      int read;
      do {
        read = step.applyAsInt(agent, left);
        left -= read;
      } while (read > 0 && left > 0);
      behind.set(slot, agent.isBehind());
      if (left <= 0) {
        return true;
      }
    }
    return false;
  }

  /** False if {@link #catchUp} has nothing to do. */
  public boolean mayBeBehind() {
    return !behind.isEmpty();
  }

  /** Not a copy, so the caller must not change it. */
  public RangeSet foldedEvents(int agent) {
    return of(agent).log().numbers();
  }

  public Coverage coverage(int agent) {
    return of(agent).coverage();
  }

  /**
   * Reports what overdue agents lack now, and drops finished state. Call it a few times a second.
   */
  public void reportOverdue(long nowMs) {
    // Retries reads that failed while the store was being repaired.
    readBack(RETRY_EVENTS, AgentFold::catchUp);
    reportOverdueWithoutReading(nowMs);
  }

  /** The same, for a caller that has it {@link #catchUp} whenever it {@link #mayBeBehind}. */
  public void reportOverdueWithoutReading(long nowMs) {
    Mission mission = rulebook.mission();
    long dueMs =
        mission.startOf(
            Math.min(mission.windowOf(nowMs - MARKER_GRACE_MS), mission.lastWindow() + 1));
    long spareMs = Rulebook.SPARE_WINDOWS * mission.windowMs();
    long sealedMs = dueMs;
    for (int slot = 0; slot < agents.length; slot++) {
      if (markedMs[slot] >= dueMs) {
        continue;
      }
      AgentFold agent = agents[slot];
      noteMarked(slot);
      if (agent.hasSealedOff()) {
        agent.prolongDoubtWithinOff(nowMs);
      }
      agent.reportIfOverdue(dueMs);
      ServicePeriod service = mission.service(roster.members(squad).get(slot));
      if (!service.lost() && !service.isOverBy(agent.markedEndMs())) {
        sealedMs = Math.min(sealedMs, agent.owesFromMs());
      }
    }
    // Nothing is dropped while the past is folded for an added zone, or a total that is half
    // counted would start again from zero.
    if (behind.stream().noneMatch(slot -> agents[slot].owesThePast())) {
      for (Reducer reducer : reducers) {
        reducer.forgetBefore(sealedMs - spareMs);
      }
    }
  }

  /** No tick skips an agent that is off, since it may lose its position at any time. */
  private void noteMarked(int slot) {
    markedMs[slot] = agents[slot].hasSealedOff() ? 0 : agents[slot].markedEndMs();
  }

  /** Reports every agent's coverage, as a new stream needs. */
  public void reportAllCoverage() {
    Stream.of(agents).forEach(AgentFold::reportCoverage);
    reportOutline();
  }

  public void reportOutline() {
    sink.outline(
        Outline.of(
            rulebook.mission(),
            squad,
            Stream.of(agents).map(AgentFold::coverage).map(trusted::limit).toList()));
  }

  /** Not a copy, so the caller must not change it. */
  public RangeSet foldedWindows(int agent) {
    return of(agent).windows();
  }

  /** How many events and markers it has folded or skipped. */
  public long size() {
    return Stream.of(agents).mapToLong(a -> a.log().numbers().size() + a.windows().size()).sum();
  }

  /** Does, in steps, most of the reading that {@link #respondTo} would do at once. */
  public Reducer.Reading prepare(EventRequest eventRequest) {
    return reducers.get(eventRequest.rule()).prepare(eventRequest, stored);
  }

  /** The same for the requests that long budgets may raise about the present. */
  public Reducer.Reading readAhead() {
    List<Reducer.Reading> all = reducers.stream().map(one -> one.readAhead(stored)).toList();
    return () -> all.stream().anyMatch(Reducer.Reading::step);
  }

  public EventResponse respondTo(EventRequest eventRequest) {
    EventResponse eventResponse = reducers.get(eventRequest.rule()).respondTo(eventRequest, stored);
    return eventRequest.fromMs() <= stored.expiredThroughMs()
        ? eventResponse.ofWhatRemains()
        : eventResponse;
  }

  /**
   * Writes a checkpoint. It is whole only with all that the sink has taken and not yet delivered.
   */
  public void write(ByteWriter out) {
    out.u8(VERSION)
        .varint(rulebook.mission().changeNumber())
        .varint(reducers.size())
        .varint(agents.length);
    reducers.forEach(reducer -> reducer.write(out));
    Stream.of(agents).forEach(agent -> agent.write(out));
    trusted.write(out);
    out.varint(unlistedThroughMs);
  }

  /**
   * Loads a checkpoint, of this version of the mission or an earlier one, into a new fold.
   *
   * @throws MalformedException if it cannot be used, so that the squad must be folded anew
   */
  public void restore(ByteReader in) {
    decode(in).run();
  }

  /**
   * Does most of {@link #restore} without touching the source or the sink, so that another thread
   * may do it. The fold's own thread must then run the result, which does the rest.
   */
  public Runnable decode(ByteReader in) {
    Saved saved = read(in);
    return () -> goOnFrom(saved);
  }

  private void goOnFrom(Saved saved) {
    if (saved.changeNumber < rulebook.mission().changeNumber()) {
      saved.agents.forEach(agent -> agent.followFrom(saved.changeNumber, saved.reducers.size()));
      changedFromMs = rulebook.mission().history().agreesWithUntilMs(saved.changeNumber);
      saved.reducers.forEach(reducer -> reducer.changedFrom(changedFromMs));
    }
    IntStream.range(0, agents.length).forEach(this::noteChange);
  }

  /**
   * Lets a fold that has just begun answer event requests by a later checkpoint that it cannot go
   * on from. No change alters what an event adds to a place that the mission had.
   *
   * @throws MalformedException if the checkpoint cannot be read; nothing has then changed
   */
  public void inherit(ByteReader in) {
    SquadFold dropped =
        new SquadFold(rulebook, squad, stored.source(), new ReportOutbox(), _ -> true);
    dropped.read(in);
    for (int agent : roster.members(squad)) {
      of(agent).lateEmissions().addAll(dropped.of(agent).lateEmissions());
    }
    for (int rule = 0; rule < reducers.size(); rule++) {
      reducers.get(rule).inherit(dropped.reducers.get(rule), dropped.stored, stored);
    }
  }

  /** The version of the mission that a checkpoint was written for, and the parts that it had. */
  private record Saved(int changeNumber, List<Reducer> reducers, List<AgentFold> agents) {}

  private Saved read(ByteReader in) {
    in.version(VERSION, "the squad's fold");
    int changeNumber = in.index(rulebook.mission().changeNumber() + 1);
    List<Reducer> savedReducers = reducers.subList(0, in.index(reducers.size() + 1));
    List<AgentFold> savedAgents = Arrays.asList(agents).subList(0, in.index(agents.length + 1));
    savedReducers.forEach(reducer -> reducer.restore(in));
    savedAgents.forEach(agent -> agent.restore(in));
    trusted.restore(in, changeNumber);
    unlistedThroughMs = in.varint();
    return new Saved(changeNumber, savedReducers, savedAgents);
  }

  /**
   * Whether it has just been restored across a change that is already in force, and cannot report
   * again all sightings that may have been thinned out. The squad must then be folded anew.
   */
  public boolean lacksSightings(long nowMs) {
    return changedFromMs <= nowMs
        && rulebook.rules().stream()
            .anyMatch(rule -> rule.summary().owedFromMs(changedFromMs) <= unlistedThroughMs);
  }

  private void noteChange(int slot) {
    if (agents[slot].isBehind()) {
      behind.set(slot);
    }
  }

  private AgentFold of(int agent) {
    return agents[roster.slotOf(agent)];
  }
}
