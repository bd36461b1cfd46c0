package jigsaw.evidence.intake;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.HotPlaces;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.replication.Replication;
import jigsaw.evidence.report.Reports;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.host.Link;
import jigsaw.wire.Histories;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Mirroring;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.agent.ToAgent.Refused;
import org.jspecify.annotations.Nullable;

/** Admits agents' links to one stripe, and passes their frames to an {@link Intake}. */
public final class Sessions {
  /** So many agents get each progress token, in turns. One that shows it back is enough. */
  private static final int WITNESSES = 16;

  /** An agent needs one; a second covers a link whose end this node has not noticed. */
  private static final int LINKS_PER_AGENT = 2;

  private static final int MOST_UNCHECKED_HELLOS = 8192;
  private static final int SWEPT_PER_STEP = 32;
  private static final String TAKEN_OVER = "this node's region has been taken over";
  private static final String MOVING = "the squad is moving, and this node has no vote meanwhile";

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Reports reports;
  private final Signatures signatures;
  private final AckSender acknowledgements;
  private final HealthNotices notices;
  private final MissionUpdateServer missionUpdates;

  /** Says true once all that the agent has had acknowledged is here, or false in time. */
  private final BiConsumer<AgentReplica, Consumer<Boolean>> awaitAcknowledged;

  private final Map<Intake.Route, Intake> intakes = new EnumMap<>(Intake.Route.class);
  private final Map<AgentReplica, Deque<Session>> byAgent = new LinkedHashMap<>();

  private final Deque<AgentReplica> unswept = new ArrayDeque<>();
  private int uncheckedHellos;
  private Placement placement;
  private int changeNumber;
  private Histories histories = Histories.NONE;
  private Mirroring mirroring = Mirroring.NONE;
  private HistoryStamp stamp = HistoryStamp.NONE;
  private long progressTokenMs;

  public Sessions(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Reports reports,
      Replication replication,
      Signatures signatures,
      BiConsumer<AgentReplica, Consumer<Boolean>> awaitAcknowledged,
      Placement placement) {
    this.awaitAcknowledged = awaitAcknowledged;
    this.placement = placement;
    this.stripe = stripe;
    this.changeNumber = stripe.mission().changeNumber();
    this.notices = new HealthNotices(stripe, replicas, this::forEachSession);
    this.missionUpdates = new MissionUpdateServer(stripe);
    this.logs = logs;
    this.replicas = replicas;
    this.reports = reports;
    this.signatures = signatures;
    this.acknowledgements = new AckSender(stripe);
    for (Intake.Route route : Intake.Route.values()) {
      intakes.put(
          route,
          new Intake(
              stripe,
              route,
              this::intakeOf,
              logs,
              replicas,
              replication,
              signatures,
              acknowledgements));
    }
  }

  /** Call it before the first link. */
  public void stampBy(Histories nodes) {
    histories = nodes;
    stamp = nodes.stamp();
  }

  /** Call it before the first link. */
  public void mirrorBy(Mirroring regions) {
    mirroring = regions;
  }

  private void renewStamp() {
    HistoryStamp latest = histories.stamp();
    if (!latest.equals(stamp)) {
      stamp = latest;
      byAgent.values().forEach(sessions -> sessions.forEach(this::sendStamp));
    }
    HistoryStamp next = histories.progressToken();
    if (next.givenMs() > progressTokenMs && !byAgent.isEmpty()) {
      progressTokenMs = next.givenMs();
      byAgent.values().stream()
          .skip(progressTokenMs / 1000 % Math.ceilDiv(byAgent.size(), WITNESSES) * WITNESSES)
          .limit(WITNESSES)
          .flatMap(Deque::stream)
          .filter(session -> session.keepsStamps)
          .toList()
          .forEach(session -> session.send(new ToAgent.Stamp(next)));
    }
  }

  private void sendStamp(Session session) {
    if (session.keepsStamps && !stamp.equals(HistoryStamp.NONE)) {
      session.send(new ToAgent.Stamp(stamp));
    }
  }

