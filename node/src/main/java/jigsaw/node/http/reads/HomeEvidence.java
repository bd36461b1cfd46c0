package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.regions.reads.FarAnswer;
import jigsaw.regions.reads.WrittenPieces;

/** Sends a request for an agent's evidence to the region that keeps it. */
public final class HomeEvidence {
  private static final String EVIDENCE = "evidence";
  private static final String LOG = "log";

  private final Gateway gateway;
  private final Supplier<EvidenceEndpoint> own;

  public HomeEvidence(Gateway gateway, Supplier<EvidenceEndpoint> own) {
    this.gateway = gateway;
    this.own = own;
    for (String route : List.of(EVIDENCE, LOG)) {
      gateway.defineLong(
          route,
          (_, parameters) ->
              new WrittenPieces(
                  out -> Reply.serve(out, reply -> answerHere(route, parameters, reply))));
      gateway.needNoShard(route);
    }
  }

  public void evidence(Context request, Reply reply) throws IOException {
    answer(
        EVIDENCE,
        new Parameters(
            request,
            "agent",
            "log",
            "from_seq",
            "to_seq",
            "from",
            "to",
            LogPeriods.EDGES,
            "relay",
            Gateway.REGION),
        reply);
  }

  public void signedLog(Context request, Reply reply) throws IOException {
    answer(
        LOG,
        new Parameters(
            request,
            "agent",
            "log",
            "after",
            "window",
            "number",
            "unsealed",
            "relay",
            Gateway.REGION),
        reply);
  }

  private void answer(String route, Parameters parameters, Reply reply) throws IOException {
    ReaderScope scope = gateway.scope(parameters);
    Rights.requireAgent(parameters.caller(), parameters.text("agent"), gateway.known());
    String home =
        scope.isRegional() ? gateway.known().homeOfAgent(scope, parameters.text("agent")) : "";
    if (home.equals(gateway.known().own())) {
      answerHere(route, parameters, reply);
      return;
    }
    try (FarAnswer answer = gateway.open(home, scope, route, parameters.with("relay", true))) {
      while (answer.hasNext()) {
        byte[] lines = reply.await(Background.inBackground(answer::next));
        reply.stream().write(lines);
      }
    }
  }

  private void answerHere(String route, Parameters parameters, Reply reply) throws IOException {
    if (route.equals(LOG)) {
      own.get().signedLog(parameters, reply);
    } else {
      own.get().evidence(parameters, reply);
    }
  }
}
