package jigsaw.swarm.bench;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.trace.AckLine;
import jigsaw.files.trace.LogLines;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.judge.EvidenceAudit;

/** Holds what agents were told, and what the cluster now gives back, against what they recorded. */
final class StoredEvidence {
  /**
   * A longer log is read as it was signed, which is a tenth of the bytes, up to its last marker.
   */
  private static final int DENSE_EVENTS = 8000;

  /** Also hears each acknowledgement. */
  interface Listener {
    void acknowledged(int agent, long firstSeq, long lastSeq, long atMs);
  }

  private StoredEvidence() {}

  static EvidenceAudit audit(
      Truth truth,
      IntPredicate readBack,
      Path acks,
      Listener listener,
      ClusterFolder cluster,
      Consumer<String> progress)
      throws IOException {
    Mission mission = truth.trace().mission();
    progress.accept(
        "reading back the stored events of %,d agents"
            .formatted(IntStream.range(0, mission.agents().size()).filter(readBack).count()));
    EvidenceAudit audit = new EvidenceAudit(truth.trace(), truth.links().earliest());
    Roster roster = new Roster(mission);
    try (Stream<String> lines = Files.lines(acks)) {
      lines
          .parallel()
          .map(AckLine::parse)
          .forEach(
              ack -> {
                int agent = roster.agentNamed(ack.agent());
                audit.acknowledged(agent, ack.first(), ack.last(), ack.atMs());
                listener.acknowledged(agent, ack.first(), ack.last(), ack.atMs());
              });
    }
    IntStream.range(0, mission.agents().size())
        .filter(readBack.negate())
        .forEach(audit::notReadBack);
    // Each agent's home is asked itself, and by its own numbers.
    for (var homed :
        HomeFinder.ofAgents(cluster, mission.agents().stream().map(AgentSpec::name).toList())
            .entrySet()) {
      ClusterFolder part = homed.getKey();
      Set<String> names = Set.copyOf(homed.getValue());
      int[] agents =
          IntStream.range(0, mission.agents().size())
              .filter(
                  agent ->
                      readBack.test(agent) && names.contains(mission.agents().get(agent).name()))
              .toArray();
      if (agents.length > 0) {
        ClusterClient home = ClusterClient.connect(part);
        Roster numbers = new Roster(part.mission());
        IntStream.of(agents)
            .parallel()
            .forEach(
                agent ->
                    download(
                        home,
                        numbers.agentNamed(mission.agents().get(agent).name()),
                        truth,
                        agent,
                        audit));
      }
    }
    return audit;
  }

  private static void download(
      ClusterClient client, int atHome, Truth truth, int agent, EvidenceAudit audit) {
    Mission mission = truth.trace().mission();
    long[] nextSeq = {1};
    if (truth.trace().log(agent).size() > DENSE_EVENTS) {
      for (String line : client.signedLog(atHome, Long.MAX_VALUE, agent, false)) {
        LogLines.read(
            line,
            mission.agents().size(),
            batch -> {
              batch.events().forEach(event -> audit.stored(batch.agent(), event));
              nextSeq[0] = batch.lastSeq() + 1;
            },
            _ -> {},
            _ -> {});
      }
    }
    StringBuilder lines = new StringBuilder();
    client.evidence(atHome, nextSeq[0], Long.MAX_VALUE, line -> lines.append(line).append('\n'));
    var in = new ByteArrayInputStream(lines.toString().getBytes(StandardCharsets.UTF_8));
    try (TraceReader reader = TraceReader.evidence(in, "the stored evidence", mission)) {
      while (reader.next() instanceof TraceLine.Recorded stored) {
        audit.stored(stored.agent(), stored.event());
      }
    }
  }
}
