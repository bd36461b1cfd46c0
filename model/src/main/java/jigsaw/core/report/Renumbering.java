package jigsaw.core.report;

import java.util.List;
import jigsaw.core.verdict.EventRange;

/**
 * Turns what squads and shards tell each other into the numbers of another mission. Each region
 * numbers its own slice, so all that crosses a border passes through here.
 *
 * <p>Each method takes its record apart whole, and each {@link Fact} must say how it is renumbered.
 * So nothing can be added to a report without the compiler asking what becomes of it.
 *
 * <p>One object serves the items of one rule and place.
 */
public interface Renumbering {
  int rule();

  int place();

  /** The version of the mission for which the result holds. */
  int changeNumber();

  int agent(int agent);

  int squad(int squad);

  /** For the version of the revocation that the agent's key is known to have survived, or 0. */
  int vouchedIn(int agent, int version);

  /** Outlines are left out. They speak of the future, and of agents that they do not name. */
  default Report of(Report report) {
    return switch (report) {
      case Report(var facts, var doubts, var breaches, var coverage, List<Outline> _) ->
          new Report(
              facts.stream().map(fact -> fact.renumbered(this)).toList(),
              doubts.stream().map(this::of).toList(),
              breaches.stream().map(this::of).toList(),
              coverage.stream().map(this::of).toList());
    };
  }

  default Doubt of(Doubt doubt) {
    return doubt.renumbered(
        rule(), agent(doubt.agent()), doubt.place() == Doubt.ANY_PLACE ? Doubt.ANY_PLACE : place());
  }

  /** It must hold by the latest version of its own mission. */
  default Breach of(Breach breach) {
    return switch (breach) {
      case Breach(int agent, long window, var limit, var events, int _, var pieces) ->
          new Breach(
              agent(agent),
              window,
              limit,
              ofEvents(events),
              LaterOrders.ANY_VERSION,
              pieces instanceof Breach.Pieces(int _, int _, long fromMs, long first, long last)
                  ? new Breach.Pieces(rule(), place(), fromMs, first, last)
                  : null);
    };
  }

  default Coverage of(Coverage entry) {
    return switch (entry) {
      case Coverage(
              int agent,
              long markedEndMs,
              long offUntilMs,
              long sealedSeq,
              var anchor,
              var received,
              long heldEndMs,
              long heldSeq,
              long strayedSeq,
              var fault,
              int _,
              int _,
              var disproof) ->
          new Coverage(
              agent(agent),
              markedEndMs,
              offUntilMs,
              sealedSeq,
              anchor,
              received,
              heldEndMs,
              heldSeq,
              strayedSeq,
              fault,
              changeNumber(),
              changeNumber(),
              disproof);
    };
  }

  default EventRequest of(EventRequest request) {
    return switch (request) {
      case EventRequest(
              int _,
              int _,
              long window,
              long fromMs,
              long toMs,
              var squads,
              var events) ->
          new EventRequest(
              rule(),
              place(),
              window,
              fromMs,
              toMs,
              squads.stream().map(this::squad).toList(),
              ofEvents(events));
    };
  }

  default EventResponse of(EventResponse response) {
    return switch (response) {
      case EventResponse(
              int _,
              int _,
              long window,
              int squad,
              long amount,
              var events,
              boolean expired,
              long toMs) ->
          new EventResponse(
              rule(), place(), window, squad(squad), amount, ofEvents(events), expired, toMs);
    };
  }

  default ProvedViolation of(ProvedViolation proof) {
    return switch (proof) {
      case ProvedViolation(int _, int _, long fromWindow, long toWindow, var events) ->
          new ProvedViolation(rule(), place(), fromWindow, toWindow, ofEvents(events));
    };
  }

  default List<EventRange> ofEvents(List<EventRange> events) {
    return EventRange.joined(
        events.stream()
            .map(range -> new EventRange(agent(range.agent()), range.first(), range.last()))
            .toList());
  }
}