  public Link.Handler accept(Link link, FromAgent.Hello hello) {
    Caller caller = new Caller(link);
    int index = stripe.rulebook().roster().agentNamed(hello.agent());
    AgentReplica agent = replicas.agent(index);
    if (hello.version() < FromAgent.OLDEST_VERSION) {
      String detail = FromAgent.whyNotServed(hello.version());
      if (agent != null) {
        replicas.noteProblem(agent, AgentProblem.Cause.MALFORMED, detail);
      }
      caller.refuse(Refused.Cause.PROTOCOL, detail);
      return caller;
    }
    if (mirroring.successors().isPresent()) {
      link.send(mirroring.successors().orElseThrow().encode());
      caller.refuse(Refused.Cause.BUSY, TAKEN_OVER);
      return caller;
    }
    // Its markers could seal windows that orders which this node lacks would judge otherwise.
    if (hello.known() != null && !histories.accountsFor(hello.known())) {
      caller.refuse(Refused.Cause.BUSY, "this node lacks orders that the agent knows of");
      return caller;
    } else if (hello.known() != null) {
      histories.hearProgressToken(hello.progressToken());
      histories.heardAgent();
    }
    String mission = stripe.mission().name();
    if (agent != null && uncheckedHellos < MOST_UNCHECKED_HELLOS) {
      caller.check(agent, agent, hello);
    } else if (agent != null) {
      caller.refuse(Refused.Cause.BUSY, "too many agents are connecting at once");
    } else if (!hello.mission().equals(mission)) {
      caller.refuse(Refused.Cause.WRONG_MISSION, "this cluster monitors another mission");
    } else if (index < 0) {
      caller.refuse(Refused.Cause.UNKNOWN_AGENT, "the roster has no agent of that name");
    } else if (stripe.mission().isGuest(index)) {
      String home = stripe.mission().homeOfAgent(index);
      Optional<ToAgent.Moved> way = mirroring.wayTo(home);
      way.ifPresent(moved -> link.send(moved.encode()));
      caller.refuse(
          way.isPresent() ? Refused.Cause.WRONG_NODE : Refused.Cause.UNKNOWN_AGENT,
          "its home is the region " + home);
    } else {
      whereIs(index).ifPresent(moved -> link.send(moved.encode()));
      caller.refuse(Refused.Cause.WRONG_NODE, "this node holds no replica of the agent's squad");
    }
    return caller;
  }

  /**
   * Tells the agents whose squads have moved, and all of them if the mission or the nodes have
   * changed.
   */
  public void follow(Placement next) {
    renewStamp();
    Placement before = placement;
    placement = next;
    boolean changed =
        changeNumber != stripe.mission().changeNumber() || before.version() < stamp.history();
    changeNumber = stripe.mission().changeNumber();
    byAgent.forEach(
        (agent, sessions) -> {
          int squad = agent.squad.index;
          if (changed
              || !next.squadReplicas().get(squad).equals(before.squadReplicas().get(squad))) {
            sessions.forEach(session -> session.send(ToAgent.Moved.of(next, squad)));
          }
          if (!next.nodes().equals(before.nodes())) {
            sessions.forEach(session -> session.send(ToAgent.Nodes.of(next)));
          }
        });
  }

  /** Every agent knows the first placement. */
  private Optional<ToAgent.Moved> whereIs(int agent) {
    return placement.version() == 1
        ? Optional.empty()
        : Optional.of(ToAgent.Moved.of(placement, stripe.rulebook().roster().squadOf(agent)));
  }

  public boolean isConnected(AgentReplica agent) {
    Deque<Session> sessions = byAgent.get(agent);
    return sessions != null && sessions.stream().anyMatch(Session::isOpen);
  }

  public long lagMs() {
    return notices.meter.lagMs();
  }

  /** The lag as operators see it, which has no upper bound. */
  public long behindMs() {
    return notices.meter.behindMs();
  }

  /** Takes for how long the polled links have waited to be read. */
  public void tick(long unreadMs) {
    long nowMs = stripe.nowMs();
    notices.tick(nowMs, unreadMs);
    acknowledgements.tick(nowMs);
  }

  private void forEachSession(SquadReplica squad, Consumer<Session> action) {
    for (AgentReplica agent : squad.agents()) {
      Deque<Session> sessions = byAgent.get(agent);
      if (sessions != null) {
        sessions.forEach(action);
      }
    }
  }

