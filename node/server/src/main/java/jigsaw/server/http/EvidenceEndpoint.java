package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import jigsaw.files.trace.LogLines;
import jigsaw.files.trace.TraceWriter;
import jigsaw.mission.query.MissionQueries;
import jigsaw.mission.query.Selection;
import jigsaw.mission.query.VerdictScan;
import jigsaw.squad.query.EvidencePage;

/** One agent's durable events, as trace lines. */
final class EvidenceEndpoint {
  private static final EvidencePage NO_MORE = new EvidencePage.Events(List.of());

  private static final long SEEK_STEP = 1000;

  private final Mission mission;
  private final Selections selections;
  private final MissionQueries queries;
  private final NodeServices.EvidencePages pages;
  private final NodeServices.MarkerPages markerPages;
  private final IntFunction<CompletableFuture<Optional<LogBase>>> bases;

  EvidenceEndpoint(Mission mission, Selections selections, NodeServices services) {
    this.mission = mission;
    this.selections = selections;
    this.queries = services.queries();
    this.pages = services.evidence();
    this.markerPages = services.markers();
    this.bases = services.bases();
  }

  void evidence(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, "agent", "log", "from_seq", "to_seq", "from", "to");
    String name = parameters.text("agent");
    if (name.isEmpty()) {
      throw ApiException.badRequest("the parameter 'agent' is needed");
    }
    int agent = chosenLog(parameters);
    long fromSeq = parameters.parse("from_seq", Long::parseLong, 1L);
    if (fromSeq < 1) {
      throw ApiException.badRequest("from_seq: events are numbered from 1");
    }
    long toSeq = parameters.parse("to_seq", Long::parseLong, Long.MAX_VALUE);
    long fromMs = selections.time(parameters, "from", 0);
    long toMs = selections.time(parameters, "to", Mission.NO_END);
    if (toMs <= fromMs) {
      throw ApiException.badRequest("'to' must be later than 'from'");
    }
    long records = 0;
    boolean inOrder = (fromMs > 0 || toMs < Mission.NO_END) && keptItsLimits(agent, reply);
    long firstSeq = inOrder ? seek(agent, fromSeq, toSeq, fromMs, reply) : fromSeq;
    EvidencePage page = page(agent, firstSeq, toSeq, reply);
    TraceWriter trace = new TraceWriter(reply.stream(), mission);
    while (!page.equals(NO_MORE)) {
      long lastSeq = toSeq;
      if (page instanceof EvidencePage.Expired(long first, long last)) {
        reply.line(ExpiredLine.of(name, first, last));
        records++;
        lastSeq = last;
      } else if (page instanceof EvidencePage.Events(List<Event> events)) {
        for (Event event : events) {
          if (event.timeMs() >= fromMs && event.timeMs() < toMs) {
            trace.writeEvidence(agent, event);
            records++;
          }
        }
        trace.flush();
        lastSeq = inOrder && events.getFirst().timeMs() >= toMs ? toSeq : events.getLast().seq();
      }
      page = lastSeq == toSeq ? NO_MORE : page(agent, lastSeq + 1, toSeq, reply);
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  /**
   * The log as the agent signed it, through its first marker from a window on, or else its last.
   */
  void signedLog(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "agent", "log", "window");
    int agent = chosenLog(parameters);
    long window = parameters.parse("window", Long::parseLong, Long.MAX_VALUE);
    // Only a reconciled replica of the squad answers this, so the markers below are all there are.
    page(agent, 1, 1, reply);
    Optional<LogBase> base =
        reply.await(bases.apply(agent)).filter(own -> !own.expiredEvents().isEmpty());
    long records = 0;
    long sentSeq = 0;
    long nextWindow = 0;
    Deque<Marker> markers = new ArrayDeque<>();
    while (nextWindow <= window
        && (!markers.isEmpty()
            || markers.addAll(reply.await(markerPages.from(agent, nextWindow))))) {
      Marker marker = markers.removeFirst();
      boolean skipped = false;
      while (sentSeq < marker.lastSeq()) {
        EvidencePage page = page(agent, sentSeq + 1, marker.lastSeq(), reply);
        if (page instanceof EvidencePage.Expired) {
          skipped = true;
          sentSeq = marker.lastSeq();
          continue;
        }
        if (!(page instanceof EvidencePage.Events(List<Event> events))
            || events.isEmpty()
            || events.getFirst().seq() != sentSeq + 1) {
          reply.end(Json.MAPPER.createObjectNode().put("records", records));
          return;
        }
        reply.line(LogLines.of(new EventBatch(agent, events)));
        records++;
        sentSeq = events.getLast().seq();
      }
      Optional<LogBase> here = base.filter(own -> own.marker().window() == marker.window());
      if (!skipped) {
        reply.line(LogLines.of(marker));
        records++;
      }
      if (skipped || here.isPresent()) {
        reply.line(LogLines.of(here.orElse(LogBase.bare(marker))));
        records++;
      }
      nextWindow = marker.window() + 1;
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  /**
   * Whether its log is known to be in time order. A clock that ran backwards breaks its limits, but
   * the Violation names only the first limit broken in its window, so any one counts.
   */
  private boolean keptItsLimits(int agent, Reply reply) throws IOException {
    String name = mission.agents().get(agent).name();
    VerdictScan scan = queries.verdicts(new Selection(Verdict.LIMITS, name, 0, Mission.NO_END));
    VerdictScan.Page page;
    do {
      page = reply.await(scan.next());
      if (!page.unavailable().isEmpty()
          || page.verdicts().stream().anyMatch(one -> one.answer() == Answer.VIOLATION)) {
        return false;
      }
    } while (!page.last());
    return true;
  }

  /**
   * A number before which all events are earlier than the time, found by bisection. It rests on the
   * agent's clock never having run backwards.
   */
  private long seek(int agent, long fromSeq, long toSeq, long timeMs, Reply reply)
      throws IOException {
    long low = fromSeq;
    long high = timeMs == 0 ? low : Math.min(toSeq, Long.MAX_VALUE / 4);
    for (long step = SEEK_STEP; high - low > SEEK_STEP; step = Math.min(2 * step, high)) {
      long probe = low + Math.min(step, (high - low) / 2);
      EvidencePage page = page(agent, probe, high, reply);
      while (page instanceof EvidencePage.Expired expired) {
        page = page(agent, expired.last() + 1, high, reply);
      }
      List<Event> events = ((EvidencePage.Events) page).events();
      if (!events.isEmpty() && events.getFirst().timeMs() < timeMs) {
        low = events.getFirst().seq();
      } else {
        high = probe;
      }
    }
    return low;
  }

  /** An agent that was enrolled again has several logs. Its latest is meant unless one is named. */
  private int chosenLog(Parameters parameters) {
    String name = parameters.text("agent");
    int log = parameters.parse("log", Integer::parseInt, 0);
    return log == 0 ? selections.agentNamed(name) : selections.logNamed(name, log);
  }

  private EvidencePage page(int agent, long fromSeq, long toSeq, Reply reply) throws IOException {
    if (fromSeq > toSeq) {
      return NO_MORE;
    }
    return switch (reply.await(pages.from(agent, fromSeq))) {
      case EvidencePage.Events(List<Event> events) ->
          new EvidencePage.Events(
              events.stream().takeWhile(event -> event.seq() <= toSeq).toList());
      case EvidencePage.Expired(long first, long last) ->
          first > toSeq ? NO_MORE : new EvidencePage.Expired(first, Math.min(last, toSeq));
      case EvidencePage.Unavailable(String reason) -> throw ApiException.unavailable(reason);
    };
  }
}
