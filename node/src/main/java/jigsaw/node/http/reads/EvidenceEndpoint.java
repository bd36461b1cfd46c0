package jigsaw.node.http.reads;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterClient.Period;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import jigsaw.files.trace.LogLines;
import jigsaw.files.trace.TraceWriter;
import jigsaw.net.NodeIdentity;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Selections;
import jigsaw.operator.proof.Witnesses;
import jigsaw.operator.reconstruction.PeriodReader;
import jigsaw.regions.takeover.AwaitedLogs;
import tools.jackson.core.exc.JacksonIOException;

/** One agent's durable events, as trace lines. A node that holds no replica asks those that do. */
public final class EvidenceEndpoint {
  private static final EvidencePage NO_MORE = new EvidencePage.Events(List.of());

  private final Mission mission;
  private final Supplier<NodeIdentity> identity;
  private final Selections selections;
  private final Supplier<ClusterClient> cluster;
  private final int self;
  private final NodeServices services;
  private final NodeServices.TimeIndex times;
  private final LongSupplier expiredThroughMs;
  private final NodeServices.EvidencePages pages;
  private final NodeServices.MarkerPages markerPages;
  private final IntFunction<CompletableFuture<Optional<LogBase>>> bases;

  public EvidenceEndpoint(
      Mission mission,
      Selections selections,
      NodeServices services,
      Supplier<NodeIdentity> identity,
      Supplier<ClusterClient> cluster,
      int self) {
    this.self = self;
    this.services = services;
    this.cluster = cluster;
    this.identity = identity;
    this.mission = mission;
    this.selections = selections;
    this.times = services.times();
    this.expiredThroughMs = services.expiredThroughMs();
    this.pages = services.evidence();
    this.markerPages = services.markers();
    this.bases = services.bases();
  }

  void evidence(Parameters parameters, Reply reply) throws IOException {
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
    if (parameters.flag(LogPeriods.EDGES).orElse(false)) {
      if (fromSeq != 1 || toSeq != Long.MAX_VALUE) {
        throw ApiException.badRequest("edges goes with times, not with numbers");
      }
      withEdges(agent, new Period(fromMs, toMs), isRelayed(agent, parameters), reply);
      return;
    }
    if (isRelayed(agent, parameters)) {
      Period period = new Period(fromMs, toMs);
      relay(
          lines -> requireWhole(cluster.get().evidence(agent, fromSeq, toSeq, period, lines)),
          reply);
      return;
    }
    // Asked first, since the log may become whole behind the reader.
    AwaitedLogs.State whole =
        reply.await(services.logs().stateOf(agent, fromSeq, toSeq, fromMs, toMs));
    long records = 0;
    RangeSet skipped =
        fromMs > 0 || toMs < Mission.NO_END
            ? reply.await(times.eventsOutside(agent, fromMs, toMs))
            : new RangeSet();
    EvidencePage page = page(agent, skipped.nextAbsent(fromSeq), toSeq, reply);
    TraceWriter trace = new TraceWriter(reply.stream(), mission);
    while (!page.equals(NO_MORE)) {
      long lastSeq = toSeq;
      if (page instanceof EvidencePage.Expired(long first, long last)) {
        if (fromMs <= expiredThroughMs.getAsLong()) {
          reply.line(ExpiredLine.of(name, first, last));
          records++;
        }
        lastSeq = last;
      } else if (page instanceof EvidencePage.Events(List<Event> events)) {
        for (Event event : events) {
          if (isOfPeriod(event, fromMs, toMs)) {
            trace.writeEvidence(agent, event);
            records++;
          }
        }
        trace.flush();
        lastSeq = events.getLast().seq();
      }
      page =
          lastSeq == toSeq ? NO_MORE : page(agent, skipped.nextAbsent(lastSeq + 1), toSeq, reply);
    }
    requireWhole(whole);
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  /** A late record is stamped when it came, which may be long after the event that it holds. */
  private static boolean isOfPeriod(Event event, long fromMs, long toMs) {
    long timeMs = event.timeMs() < toMs ? event.timeMs() : LateRecord.unwrapped(event).timeMs();
    return fromMs <= timeMs && timeMs < toMs;
  }

  /** A period's events, with the last one before it and the first one after. */
  private void withEdges(int agent, Period period, boolean relayed, Reply reply)
      throws IOException {
    if (!relayed) {
      requireWhole(
          reply.await(
              services.logs().stateOf(agent, 1, Long.MAX_VALUE, period.fromMs(), period.toMs())));
    }
    TraceWriter trace = new TraceWriter(reply.stream(), mission);
    long[] records = {0};
    PeriodReader.Sink lines =
        new PeriodReader.Sink() {
          @Override
          public boolean accept(Event event) {
            reply.admitAgain();
            trace.writeEvidence(agent, event);
            records[0]++;
            return true;
          }

          @Override
          public void expired(long firstSeq, long lastSeq) {
            trace.flush();
            try {
              reply.line(ExpiredLine.of(mission.agents().get(agent).name(), firstSeq, lastSeq));
            } catch (IOException e) {
              throw JacksonIOException.construct(e);
            }
            records[0]++;
          }
        };
    try {
      if (!relayed) {
        LogPeriods.readStored(services, agent, period.fromMs(), period.toMs(), lines);
      } else if (!new LogPeriods(services, cluster.get(), self)
          .read(agent, period.fromMs(), Math.min(period.toMs(), Event.MAX_TIME_MS), lines)) {
        throw ApiException.unavailable("no replica of that agent's log answers");
      }
    } finally {
      trace.flush();
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records[0]));
  }

