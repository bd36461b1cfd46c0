package jigsaw.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.PartnerFile;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.keys.SigningKey;
import tools.jackson.databind.node.ObjectNode;

/** A robot's side of joining: it makes its own key, and gets its folder in exchange for a token. */
public final class Joining {
  static final String ATTEMPT = "secrets/joining";

  private Joining() {}

  /**
   * Joins, or finishes an attempt whose answer was lost.
   *
   * @param spool where the agent keeps its log. If it has one, that log goes on under the new key
   * @throws RefusedException if the cluster does not take this token for this agent
   */
  public static void enrol(JoinToken token, String agent, Path path, Path spool) {
    ClusterFolder folder = ClusterFolder.toFill(path);
    if (ClusterFolder.exists(path) && !folder.trust().equals(token.trust())) {
      throw new InputException(path.toString(), 0, "it holds another cluster; name another folder");
    }
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("key", keyFor(token, agent, folder))
            .put("has_spool", Files.isDirectory(spool))
            .put("protocol", FromAgent.VERSION);
    ObjectNode answer = ask(token, agent, request);
    folder.write(SettingsFolder.AUTHORITY, token.trust().pem());
    if (answer.hasNonNull("partner")) {
      byte[] partner = answer.path("partner").binaryValue();
      folder.write(ClusterFolder.PARTNER, PartnerFile.encode(PartnerFile.decode(partner)));
    }
    folder.fill(
        MissionCodec.decode(answer.path("mission").binaryValue()),
        Placement.read(new ByteReader(answer.path("placement").binaryValue())));
  }

  /** The private half is on disk before the cluster hears of the public one. */
  private static String keyFor(JoinToken token, String agent, ClusterFolder folder) {
    String attempt = OperatorTokens.sha256(token.secret() + " " + agent) + " ";
    String attempts =
        Files.exists(folder.path().resolve(ATTEMPT)) ? folder.readText(ATTEMPT, text -> text) : "";
    return attempts
        .lines()
        .filter(line -> line.startsWith(attempt))
        .map(line -> line.substring(attempt.length()))
        .findFirst()
        .orElseGet(
            () -> {
              SigningKey key = SigningKey.generate(new SecureRandom());
              folder.agentKeys().keep(Map.of(agent, key));
              folder.write(ATTEMPT, attempts + attempt + key.publicBase64() + "\n");
              return key.publicBase64();
            });
  }

  private static ObjectNode ask(JoinToken token, String agent, ObjectNode request) {
    NodeRequests requests =
        new NodeRequests(token.nodes(), token.trust().sslContext(), token.secret());
    String target = NodeRequests.target("join", "agent", agent);
    List<String> failures = new ArrayList<>();
    for (int node = 0; node < token.nodes().size(); node++) {
      try {
        return requests.post(node, target, request);
      } catch (IOException e) {
        failures.add(requests.describe(node, e));
      }
    }
    throw new UnreachableException(
        "no node could enrol it; run this again, or ask for a new token if these are gone for good ("
            + String.join("; ", failures)
            + ")");
  }
}
