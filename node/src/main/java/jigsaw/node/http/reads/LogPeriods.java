package jigsaw.node.http.reads;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.ExpiredLine;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.operator.explain.EvidenceLines;
import jigsaw.operator.reconstruction.PeriodReader;
import jigsaw.regions.takeover.AwaitedLogs;
import tools.jackson.databind.JsonNode;

/**
 * Reads a period of this region's logs: from this node's store if it can, or else from a replica.
 */
final class LogPeriods implements PeriodReader {
  /** Asks {@code /v1/evidence} for what {@link #readStored} gives. */
  static final String EDGES = "edges";

  private final NodeServices services;
  private final ClusterClient cluster;
  private final int self;

  /** The nodes that have failed, which are asked last. */
  private final Set<Integer> failed = new HashSet<>();

  LogPeriods(NodeServices services, ClusterClient cluster, int self) {
    this.services = services;
    this.cluster = cluster;
    this.self = self;
  }

  @Override
  public boolean read(int agent, long fromMs, long toMs, Sink sink) {
    Progress progress = new Progress(sink);
    for (int node :
        cluster.replicasOf(agent).stream()
            .sorted(Comparator.comparing(failed::contains).thenComparing(one -> !one.equals(self)))
            .toList()) {
      try {
        if (node == self) {
          readStored(services, agent, fromMs, toMs, progress);
          AwaitedLogs.State state =
              Reply.awaitSilently(services.logs().stateOf(agent, 1, Long.MAX_VALUE, fromMs, toMs));
          if (state != AwaitedLogs.State.UNSURE) {
            return state == AwaitedLogs.State.WHOLE;
          }
          failed.add(node);
          continue;
        }
        // Most agents turn out to be far away, and a stream is costly to break off.
        relay(node, agent, fromMs, fromMs + 1, progress);
        if (progress.wantsMore) {
          relay(node, agent, fromMs, toMs, progress);
        }
        return true;
      } catch (IOException | RefusedException | ApiException e) {
        failed.add(node);
      }
    }
    return false;
  }

  /** Reads a page at a time, each of which waits its turn behind the squads' live work. */
  static void readStored(NodeServices services, int agent, long fromMs, long toMs, Sink sink) {
    RangeSet earlier =
        Reply.awaitSilently(services.times().eventsOutside(agent, fromMs, Mission.NO_END));
    Event before = null;
    boolean begun = false;
    for (long seq = 1; ; ) {
      seq = begun ? seq : Math.max(seq, earlier.nextAbsent(seq) - 1);
      switch (Reply.awaitSilently(services.evidence().from(agent, seq))) {
        case EvidencePage.Unavailable(String reason) -> throw ApiException.unavailable(reason);
        case EvidencePage.Expired(long first, long last) -> {
          Optional.ofNullable(before).ifPresent(sink::accept);
          before = null;
          sink.expired(first, last);
          seq = last + 1;
        }
        case EvidencePage.Events(List<Event> events) -> {
          if (events.isEmpty()) {
            Optional.ofNullable(before).ifPresent(sink::accept);
            return;
          }
          for (Event event : events) {
            if (!begun && event.timeMs() < fromMs) {
              before = event;
              continue;
            }
            Optional.ofNullable(before).ifPresent(sink::accept);
            before = null;
            begun = true;
            if (!sink.accept(event) || event.timeMs() >= toMs) {
              return;
            }
          }
          seq = events.getLast().seq() + 1;
        }
      }
    }
  }

  private void relay(int node, int agent, long fromMs, long toMs, Sink sink) throws IOException {
    cluster.streamOf(
        node,
        text -> {
          JsonNode line = Json.MAPPER.readTree(text);
          if (ExpiredLine.matches(line)) {
            sink.expired(ExpiredLine.first(line), ExpiredLine.last(line));
          } else {
            sink.accept(EvidenceLines.storedEventOf(line));
          }
        },
        "evidence",
        "agent",
        cluster.mission().agents().get(agent).name(),
        "log",
        Integer.toString(cluster.mission().logNumber(agent)),
        "relay",
        "false",
        EDGES,
        "true",
        "from",
        Times.format(fromMs),
        "to",
        Times.format(toMs));
  }

  /** Passes each event on once, however many answers hold it. */
  private static final class Progress implements Sink {
    private final Sink sink;
    private long throughSeq;
    private boolean wantsMore = true;

    Progress(Sink sink) {
      this.sink = sink;
    }

    @Override
    public boolean accept(Event event) {
      if (wantsMore && event.seq() > throughSeq) {
        throughSeq = event.seq();
        wantsMore = sink.accept(event);
      }
      return wantsMore;
    }

    @Override
    public void expired(long firstSeq, long lastSeq) {
      if (wantsMore && lastSeq > throughSeq) {
        throughSeq = lastSeq;
        sink.expired(firstSeq, lastSeq);
      }
    }
  }
}
