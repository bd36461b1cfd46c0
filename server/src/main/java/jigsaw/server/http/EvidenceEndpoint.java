package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.files.Json;
import jigsaw.files.LogLines;
import jigsaw.files.TraceWriter;
import jigsaw.squad.EvidencePage;

/** One agent's durable events, as trace lines. */
final class EvidenceEndpoint {
  private final Mission mission;
  private final Selections selections;
  private final NodeServices.EvidencePages pages;
  private final NodeServices.MarkerPages markerPages;

  EvidenceEndpoint(Mission mission, Selections selections, NodeServices services) {
    this.mission = mission;
    this.selections = selections;
    this.pages = services.evidence();
    this.markerPages = services.markers();
  }

  void evidence(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "agent", "log", "from_seq", "to_seq");
    String name = parameters.text("agent");
    if (name.isEmpty()) {
      throw ApiException.badRequest("the parameter 'agent' is needed");
    }
    int log = parameters.parse("log", Integer::parseInt, 0);
    int agent = log == 0 ? selections.agentNamed(name) : selections.logNamed(name, log);
    long fromSeq = parameters.parse("from_seq", Long::parseLong, 1L);
    if (fromSeq < 1) {
      throw ApiException.badRequest("from_seq: events are numbered from 1");
    }
    long toSeq = parameters.parse("to_seq", Long::parseLong, Long.MAX_VALUE);
    List<Event> events = page(agent, fromSeq, toSeq, reply);
    TraceWriter trace = new TraceWriter(reply.stream(), mission);
    long records = 0;
    while (!events.isEmpty()) {
      for (Event event : events) {
        trace.writeEvidence(agent, event);
      }
      trace.flush();
      records += events.size();
      events = page(agent, events.getLast().seq() + 1, toSeq, reply);
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  /**
   * The log as the agent signed it, through its first marker from a window on, or else its last.
   */
  void signedLog(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "agent", "window");
    int agent = selections.agentNamed(parameters.text("agent"));
    long window = parameters.parse("window", Long::parseLong, Long.MAX_VALUE);
    // Only a reconciled replica of the squad answers this, so the markers below are all there are.
    page(agent, 1, 1, reply);
    long records = 0;
    long sentSeq = 0;
    long nextWindow = 0;
    Deque<Marker> markers = new ArrayDeque<>();
    while (nextWindow <= window
        && (!markers.isEmpty()
            || markers.addAll(reply.await(markerPages.from(agent, nextWindow))))) {
      Marker marker = markers.removeFirst();
      while (sentSeq < marker.lastSeq()) {
        List<Event> events = page(agent, sentSeq + 1, marker.lastSeq(), reply);
        if (events.isEmpty() || events.getFirst().seq() != sentSeq + 1) {
          reply.end(Json.MAPPER.createObjectNode().put("records", records));
          return;
        }
        reply.line(LogLines.of(new EventBatch(agent, events)));
        records++;
        sentSeq = events.getLast().seq();
      }
      reply.line(LogLines.of(marker));
      records++;
      nextWindow = marker.window() + 1;
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  private List<Event> page(int agent, long fromSeq, long toSeq, Reply reply) throws IOException {
    if (fromSeq > toSeq) {
      return List.of();
    }
    return switch (reply.await(pages.from(agent, fromSeq))) {
      case EvidencePage.Events(List<Event> events) ->
          events.stream().takeWhile(event -> event.seq() <= toSeq).toList();
      case EvidencePage.Unavailable(String reason) -> throw ApiException.unavailable(reason);
    };
  }
}
