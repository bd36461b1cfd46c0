package jigsaw.cli;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.InputException;
import jigsaw.operator.explain.Explainer;
import jigsaw.operator.proof.Prover;
import jigsaw.operator.proof.Verifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prove",
    description = "Writes a bundle from which anyone can check one Clear or Violation.")
final class ProveCommand implements Callable<Integer> {
  @Mixin private VerdictAddress address = new VerdictAddress();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "The bundle (default: proof.jsonl.gz).")
  private Path bundle = Path.of("proof.jsonl.gz");

  @Override
  public Integer call() {
    ClusterClient client = ClusterClient.connect(cluster.folder());
    Verdict verdict = Explainer.verdictAt(client, address.rule, address.place, address.timeMs(client));
    Path draft = bundle.resolveSibling(bundle.getFileName() + ".draft");
    draft.toFile().deleteOnExit();
    try {
      try (PrintWriter out =
          new PrintWriter(
              new BufferedWriter(
                  new OutputStreamWriter(
                      new GZIPOutputStream(Files.newOutputStream(draft)),
                      StandardCharsets.UTF_8)))) {
        Prover.write(client, verdict, out::println);
      }
      Verifier.Proved proved = VerifyCommand.verify(draft);
      Files.move(draft, bundle, StandardCopyOption.REPLACE_EXISTING);
      System.err.println("Wrote " + bundle + ".");
      VerifyCommand.print(proved);
    } catch (Verifier.ExpiredException e) {
      throw new RefusedException(
          "the verdict stands, but can no longer be proved: " + e.getMessage());
    } catch (Verifier.RejectedException e) {
      throw new RefusedException("the sealed evidence does not prove it yet: " + e.getMessage());
    } catch (IOException e) {
      throw InputException.of(bundle.toString(), e);
    }
    return 0;
  }
}
