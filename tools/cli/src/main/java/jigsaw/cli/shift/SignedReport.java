package jigsaw.cli.shift;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.PublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.operator.proof.ReportSignatures;
import tools.jackson.databind.JsonNode;

/** Has several nodes write a report at once, and keeps the page on which a quorum agrees. */
record SignedReport(ClusterClient cluster, PublicKey authority, Path file) {
  private static final int ASKED_AT_ONCE = 3;

  /** A verdict may be decided between two nodes' readings. */
  private static final int TRIES = 3;

  private record Copy(int node, String digest, JsonNode signature) {}

  void write(String... parameters) {
    Map<Integer, String> failures = new ConcurrentSkipListMap<>();
    List<Integer> nodes = cluster.nodesInOrder();
    nodes.forEach(node -> draftOf(node).toFile().deleteOnExit());
    for (int differed = 0;
        differed < TRIES && nodes.size() - failures.size() >= ReportSignatures.QUORUM; ) {
      Map<String, List<Copy>> alike =
          nodes.stream()
              .filter(node -> !failures.containsKey(node))
              .limit(ASKED_AT_ONCE)
              .gather(
                  Gatherers.mapConcurrent(ASKED_AT_ONCE, node -> fetch(node, parameters, failures)))
              .flatMap(Optional::stream)
              .collect(Collectors.groupingBy(Copy::digest));
      for (List<Copy> same : alike.values()) {
        if (same.size() >= ReportSignatures.QUORUM) {
          keep(same);
          return;
        }
      }
      differed += alike.size() > 1 ? 1 : 0;
    }
    throw new UnreachableException(
        nodes.size() - failures.size() >= ReportSignatures.QUORUM
            ? "verdicts of that period are still being decided; give an earlier --to"
            : "fewer than two nodes could sign it. " + String.join("; ", failures.values()));
  }

  private Optional<Copy> fetch(int node, String[] parameters, Map<Integer, String> failures) {
    ReportSignatures page = new ReportSignatures();
    try (PrintWriter out = new PrintWriter(openDraft(node))) {
      Consumer<String> take =
          record -> {
            String line = Json.MAPPER.readTree(record).path("html").asString();
            page.add(line);
            out.println(line);
          };
      JsonNode signature = cluster.streamOf(node, take, "report", parameters);
      if (out.checkError()) {
        throw new InputException(file.toString(), 0, "it cannot be written");
      }
      return Optional.of(new Copy(node, page.digest(), signature));
    } catch (IOException e) {
      failures.put(node, cluster.nodes().get(node).name() + ": " + e.getMessage());
      return Optional.empty();
    }
  }

  private Writer openDraft(int node) {
    try {
      return Files.newBufferedWriter(draftOf(node));
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }

  private void keep(List<Copy> same) {
    Path draft = draftOf(same.getFirst().node);
    String signatures =
        ReportSignatures.lastLine(authority, same.stream().map(Copy::signature).toList());
    try {
      Files.write(draft, List.of(signatures), StandardOpenOption.APPEND);
      Files.move(draft, file, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }

  private Path draftOf(int node) {
    return file.resolveSibling(file.getFileName() + "." + node + ".draft");
  }
}