  /**
   * The log as the agent signed it, through its first marker from a window on, or else its last.
   */
  void signedLog(Parameters parameters, Reply reply) throws IOException {
    int agent = chosenLog(parameters);
    int number = parameters.parse("number", Integer::parseUnsignedInt, agent);
    long window = parameters.parse("window", Long::parseLong, Long.MAX_VALUE);
    long after = parameters.parse("after", Long::parseLong, -1L);
    boolean unsealed = parameters.text("unsealed").equals("true");
    if (isRelayed(agent, parameters)) {
      relay(
          lines ->
              cluster
                  .get()
                  .signedLog(cluster.get().mission(), agent, after, window, number, unsealed)
                  .forEach(lines),
          reply);
      return;
    }
    // One that is stood down may never seal again. Its limits say which times are in doubt.
    // The markers say what a restore has lost, so only an epoch that may still run is awaited.
    if (unsealed && !mission.service(agent).standDowns().holds(Event.MAX_TIME_MS)) {
      requireWhole(
          reply.await(
              services.logs().stateOf(agent, 1, Long.MAX_VALUE, Mission.NO_END, Mission.NO_END)));
    }
    // Only a replica that has caught up gives the log's end, so the markers below are all there
    // are.
    page(agent, Long.MAX_VALUE, Long.MAX_VALUE, reply);
    LogReader reader = new LogReader(agent, reply);
    Optional<LogBase> base =
        reply
            .await(bases.apply(agent))
            .filter(own -> !own.expiredEvents().isEmpty())
            .map(own -> own.of(number));
    long records = 0;
    long sentSeq = 0;
    long nextWindow = Math.max(0, after);
    Deque<Marker> markers = new ArrayDeque<>();
    sealed:
    while (nextWindow <= window
        && (!markers.isEmpty()
            || markers.addAll(reply.await(markerPages.from(agent, nextWindow, window))))) {
      Marker marker = markers.removeFirst().of(number);
      boolean skipped = after >= 0 && records == 0;
      sentSeq = skipped ? marker.lastSeq() : sentSeq;
      while (sentSeq < marker.lastSeq()) {
        EvidencePage page = reader.page(sentSeq + 1, marker.lastSeq());
        if (page instanceof EvidencePage.Expired) {
          skipped = true;
          sentSeq = marker.lastSeq();
          continue;
        }
        if (!(page instanceof EvidencePage.Events(List<Event> events))
            || events.isEmpty()
            || events.getFirst().seq() != sentSeq + 1) {
          break sealed;
        }
        reply.line(LogLines.of(new EventBatch(number, events)));
        records++;
        sentSeq = events.getLast().seq();
      }
      Optional<LogBase> here = base.filter(own -> own.marker().window() == marker.window());
      if (!skipped) {
        reply.line(LogLines.of(marker));
        records++;
      }
      if (skipped || here.isPresent()) {
        reply.line(here.map(this::signed).orElseGet(() -> LogLines.of(LogBase.bare(marker))));
        records++;
      }
      nextWindow = marker.window() + 1;
    }
    if (unsealed) {
      records += sendRest(agent, number, sentSeq, nextWindow, reply);
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records));
  }

  /** Reads a log in pieces that are shorter than a page, and asks for each page once. */
  private final class LogReader {
    private final int agent;
    private final Reply reply;
    private List<Event> held = List.of();

    LogReader(int agent, Reply reply) {
      this.agent = agent;
      this.reply = reply;
    }

    EvidencePage page(long fromSeq, long toSeq) throws IOException {
      if (held.isEmpty() || fromSeq < held.getFirst().seq() || fromSeq > held.getLast().seq()) {
        EvidencePage page = EvidenceEndpoint.this.page(agent, fromSeq, Long.MAX_VALUE, reply);
        if (!(page instanceof EvidencePage.Events(List<Event> events))
            || events.isEmpty()
            || events.getFirst().seq() != fromSeq) {
          return page;
        }
        held = events;
      }
      EventBatch all = new EventBatch(agent, held);
      return new EvidencePage.Events(all.slice(fromSeq, Math.min(toSeq, all.lastSeq())).events());
    }
  }

  /** Sends the later events and markers, whatever gaps they have, and returns how many lines. */
  private long sendRest(int agent, int number, long afterSeq, long fromWindow, Reply reply)
      throws IOException {
    // Markers are read first, so that none counts events that arrive meanwhile.
    List<Marker> markers = new ArrayList<>();
    for (long window = fromWindow;
        markers.addAll(reply.await(markerPages.from(agent, window, Long.MAX_VALUE))); ) {
      window = markers.getLast().window() + 1;
    }
    long records = markers.size();
    for (long sentSeq = afterSeq;
        page(agent, sentSeq + 1, Long.MAX_VALUE, reply)
                instanceof EvidencePage.Events(List<Event> events)
            && !events.isEmpty(); ) {
      reply.line(LogLines.of(new EventBatch(number, events)));
      records++;
      sentSeq = events.getLast().seq();
    }
    for (Marker marker : markers) {
      reply.line(LogLines.of(marker.of(number)));
    }
    return records;
  }

  /**
   * The Java client chooses a replica itself and says so. Hence no question goes round in circles.
   */
  private boolean isRelayed(int agent, Parameters parameters) {
    return switch (parameters.text("relay")) {
      case "", "true" -> !cluster.get().replicasOf(agent).contains(self);
      case "false" -> false;
      default -> throw ApiException.badRequest("relay must be true or false");
    };
  }

  private static void requireWhole(AwaitedLogs.State state) {
    if (state == AwaitedLogs.State.UNSURE) {
      throw ApiException.unavailable("this replica cannot compare the log with its peers now");
    }
    requireWhole(state == AwaitedLogs.State.WHOLE);
  }

  private static void requireWhole(boolean whole) {
    if (!whole) {
      throw ApiException.unavailable(ClusterClient.LOG_AWAITED);
    }
  }

  private static void relay(Consumer<Consumer<String>> replica, Reply reply) throws IOException {
    long[] records = {0};
    try {
      replica.accept(
          line -> {
            try {
              reply.line(line);
              records[0]++;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException readerGone) {
      throw readerGone.getCause();
    }
    reply.end(Json.MAPPER.createObjectNode().put("records", records[0]));
  }

  private String signed(LogBase base) {
    NodeIdentity own = identity.get();
    return Witnesses.signedLine(base, own.certificate(), own.key());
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
