package jigsaw.shard.commit;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.stamp.Stamp;
import jigsaw.decide.facts.PendingRequest;
import jigsaw.host.Loop;
import jigsaw.wire.report.FromShard;
import org.jspecify.annotations.Nullable;

/**
 * Asks the squads which events make up a total, and keeps their answers until they prove it. Only
 * then do they enter the log, so a total and its proof can share one commit.
 */
final class EventRequester {
  private static final long FIRST_RETRY_NANOS = 100_000_000;
  private static final long LAST_RETRY_NANOS = 1_000_000_000;

  /** A window that begins more than this far ahead is in no hurry for its proof. */
  private static final long LEISURE_MS = 1000;

  private static final long LEISURELY_RETRY_NANOS = 400_000_000;

  /** How long a request that is asked by turns has for its answers. */
  private static final long TURN_NANOS = 4_000_000_000L;

  private record Key(int rule, int place, long window) {}

  private static final class Open {
    PendingRequest pending;

    /** One for the same window that needs none of the guests who have not answered. */
    @Nullable PendingRequest spare;

    long againAtNanos;
    long waitNanos;

    /** Its event responses that wait for an entry, or for its commit. */
    int uncommitted;

    /** Whether committed state has yet to catch up with the facts that raised it. */
    boolean early;

    Open(EventRequest eventRequest, boolean early) {
      this.pending = new PendingRequest(eventRequest);
      this.early = early;
    }
  }

  private final int shard;
  private final LeaderState state;
  private final Stripes stripes;
  private final Loop loop;
  private final Consumer<EventRequest> askGuests;
  private final AnticipatedProofs anticipated;
  private final DetailRequests details = new DetailRequests(this::send);
  private final Map<Key, Open> open = new LinkedHashMap<>();

  /** The responses that prove a live window, or one that is about to begin. */
  final ResponseQueue urgent = new ResponseQueue(32 << 10);

  /** The others go in slices, since a replay brings them by the thousand. */
  final ResponseQueue routine = new ResponseQueue(2 << 10);

  EventRequester(
      int shard, LeaderState state, Stripes stripes, Loop loop, Consumer<EventRequest> askGuests) {
    this.askGuests = askGuests;
    this.shard = shard;
    this.state = state;
    this.stripes = stripes;
    this.loop = loop;
    anticipated = new AnticipatedProofs(state);
  }

  /** Asks about a total that is not committed yet. */
  void askEarly(EventRequest eventRequest) {
    ask(eventRequest, true);
  }

  /** Follows the committed state, and asks again where that is due. */
  void update(long nowMs) {
    anticipated.update(nowMs, this::send);
    long nowNanos = loop.monotonicNanos();
    Set<Key> committed = new HashSet<>();
    for (EventRequest eventRequest :
        state.latestDecider().eventRequestsInTurn(nowNanos / TURN_NANOS)) {
      committed.add(ask(eventRequest, false));
    }
    open.entrySet()
        .removeIf(entry -> !committed.contains(entry.getKey()) && isOver(entry.getValue()));
    for (Open one : open.values()) {
      offerProof(one);
      if (nowNanos - one.againAtNanos >= 0) {
        askAgain(one);
      }
    }
  }

  void accept(EventResponse eventResponse) {
    stamp(Stamp.ANSWERED, keyOf(eventResponse));
    anticipated.accept(eventResponse);
    Open one = open.get(keyOf(eventResponse));
    if (one != null
        && one.spare != null
        && eventResponse.toMs() == one.spare.eventRequest().toMs()) {
      one.spare.accept(eventResponse);
      if (one.spare.suffices(limitOf(one.spare.eventRequest()), false)) {
        one.pending = one.spare;
      }
    }
    if (one != null && eventResponse.toMs() == one.pending.eventRequest().toMs()) {
      one.pending.accept(eventResponse);
      offerProof(one);
    }
  }

  void committed(EventResponse eventResponse) {
    Objects.requireNonNull(open.get(keyOf(eventResponse))).uncommitted--;
  }

  private boolean isOver(Open one) {
    return one.uncommitted == 0 && (!one.early || one.waitNanos == LAST_RETRY_NANOS);
  }

  private void offerProof(Open one) {
    long limit = limitOf(one.pending.eventRequest());
    if (one.uncommitted > 0 || !one.pending.suffices(limit, true)) {
      return;
    }

    for (EventResponse eventResponse : one.pending.eventResponses()) {
      if (one.early || state.latestDecider().needs(eventResponse)) {
        long window = eventResponse.window();
        boolean live = window >= firstLiveWindow(state.timeMs()) && !isLeisurely(window);
        (live ? urgent : routine).add(eventResponse);
        one.uncommitted++;
      }
    }
    one.early = false;
  }