  /** Closes the links that are silent, whose key has ended, or whose squad has moved away. */
  public void sweep() {
    renewStamp();
    List.copyOf(byAgent.keySet()).forEach(this::sweep);
  }

  /** The same, a few agents at a time. */
  public void sweepInSlices() {
    renewStamp();
    if (unswept.isEmpty()) {
      unswept.addAll(byAgent.keySet());
      stripe.scheduler().defer(Scheduler.Queue.ANSWERS, this::sweepSome);
    }
  }

  private int sweepSome() {
    for (int left = SWEPT_PER_STEP; left > 0 && !unswept.isEmpty(); left--) {
      sweep(unswept.remove());
    }
    if (!unswept.isEmpty()) {
      stripe.scheduler().defer(Scheduler.Queue.ANSWERS, this::sweepSome);
    }
    return SWEPT_PER_STEP;
  }

  private void sweep(AgentReplica agent) {
    Deque<Session> sessions = byAgent.get(agent);
    if (sessions == null) {
      return;
    }
    for (Session session : sessions) {
      session.tellPartner();
      if (mirroring.successors().isPresent()) {
        session.refuse(Refused.Cause.BUSY, TAKEN_OVER);
      } else if (session.agent.squad.isDropped() && replicas.agent(session.agent.index) != null) {
        session.refuse(Refused.Cause.BUSY, "this node is folding the squad's evidence anew");
      } else if (session.agent.squad.isDropped()) {
        session.refuse(Refused.Cause.WRONG_NODE, "the agent's squad has moved to other nodes");
      } else if (!session.agent.squad.votes()) {
        session.refuse(Refused.Cause.BUSY, MOVING);
      } else if (!signatures.opensLinks(session.agent.index, session.key)) {
        session.refuse(Refused.Cause.BAD_SIGNATURE, "this key has been rotated or revoked");
      } else if (session.silentForMs() > Timings.LINK_IDLE_MS) {
        session.close();
      }
    }
    sessions.removeIf(session -> !session.isOpen());
    if (sessions.isEmpty()) {
      byAgent.remove(agent);
    }
  }

  /** Tells the agents in places that have become hot. */
  public void hintAgentsIn(HotPlaces places) {
    if (!places.isEmpty()) {
      replicas.squads().forEach(squad -> squad.positions.forEachAgentIn(places, this::hint));
    }
  }

  /** Tells the agents at once that a rule is no longer eased. */
  public void tellEase() {
    replicas.squads().forEach(squad -> notices.tell(squad, Session::tellEase));
  }

  private void hint(int agent) {
    Deque<Session> sessions = byAgent.get(replicas.agent(agent));
    if (sessions != null) {
      sessions.forEach(acknowledgements::hint);
    }
  }

  private void receive(Session session, byte[] bytes, int offset, int length) {
    session.heard();
    stripe.count(Counters.Name.BYTES_FROM_AGENTS, length);
    int tag = length == 0 ? 0 : bytes[offset];
    Intake.Route route = Intake.Route.of(tag);
    if (!FromAgent.needsCredit(tag)) {
      answer(session, Arrays.copyOfRange(bytes, offset, offset + length));
    } else if (!session.spend(route.lane, tag, length)) {
      breach(session, "a frame of " + length + " bytes goes beyond its credit");
    } else if (logs.isFull()) {
      session.refuse(Refused.Cause.BUSY, "this node's disk is full");
    } else {
      intakeOf(route).take(session, bytes, offset, length);
    }
  }

  private Intake intakeOf(Intake.Route route) {
    return Objects.requireNonNull(intakes.get(route));
  }

  private void answer(Session session, byte[] frame) {
    try {
      switch (FromAgent.decode(session.agent.index, frame)) {
        case FromAgent.Ping ping -> {
          acknowledgements.onPing(session);
          session.pong(ping);
        }
        case FromAgent.Polling(boolean allowed) -> session.setPolled(allowed);
        case FromAgent.Ask ask ->
            missionUpdates.answer(session, ask, placement.version(), stamp.history() > 0);
        case FromAgent.Inquiry _ -> inquire(session);
        case FromAgent.Follow request when session.mayListActions() ->
            session.follow(request, acknowledgements);
        default -> breach(session, "a frame with tag " + frame[0] + " is out of turn");
      }
    } catch (MalformedException e) {
      breach(session, String.valueOf(e.getMessage()));
    }
  }

