package jigsaw.cli.shift;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import jigsaw.cli.io.Output;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;
import jigsaw.operator.proof.ReportSignatures;
import jigsaw.operator.proof.Verifier;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description =
        "Checks a proof from prove, or a signed report, with no cluster. Exits 1 if it proves nothing.")
public final class VerifyCommand implements Callable<Integer> {
  static final int BUFFER_BYTES = 64 << 10;

  @Parameters(paramLabel = "FILE", description = "The proof or report.")
  private Path bundle = Path.of("");

  @Option(
      names = "--fingerprint",
      paramLabel = "SHA256",
      description =
          "The mission that the proof must rest on, from 'mission fingerprint'. Of several with commas between, any will do.")
  private @Nullable String fingerprint;

  @Option(
      names = "--any-mission",
      description = "Take the proof's own word for the mission and the keys. A forger's passes.")
  private boolean anyMission;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "For a signed report: the cluster's key, as 'report --signed' prints it.")
  private @Nullable String key;

  @Option(
      names = "--revoked",
      paramLabel = "NODE",
      split = "[,\\s]+",
      description = "For a signed report: nodes whose signatures do not count.")
  private List<String> revoked = new ArrayList<>();

  @Override
  public Integer call() {
    if (key != null) {
      return verifyReport(key);
    }
    if (!revoked.isEmpty()) {
      throw new InputException(
          "--revoked", 0, "it goes with --key. A proof's fingerprint has the revoked nodes");
    }
    if ((fingerprint != null) == anyMission) {
      throw new InputException(
          "--fingerprint",
          0,
          "give either it or --any-mission. Anybody can make a proof with keys of their own, so"
              + " get the fingerprint from the cluster, with 'jigsaw mission fingerprint'. A signed report takes --key");
    }
    if (fingerprint != null && fingerprint.isBlank()) {
      throw new InputException(
          "--fingerprint", 0, "it is empty; give what 'jigsaw mission fingerprint' prints");
    }
    try {
      Verifier.Proved proved = verify(bundle);
      List<String> given =
          fingerprint == null
              ? List.of(proved.fingerprint())
              : List.of(fingerprint.toLowerCase(Locale.ROOT).split(",", -1));
      for (String own : proved.fingerprints()) {
        if (given.contains(own)) {
          print(proved, own);
          return 0;
        }
      }
      System.err.println("Not proved: it rests on the mission " + proved.fingerprint());
      if (!proved.restsOnOneNode() && proved.fingerprints().size() == 1) {
        System.err.println(
            "A fingerprint that was taken with a release before 0.8.0 fits no later proof.");
      }
      if (proved.restsOnOneNode()) {
        System.err.println(
            "Only one node has signed its Clears. Make the proof again, or give the fingerprint that was taken when it was made.");
      }
    } catch (Verifier.RejectedException e) {
      System.err.println("Not proved: " + Output.printable(String.valueOf(e.getMessage())));
    } catch (IOException e) {
      throw InputException.of(bundle.toString(), e);
    }
    return 1;
  }

  private int verifyReport(String clusterKey) {
    if (fingerprint != null || anyMission) {
      throw new InputException(
          "--key", 0, "it is for a signed report, which needs no other option");
    }
    try (BufferedReader in =
            new BufferedReader(
                new InputStreamReader(Files.newInputStream(bundle), StandardCharsets.UTF_8));
        Output out = new Output()) {
      Set<String> signers =
          ReportSignatures.signersOf(
              in.lines().iterator(),
              clusterKey.strip(),
              revoked.stream()
                  .map(name -> Placement.Node.certifiedAs(name.toLowerCase(Locale.ROOT)))
                  .toList());
      out.text(
          "The page is as the nodes " + String.join(", ", signers) + " of that cluster signed it.");
      out.text("It rests on the cluster's word. Only a proof rests on the agents' own signatures.");
      return 0;
    } catch (MalformedException e) {
      System.err.println("Not a signed report: " + e.getMessage());
      return 1;
    } catch (IOException e) {
      throw InputException.of(bundle.toString(), e);
    } catch (UncheckedIOException e) {
      throw InputException.of(bundle.toString(), new IOException(e.getMessage(), e));
    }
  }

  static Verifier.Proved verify(Path bundle) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(bundle), BUFFER_BYTES),
                StandardCharsets.UTF_8))) {
      return Verifier.verify(in.lines().iterator());
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static String describeGap(long fromMs, long toMs) {
    return "NOT IN FORCE from %s %s: an order had removed the place or its rule, so nothing was judged"
        .formatted(
            Times.format(fromMs), toMs == Mission.NO_END ? "on" : "to " + Times.format(toMs));
  }

  static void print(Verifier.Proved proved, String fingerprint) {
    try (Output out = new Output()) {
      VerdictText text = new VerdictText(proved.mission());
      for (Verdict verdict : proved.verdicts()) {
        Verdict shown =
            verdict.answer() == Answer.VIOLATION && verdict.rule() != Verdict.LIMITS
                ? Verdict.violation(
                    verdict.subject(), Evidence.COMPLETE, verdict.events(), List.of())
                : verdict;
        out.text(text.describe(shown));
        if (proved.unjudged().contains(verdict.toMs())) {
          out.text(describeGap(verdict.toMs(), proved.unjudged().nextAbsent(verdict.toMs())));
        }
      }
      out.text(
          "Proved by %,d signed events of %,d agents, given the keys and limits of mission %s, version %d."
              .formatted(
                  proved.events(),
                  proved.agents(),
                  proved.mission().name(),
                  proved.mission().version()));
      proved
          .logsByGateway()
          .forEach(
              (gateway, logs) ->
                  out.text(
                      "%,d of those logs are signed by the gateway %s, from the messages that it received, and not by the robots."
                          .formatted(logs, gateway)));
      proved.orders().forEach(order -> out.text("It rests on an operator's order: " + order + "."));
      if (proved.clearAtMs() > 0) {
        out.text(
            (proved.restsOnOneNode() ? "A node has" : "Two nodes have")
                + " signed that no later evidence had overturned a Clear by "
                + Times.format(proved.clearAtMs())
                + ".");
      }
      if (proved.clearAtMs() > 0 && proved.abridged() > 0) {
        out.text(
            "%,d logs leave out times that are too early, or when the agent was out of reach. That those hold no late record, breach of limits or lasting blind against a Clear is the cluster's word."
                .formatted(proved.abridged()));
      }
      if (proved.tooClose()) {
        out.text(
            "Where it says Clear, the logs break no rule, but come too close to call. That Clear is the cluster's word.");
      }
      if (proved.statedStarts() > 0) {
        out.text(
            "%,d logs begin after expired evidence. Where those agents then were, and that they were not blind, is signed by the cluster, and not by them."
                .formatted(proved.statedStarts()));
      }
      out.text("That mission's fingerprint is " + fingerprint);
    }
  }
}
