package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.query.MissionQueries;
import jigsaw.mission.query.Selection;
import jigsaw.mission.query.VerdictScan;
import jigsaw.net.NodeIdentity;
import jigsaw.operator.proof.StandingClears;

/** Signs, for a proof, which of one place's windows are Clear now and not marked. */
record ClearsEndpoint(
    Selections selections,
    MissionQueries queries,
    LongSupplier clockMs,
    Supplier<NodeIdentity> identity) {
  void clears(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "rule", "place", "from", "to", "fingerprint");
    Selection selection = selections.from(parameters).withBlockersTo(0);
    String fingerprint = parameters.text("fingerprint");
    if (selection.rule() == Selection.EVERY_RULE
        || selection.place().isEmpty()
        || !fingerprint.matches("[0-9a-f]{64}")) {
      throw ApiException.badRequest("a rule, a place and the mission's fingerprint are needed");
    }
    long atMs = clockMs.getAsLong();
    RangeSet clear = new RangeSet();
    RangeSet other = new RangeSet();
    VerdictScan scan = queries.verdicts(selection);
    VerdictScan.Page page;
    do {
      page = reply.awaitDocument(scan.next());
      if (!page.unavailable().isEmpty() || page.unconfirmed()) {
        throw ApiException.unavailable("the shard that decides the place cannot be reached");
      }
      for (Verdict run : page.verdicts()) {
        (run.isAllClear() ? clear : other).add(run.fromMs(), run.toMs() - 1);
      }
    } while (!page.last());
    NodeIdentity own = identity.get();
    reply.document(
        new StandingClears(
                fingerprint,
                selections.rule(parameters),
                selection.place(),
                clear.minus(other),
                atMs)
            .signedBy(own.certificate(), own.key()));
  }
}
