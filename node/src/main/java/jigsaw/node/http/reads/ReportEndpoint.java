package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.net.NodeIdentity;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.proof.ReportSignatures;
import jigsaw.operator.report.ReportPage;
import jigsaw.regions.reads.KnownSlice;

/** Writes a report's page from this node's own reading of the verdicts, and signs it. */
public record ReportEndpoint(
    Gateway gateway,
    VerdictEndpoint verdicts,
    RegionLists lists,
    LongSupplier clockMs,
    Supplier<NodeIdentity> identity) {
  public void report(Context request, Reply reply) throws IOException {
    Parameters given = new Parameters(request, "rule", "place", "from", "to", Gateway.REGION);
    if (given.text("rule").equals(Names.LIMITS)) {
      throw ApiException.badRequest("a signed report is about places, and names no agent");
    }
    ReaderScope scope = gateway.scope(given);
    List<String> places = Stream.of(given.text("place").split("\n", -1)).distinct().toList();
    places.forEach(place -> gateway.requirePlace(scope, given.with("place", place)));
    KnownSlice own = gateway.known().slice(gateway.known().own());
    Parameters period = gateway.selections(own).withFixedTimes(given);
    long fromMs = period.parse("from", Times::parse, own.mission().startsMs());
    long toMs = period.parse("to", Times::parse, clockMs.getAsLong());
    if (toMs > clockMs.getAsLong() || toMs <= fromMs) {
      throw ApiException.badRequest(
          "a signed report's period must end after it starts, and by now");
    }
    Mission mission = own.mission();
    ReportPage page =
        new ReportPage(
            mission.startOf(mission.windowOf(fromMs)), mission.endOf(mission.windowOf(toMs - 1)));
    Set<String> regions = new TreeSet<>();
    for (String place : places) {
      Parameters one =
          given.with("place", place).with("from", fromMs).with("to", toMs).with("missing", false);
      ReaderScope its = gateway.toPlace(scope, place);
      VerdictEndpoint.Gaps gaps = verdicts.scan(its, one, List.of(), reply, new Rows(page));
      if (gaps.unconfirmed() || !gaps.regionsAway().isEmpty()) {
        throw notWhole();
      }
      regions.addAll(its.regions());
    }
    List<String> lines = new ArrayList<>(page.head(mission.name(), describe(given, places)));
    lines.addAll(
        reply.await(Background.inBackground(() -> bodyOf(page, given, places, scope, regions))));
    ReportSignatures signatures = new ReportSignatures();
    for (String line : lines) {
      signatures.add(line);
      reply.line(Json.MAPPER.writeValueAsBytes(Map.of("html", line)));
    }
    NodeIdentity node = identity.get();
    reply.end(ReportSignatures.sign(signatures.digest(), node.certificate(), node.key()));
  }

  /** Call it once the page has its verdicts, which came from those regions. It may block. */
  private List<String> bodyOf(
      ReportPage page,
      Parameters given,
      List<String> places,
      ReaderScope scope,
      Set<String> regions) {
    List<Mission> shown = new ArrayList<>();
    for (String region : regions) {
      Viewpoint view = gateway.viewpoint(region, scope.outlookOf(region));
      Mission slice = view.mission();
      shown.add(gateway.missionFor(given.caller(), scope.named(), slice));
      includeAskedPlaces(page, given.text("rule"), Unicode.composed(places), slice, view);
    }
    // The entries from before a split are listed under the region that it was made from.
    boolean split = regions.stream().anyMatch(region -> sliceOf(region).homes().inherited());
    return page.body(
        shown,
        () -> gateway.slicesOfAll(regions),
        homes ->
            lists.auditEntries(
                given, region -> split || homes.contains(region) || regions.contains(region)));
  }

  private Mission sliceOf(String region) {
    return gateway.known().slice(region).mission();
  }

  private static void includeAskedPlaces(
      ReportPage page, String ruleName, Set<String> places, Mission slice, Viewpoint view) {
    for (int rule = 0; rule < slice.rules().size(); rule++) {
      RuleSpec spec = slice.rules().get(rule);
      for (int place = 0; place < spec.places().size(); place++) {
        String name = spec.places().get(place).name();
        if ((ruleName.isEmpty() || Unicode.same(ruleName, spec.name()))
            && (places.contains("") || places.contains(Unicode.composed(name)))
            && !slice.isForeign(rule, place)
            && view.holds(rule, place)) {
          page.include(spec.name(), name);
        }
      }
    }
  }

  /** A reader must be able to tell what was left out. */
  private String describe(Parameters given, List<String> places) {
    List<String> regions =
        Rights.regions(given.caller(), given.text(Gateway.REGION), gateway.known());
    return (given.text("rule").isEmpty() ? "every rule" : "the rule " + given.text("rule"))
        + (places.contains("") ? " at every place" : " at " + String.join(", ", places))
        + (regions.isEmpty() ? "" : ", as far as seen by " + String.join(" and ", regions));
  }

  private static ApiException notWhole() {
    return ApiException.unavailable("some of its verdicts are unavailable");
  }

  private record Rows(ReportPage page) implements ProofOverlay.Sink {
    @Override
    public void verdicts(VerdictJson names, List<Verdict> records) {
      for (Verdict record : records) {
        if (record.isUnavailable()) {
          unavailable(names, record.subject());
        } else if (record.rule() != Verdict.LIMITS) {
          page.add(names.mission(), record);
        }
      }
    }

    @Override
    public void unavailable(VerdictJson names, Verdict.Subject windows) {
      if (windows.rule() != Verdict.LIMITS) {
        throw ApiException.unavailable(
            "its verdicts at %s from %s to %s are unavailable. Ask again when they are back, or for the periods before and after"
                .formatted(
                    names
                        .mission()
                        .rules()
                        .get(windows.rule())
                        .places()
                        .get(windows.place())
                        .name(),
                    Instant.ofEpochMilli(windows.fromMs()),
                    Instant.ofEpochMilli(windows.toMs())));
      }
    }
  }
}