  private void inquire(Session session) {
    if (!session.inquiring) {
      session.inquiring = true;
      awaitAcknowledged.accept(
          session.agent,
          caughtUp -> {
            session.inquiring = false;
            if (caughtUp) {
              session.tellHoldings();
            }
          });
    }
  }

  private void breach(Session session, String detail) {
    replicas.noteProblem(session.agent, AgentProblem.Cause.MALFORMED, detail);
    session.refuse(Refused.Cause.PROTOCOL, detail);
  }

  /** Hears one link, before and after it has a session. */
  private final class Caller implements Link.Handler {
    private final Link link;
    private @Nullable Session session;
    private final long arrivedMs = stripe.loop().wallMs();
    private boolean closed;

    Caller(Link link) {
      this.link = link;
    }

    /** The key tells which of the logs that have borne this name is calling. */
    void check(AgentReplica latest, AgentReplica log, FromAgent.Hello hello) {
      uncheckedHellos++;
      signatures.check(
          log.index,
          hello,
          link.binding(),
          key -> {
            uncheckedHellos--;
            boolean signed = key.isPresent();
            AgentReplica earlier =
                signed ? null : replicas.agent(stripe.mission().service(log.index).earlierLog());
            if (earlier == null) {
              admit(signed ? log : latest, hello, key);
            } else {
              check(latest, earlier, hello);
            }
          });
    }

    private void admit(AgentReplica agent, FromAgent.Hello hello, Optional<String> key) {
      if (key.isEmpty()) {
        String detail = "a link in its name was not signed with its roster key";
        replicas.noteProblem(agent, AgentProblem.Cause.BAD_SIGNATURE, detail);
        refuse(Refused.Cause.BAD_SIGNATURE, "the roster has another key for this agent");
      } else if (!hello.mission().equals(stripe.mission().name())) {
        replicas.noteProblem(
            agent, AgentProblem.Cause.OTHER_MISSION, "it called for another mission");
        refuse(Refused.Cause.WRONG_MISSION, "this cluster monitors another mission");
      } else if (logs.isFull()) {
        refuse(Refused.Cause.BUSY, "this node's disk is full");
      } else if (!stripe.clock().isAgreed()) {
        refuse(Refused.Cause.BUSY, "this node does not know the cluster's time yet");
      } else if (!agent.squad.votes()) {
        refuse(Refused.Cause.BUSY, MOVING);
      } else if (!agent.squad.expectsSecondCopy()) {
        refuse(Refused.Cause.BUSY, "this node hears no other replica of the squad");
      } else if (!closed) {
        agent.clockOffset.read(hello.wallMs(), arrivedMs);
        agent.offered(hello.version());
        Session opened =
            new Session(stripe, notices, reports, agent, link, key.get(), hello.version());
        opened.keepsStamps = hello.known() != null;
        opened.mirroring = mirroring;
        open(opened);
      }
    }

    private void open(Session opened) {
      session = opened;
      Deque<Session> sessions = byAgent.computeIfAbsent(opened.agent, agent -> new ArrayDeque<>(4));
      sessions.removeIf(earlier -> !earlier.isOpen());
      if (sessions.size() == LINKS_PER_AGENT) {
        sessions.removeFirst().close();
      }
      sessions.add(opened);
      opened.welcome();
      sendStamp(opened);
      opened.tellPartner();
      whereIs(opened.agent.index)
          .ifPresent(
              moved -> {
                opened.send(moved);
                opened.send(ToAgent.Nodes.of(placement));
              });
    }

    void refuse(Refused.Cause cause, String detail) {
      if (!closed) {
        closed = true;
        stripe.count(Counters.Name.LINKS_REFUSED, 1);
        link.send(new Refused(cause, detail).encode());
        link.close();
      }
    }

    @Override
    public void onFrame(byte[] frame) {
      onFrame(frame, 0, frame.length);
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (session == null) {
        refuse(Refused.Cause.PROTOCOL, "a frame came before the welcome");
      } else if (session.isOpen()) {
        receive(session, bytes, offset, length);
      }
    }

    @Override
    public void onClose() {
      closed = true;
      if (session != null) {
        session.close();
      }
    }
  }
}
