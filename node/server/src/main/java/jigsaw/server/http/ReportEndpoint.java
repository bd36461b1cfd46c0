package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.net.NodeIdentity;
import jigsaw.operator.proof.ReportPage;
import jigsaw.operator.proof.ReportSignatures;
import jigsaw.server.far.KnownSlice;

/** Writes a report's page from this node's own reading of the verdicts, and signs it. */
record ReportEndpoint(
    Gateway gateway,
    VerdictEndpoint verdicts,
    LongSupplier clockMs,
    Supplier<NodeIdentity> identity) {
  void report(Context request, Reply reply) throws IOException {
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
    Signing page =
        new Signing(
            reply, ReportPage.head(own.mission().name(), describe(given, places), fromMs, toMs));
    for (String place : places) {
      Parameters one =
          given.with("place", place).with("from", fromMs).with("to", toMs).with("missing", false);
      VerdictEndpoint.Gaps gaps =
          verdicts.scan(gateway.toPlace(scope, place), one, List.of(), reply, page);
      if (gaps.unconfirmed() || !gaps.regionsAway().isEmpty()) {
        throw notWhole();
      }
    }
    page.write(page.rows.foot());
    NodeIdentity node = identity.get();
    reply.end(ReportSignatures.sign(page.signatures.digest(), node.certificate(), node.key()));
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

  private static final class Signing implements ProofOverlay.Sink {
    final ReportPage rows = new ReportPage();
    final ReportSignatures signatures = new ReportSignatures();
    private final Reply reply;

    /** The head waits here, so that an unknown name can still get its own status. */
    private final List<String> unwritten;

    Signing(Reply reply, List<String> head) {
      this.reply = reply;
      unwritten = new ArrayList<>(head);
    }

    @Override
    public void verdicts(VerdictJson names, List<Verdict> records) throws IOException {
      for (Verdict record : records) {
        if (record.isUnavailable()) {
          unavailable(names, record.subject());
        } else if (record.rule() != Verdict.LIMITS) {
          write(rows.add(names.mission(), record));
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

    void write(List<String> lines) throws IOException {
      unwritten.addAll(lines);
      for (String line : unwritten) {
        signatures.add(line);
        reply.line(Json.MAPPER.writeValueAsBytes(Map.of("html", line)));
      }
      unwritten.clear();
    }
  }
}