  private long limitOf(EventRequest eventRequest) {
    return state
        .config()
        .rules()
        .rules()
        .get(eventRequest.rule())
        .bound(eventRequest.place())
        .breaksAt();
  }

  /** Any second of a window whose total is reached proves it, so the first event request stands. */
  private Key ask(EventRequest eventRequest, boolean early) {
    Key key = new Key(eventRequest.rule(), eventRequest.place(), eventRequest.window());
    if (eventRequest.asksForDetails()) {
      details.ask(eventRequest, state.config().rules().roster(), loop.monotonicNanos());
      return key;
    }
    Open one = open.get(key);
    if (one == null || (!early && hasFailedEarly(one, eventRequest))) {
      one = new Open(eventRequest, early);
      open.put(key, one);
      anticipated.responsesTo(eventRequest).forEach(one.pending::accept);
      offerProof(one);
      if (one.uncommitted == 0) {
        send(eventRequest);
      }
      retryAfter(
          one, isLeisurely(eventRequest.window()) ? LEISURELY_RETRY_NANOS : FIRST_RETRY_NANOS);
    }
    return key;
  }

  /** Whether a slice would show a Violation of a backlog, and so should not linger. */
  boolean hasLateProofs(long nowMs) {
    return routine.hasBefore(firstLiveWindow(nowMs));
  }

  private long firstLiveWindow(long nowMs) {
    return state.config().rules().mission().firstLiveWindow(nowMs);
  }

  private boolean isLeisurely(long window) {
    return state.config().rules().mission().startOf(window) > state.timeMs() + LEISURE_MS;
  }

  /** Committed state may know of more squads, which can make up for one that is silent. */
  private static boolean hasFailedEarly(Open one, EventRequest committed) {
    return one.uncommitted == 0
        && one.waitNanos > FIRST_RETRY_NANOS
        && !one.pending.eventRequest().equals(committed);
  }

  /** A squad that stays silent must not keep the others from giving better answers in the end. */
  private void askAgain(Open one) {
    EventRequest eventRequest = one.pending.eventRequest();
    List<Integer> unheard = one.pending.unheard();
    retryAfter(one, Math.min(2 * one.waitNanos, LAST_RETRY_NANOS));
    if (one.uncommitted == 0) {
      boolean all = unheard.isEmpty() || one.waitNanos == LAST_RETRY_NANOS;
      send(all ? eventRequest : eventRequest.to(unheard));
      askWithoutGuests(one, unheard);
    }
  }

  /** Their region may be cut off for days, while the others break the budget in a later second. */
  private void askWithoutGuests(Open one, List<Integer> unheard) {
    Rulebook rules = state.config().rules();
    List<Integer> guests =
        unheard.stream()
            .filter(squad -> rules.mission().homes().isGuestSquad(rules.roster().squadName(squad)))
            .toList();
    EventRequest other =
        guests.isEmpty()
            ? null
            : state.latestDecider().hints().without(one.pending.eventRequest(), guests);
    if (other != null) {
      if (one.spare == null || !one.spare.eventRequest().equals(other)) {
        one.spare = new PendingRequest(other);
      }
      send(other);
    }
  }

  private void retryAfter(Open one, long waitNanos) {
    one.waitNanos = waitNanos;
    one.againAtNanos = loop.monotonicNanos() + waitNanos;
  }

  private void send(EventRequest eventRequest) {
    askStripes(eventRequest);
    askGuests.accept(eventRequest);
  }

  void askStripes(EventRequest eventRequest) {
    stamp(Stamp.ASKED, new Key(eventRequest.rule(), eventRequest.place(), eventRequest.window()));
    ByteWriter out = new ByteWriter();
    eventRequest.write(out);
    int missionVersion = state.config().rules().mission().version();
    stripes.send(
        stripes.holding(eventRequest.squads().stream().mapToInt(squad -> squad)),
        new FromShard.Ask(shard, missionVersion, out.toBytes()));
  }

  private void stamp(Stamp step, Key key) {
    step.window(state.config().rules().mission(), key.rule(), key.place(), key.window());
  }

  private static Key keyOf(EventResponse eventResponse) {
    return new Key(eventResponse.rule(), eventResponse.place(), eventResponse.window());
  }
}
