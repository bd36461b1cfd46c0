package jigsaw.decide.facts;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Amounts;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** An event request, and the best event response from each squad so far. */
public final class PendingRequest {

  /** A record reaches its readers in one message, and each open window repeats its proof. */
  private static final int MOST_RANGES = 16_384;

  private final EventRequest eventRequest;
  private final NavigableMap<Integer, EventResponse> bySquad = new TreeMap<>();

  /**
   * The end of the lookback that the event responses are about. A leader that asked before the
   * commit may have chosen another second of the window, and two lookbacks must never be added up.
   */
  private long toMs;

  private long amount;

  /** It proves the windows from this one through the request's own. */
  private long firstWindow;

  /** Whether it was made for several windows, which no other lookback need prove. */
  private final boolean ofRun;

  public PendingRequest(EventRequest eventRequest) {
    this(eventRequest, eventRequest.window(), false);
  }

  PendingRequest(EventRequest eventRequest, long firstWindow, boolean ofRun) {
    this.firstWindow = firstWindow;
    this.ofRun = ofRun;
    this.eventRequest = eventRequest;
    this.toMs = eventRequest.toMs();
  }

  public EventRequest eventRequest() {
    return eventRequest;
  }

  public long firstWindow() {
    return firstWindow;
  }

  /** The earlier windows have had their records. */
  void resumeAt(long window) {
    firstWindow = window;
  }

  public Collection<EventResponse> eventResponses() {
    return bySquad.values();
  }

  public void accept(EventResponse eventResponse) {
    if (!gains(eventResponse)) {
      return;
    }
    if (endOf(eventResponse) != toMs) {
      toMs = endOf(eventResponse);
      bySquad.clear();
      amount = 0;
    }
    EventResponse before = bySquad.put(eventResponse.squad(), eventResponse);
    amount = Amounts.plus(amount, eventResponse.amount() - (before == null ? 0 : before.amount()));
  }

  public boolean gains(EventResponse eventResponse) {
    if (eventRequest.asksForDetails() || (ofRun && endOf(eventResponse) != toMs)) {
      return false;
    }
    EventResponse held = bySquad.get(eventResponse.squad());
    return held == null
        || endOf(eventResponse) != toMs
        || eventResponse.amount() > held.amount()
        || (eventResponse.amount() == held.amount() && eventResponse.expired() && !held.expired());
  }

  public List<Integer> unheard() {
    return eventRequest.squads().stream().filter(squad -> !bySquad.containsKey(squad)).toList();
  }

  /**
   * Whether the event responses add up to at least the limit.
   *
   * @param orRemains whether less will do once all have answered and some of it has expired
   */
  public boolean suffices(long limit, boolean orRemains) {
    return amount >= limit
        || (orRemains
            && bySquad.size() >= eventRequest.squads().size()
            && unheard().isEmpty()
            && bySquad.values().stream().anyMatch(EventResponse::expired));
  }

  /** The events, if they {@link #suffices suffice}. */
  @Nullable List<EventRange> proof(long limit, boolean orRemains) {
    if (!suffices(limit, orRemains)) {
      return null;
    }
    List<EventRange> events =
        bySquad.values().stream().flatMap(response -> response.events().stream()).toList();
    return EventRange.bridged(EventRange.joined(events), MOST_RANGES);
  }

  void write(ByteWriter out) {
    eventRequest.write(out);
    out.varint(firstWindow).bool(ofRun);
    out.list(bySquad.values(), EventResponse::write);
  }

  static PendingRequest read(ByteReader in) {
    EventRequest eventRequest = EventRequest.read(in);
    PendingRequest pendingRequest = new PendingRequest(eventRequest, in.varint(), in.bool());
    in.list(EventResponse::read).forEach(pendingRequest::accept);
    return pendingRequest;
  }

  private long endOf(EventResponse eventResponse) {
    return eventResponse.toMs() == EventResponse.AS_ASKED
        ? eventRequest.toMs()
        : eventResponse.toMs();
  }
}
