package jigsaw.cli.shift;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.InputException;
import jigsaw.operator.explain.Explainer;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.proof.ProofTerms;
import jigsaw.operator.proof.Prover;
import jigsaw.operator.proof.RegionTerms;
import jigsaw.operator.proof.Verifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "prove",
    description = "Writes a proof from which anyone can check a place's Clears and Violations.")
public final class ProveCommand implements Callable<Integer> {
  private static final String OR_REPORT =
      ". 'jigsaw report --signed' gives two nodes' word for any verdict";

  @Mixin private VerdictAddress address = new VerdictAddress();
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "The proof (default: proof.jsonl.gz).")
  private Path bundle = Path.of("proof.jsonl.gz");

  @Option(
      names = "--to",
      paramLabel = "T",
      description = "Prove every window from TIME's through the last that has ended by this time.")
  private String to = "";

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect();
    long fromMs = address.timeMs(client);
    ProofTerms terms = terms(client, fromMs);
    List<Verdict> verdicts = verdicts(client, terms.mission(), fromMs);
    Path draft = bundle.resolveSibling(bundle.getFileName() + ".draft");
    draft.toFile().deleteOnExit();
    try {
      Verifier.Proved proved = write(Prover.of(terms, client), verdicts, draft);
      Files.move(draft, bundle, StandardCopyOption.REPLACE_EXISTING);
      System.err.println("Wrote " + bundle + ".");
      VerifyCommand.print(proved, proved.fingerprint());
    } catch (Verifier.ExpiredException e) {
      throw new RefusedException(
          "the verdict stands, but can no longer be proved: " + e.getMessage() + OR_REPORT);
    } catch (Verifier.RejectedException e) {
      throw new RefusedException(
          "the sealed evidence does not prove it yet: " + e.getMessage() + OR_REPORT);
    } catch (IOException e) {
      throw InputException.of(bundle.toString(), e);
    }
    return 0;
  }

  private static Verifier.Proved write(Prover prover, List<Verdict> verdicts, Path file)
      throws IOException {
    while (true) {
      try (PrintWriter out =
          new PrintWriter(
              new BufferedWriter(
                  new OutputStreamWriter(
                      new GZIPOutputStream(Files.newOutputStream(file), VerifyCommand.BUFFER_BYTES),
                      StandardCharsets.UTF_8)))) {
        prover.write(verdicts, out::println);
      }
      try {
        return VerifyCommand.verify(file);
      } catch (Verifier.RejectedException e) {
        if (!prover.canMend(e)) {
          throw e;
        }
        System.err.println(
            "Starting again with more of the logs, since "
                + Output.printable(String.valueOf(e.getMessage())));
      }
    }
  }

  /** On a regional cluster, those of the region whose verdict this reader is shown. */
  private ProofTerms terms(ClusterClient client, long atMs) {
    X509Certificate authority = cluster.folder().trust().certificate();
    if (!cluster.folder().spansRegions()) {
      return ProofTerms.of(client, authority);
    }
    JsonNode shown =
        client.document(
            "explain",
            "rule",
            address.rule,
            "place",
            address.place,
            "at",
            Long.toString(atMs),
            "offset",
            "1",
            "limit",
            "1");
    if (shown.has("summed_in")) {
      throw new RefusedException(
          "regions sum this zone up, so no one proof holds its agents; explain --share lists their pieces"
              + OR_REPORT);
    }
    return new RegionTerms(client, authority).of(shown.path("explained_by").asString());
  }

  private List<Verdict> verdicts(ClusterClient client, Mission mission, long fromMs) {
    if (to.isEmpty()) {
      return Explainer.verdictsIn(client, mission, address.rule, address.place, fromMs, fromMs + 1)
          .subList(0, 1);
    }
    // The markers of a window that has only just ended are still on their way.
    long toMs =
        Math.min(
            mission.startOf(mission.windowOf(TimeOption.parse("--to", to, client::nowMs))),
            LatestWindow.of(mission, client.nowMs()).toMs());
    if (toMs <= fromMs) {
      throw new InputException("--to", 0, "no window from TIME on has ended by then");
    }
    List<Verdict> runs = new ArrayList<>();
    for (Verdict run :
        Explainer.verdictsIn(client, mission, address.rule, address.place, fromMs, toMs)) {
      // An agent's Violations of different limits may overlap.
      long beginsMs = runs.isEmpty() ? run.fromMs() : Math.max(run.fromMs(), runs.getLast().toMs());
      if (beginsMs < run.toMs()) {
        runs.add(run.over(beginsMs, run.toMs(), run.events()));
      }
    }
    return runs;
  }
}
