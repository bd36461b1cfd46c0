package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.files.Json;
import jigsaw.files.TraceWriter;
import jigsaw.squad.EvidencePage;

/** One agent's durable events, as trace lines. */
final class EvidenceEndpoint {
  private final Mission mission;
  private final Selections selections;
  private final NodeServices.EvidencePages pages;

  EvidenceEndpoint(Mission mission, Selections selections, NodeServices.EvidencePages pages) {
    this.mission = mission;
    this.selections = selections;
    this.pages = pages;
  }

  void evidence(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "agent", "from_seq");
    String name = parameters.text("agent");
    if (name.isEmpty()) {
      throw ApiException.badRequest("the parameter 'agent' is needed");
    }
    int agent = selections.agentNamed(name);
    long fromSeq = parameters.parse("from_seq", Long::parseLong, 1L);
    if (fromSeq < 1) {
      throw ApiException.badRequest("from_seq: events are numbered from 1");
    }
    List<Event> events = page(agent, fromSeq, reply);
    TraceWriter trace = new TraceWriter(reply.stream(), mission);
    long records = 0;
    while (!events.isEmpty()) {
      for (Event event : events) {
        trace.writeEvidence(agent, event);
      }
      trace.flush();
      records += events.size();
      events = page(agent, events.getLast().seq() + 1, reply);
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  private List<Event> page(int agent, long fromSeq, Reply reply) throws IOException {
    return switch (reply.await(pages.from(agent, fromSeq))) {
      case EvidencePage.Events(List<Event> events) -> events;
      case EvidencePage.Unavailable(String reason) -> throw ApiException.unavailable(reason);
    };
  }
}
