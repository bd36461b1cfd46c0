package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jigsaw.client.VerdictQuery;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.RegionScan;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;
import tools.jackson.databind.node.ObjectNode;

/** The present verdicts of each place. */
public final class VerdictEndpoint {
  private static final String ROUTE = "verdicts";

  /** A region's scan, with its first page. */
  private record Begun(String region, boolean away, RegionScan scan, RegionScan.Named first) {}

  /** What a scan may lack: places that were added lately, and those of regions that are away. */
  record Gaps(boolean unconfirmed, List<String> regionsAway) {}

  private final Gateway gateway;
  private final RollupEndpoint rollups;

  public VerdictEndpoint(Gateway gateway) {
    this.gateway = gateway;
    rollups = new RollupEndpoint(gateway);
    gateway.defineLong(ROUTE, (view, parameters) -> scanOf(view, parameters).pieces());
  }

  public void verdicts(Context request, Reply reply) throws IOException {
    Parameters given =
        new Parameters(
            request,
            "rule",
            "place",
            "from",
            "to",
            "rollup",
            "name",
            "missing",
            "format",
            "cursor",
            Gateway.REGION);
    ReaderScope scope = gateway.toPlace(gateway.scope(given), given.text("place"));
    gateway.requirePlace(scope, given);
    Parameters parameters = gateway.withFixedTimes(scope, given);
    boolean brief =
        switch (parameters.text("format")) {
          case "", "json" -> false;
          case "brief" -> true;
          default -> throw ApiException.badRequest("format must be json or brief");
        };
    List<RegionCursors.Proof> seen =
        parameters.parse("cursor", text -> Cursor.parse(text).regional().shownProofs(), List.of());
    if (parameters.text("rollup").isEmpty()) {
      if (!parameters.text("name").isEmpty()) {
        throw ApiException.badRequest("a name goes only with a roll-up by squad, region or agent");
      }
      Writer out = new Writer(reply, brief);
      TwinBreaches once = new TwinBreaches(out);
      Gaps gaps = scan(scope, parameters, seen, reply, once);
      once.finish();
      ObjectNode summary =
          summary(
              out.records, Math.max(gaps.unconfirmed ? 1 : 0, out.unavailable), gaps.regionsAway);
      reply.end(gaps.unconfirmed ? summary.put("more_places_possible", true) : summary);
    } else if (brief || !parameters.text("cursor").isEmpty()) {
      throw ApiException.badRequest(
          brief ? "a roll-up has no brief format" : "a roll-up takes no cursor");
    } else {
      rollups.rollUp(scope, parameters, reply);
    }
  }

  /** Not Unknown: a reader may already have been shown these windows as decided. */
  static ObjectNode markUnavailable(ObjectNode record) {
    record.remove(List.of("evidence", "at_risk"));
    return record.put("answer", VerdictQuery.UNAVAILABLE);
  }

  static ObjectNode summary(long records, long unavailable, List<String> regionsAway) {
    ObjectNode summary =
        Json.MAPPER
            .createObjectNode()
            .put("records", records)
            .put(VerdictQuery.UNAVAILABLE, unavailable);
    regionsAway.forEach(
        region -> summary.withArrayProperty(RegionPart.UNAVAILABLE_REGIONS).add(region));
    return summary;
  }

  Gaps scan(
      ReaderScope scope,
      Parameters parameters,
      List<RegionCursors.Proof> seen,
      Reply reply,
      ProofOverlay.Sink out)
      throws IOException {
    List<RegionScan> opened = new CopyOnWriteArrayList<>();
    try {
      List<Begun> regions =
          reply.await(Background.inBackground(() -> begin(scope, parameters, opened)));
      ProofOverlay overlay = new ProofOverlay(seen, out);
      boolean unconfirmed = false;
      // One of several provers may own a place at which the next has a proof.
      List<RegionScan.Named> held = new ArrayList<>();
      for (Begun region : regions) {
        boolean early =
            scope.provers().contains(region.region)
                && !region.region.equals(scope.provers().getLast());
        for (RegionScan.Named named = region.first; ; named = reply.await(region.scan.next())) {
          overlay.addProofs(named.slice().json(), named.page());
          if (early) {
            held.add(named);
          } else {
            overlay.addOwn(named.slice().json(), named.page());
          }
          unconfirmed |= named.page().unconfirmed();
          if (named.page().last()) {
            break;
          }
        }
      }
      for (RegionScan.Named named : held) {
        overlay.addOwn(named.slice().json(), named.page());
      }
      overlay.finish();
      return new Gaps(
          unconfirmed, regions.stream().filter(Begun::away).map(Begun::region).toList());
    } finally {
      opened.forEach(RegionScan::close);
    }
  }

  private List<Begun> begin(ReaderScope scope, Parameters parameters, List<RegionScan> opened) {
    return gateway.gather(
        scope,
        region ->
            Background.inBackground(
                () -> {
                  RegionScan scan = open(region, scope, parameters);
                  opened.add(scan);
                  return new Begun(region, false, scan, scan.next().join());
                }),
        view -> {
          RegionScan scan = scanOf(view, parameters);
          return new Begun(view.region(), true, scan, scan.next().join());
        });
  }

  /** One region's records, its proofs at others' places too if the scope shows those. It blocks. */
  public RegionScan open(String region, ReaderScope scope, Parameters parameters) {
    return region.equals(gateway.known().own())
        ? scanOf(gateway.viewpoint(region, scope.outlookOf(region)), parameters)
        : RegionScan.of(
            gateway.open(region, scope, ROUTE, parameters), region, gateway.known().shelf());
  }

  private RegionScan scanOf(Viewpoint view, Parameters parameters) {
    VerdictScan scan = view.queries().verdicts(gateway.selections(view.slice()).from(parameters));
    return () ->
        scan.next()
            .thenApplyAsync(
                page ->
                    new RegionScan.Named(view.slice(), view.seesAll() ? page : page.within(view)),
                Thread::startVirtualThread);
  }

  private static final class Writer implements ProofOverlay.Sink {
    final Reply reply;
    final boolean brief;
    long records;
    long unavailable;

    Writer(Reply reply, boolean brief) {
      this.reply = reply;
      this.brief = brief;
    }

    @Override
    public void verdicts(VerdictJson names, List<Verdict> verdicts) throws IOException {
      records += verdicts.size();
      if (brief) {
        reply.lines(BriefRecords.lines(verdicts, _ -> null, names));
        return;
      }
      for (Verdict verdict : verdicts) {
        reply.line(names.bytesOf(verdict, null));
      }
    }

    @Override
    public void unavailable(VerdictJson names, Verdict.Subject windows) throws IOException {
      records++;
      unavailable++;
      Verdict blank = Verdict.unknown(windows, Evidence.INCOMPLETE, List.of(), true);
      reply.line(markUnavailable(names.toJson(blank, null)).toString());
    }
  }
}
