package jigsaw.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.client.folder.KeyLog;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.wire.keys.SigningKey;

/** The agents' private keys in a {@link ClusterFolder}, and the log that each was made for. */
public final class AgentKeyFiles {
  private static final String AGENT_KEYS = "secrets/agents.keys";
  private static final String KEY_LOGS = "key-logs.txt";

  private final ClusterFolder folder;

  AgentKeyFiles(ClusterFolder folder) {
    this.folder = folder;
  }

  List<String> secretsOf(List<AgentSpec> agents) {
    Map<String, List<String>> secrets = folder.readText(AGENT_KEYS, AgentKeyFiles::parse);
    return agents.stream()
        .map(agent -> secretOf(agent, secrets.getOrDefault(agent.name(), List.of())))
        .toList();
  }

  /**
   * For each of these agents, the key of the first lost order for that log of it, if any: one that
   * this folder has made since the last that the cluster knows or was revoked.
   *
   * @throws InputException if there are several, and none is known to have been in force
   */
  public Map<String, String> unused(Map<String, Integer> logNumbers, Set<String> known) {
    Map<String, List<String>> secrets =
        folder.has(AGENT_KEYS) ? folder.readText(AGENT_KEYS, AgentKeyFiles::parse) : Map.of();
    Set<String> revoked = folder.revokedKeys().byKey().keySet();
    KeyLog noted = KeyLog.parse(keyLogs());
    Map<String, String> unused = new HashMap<>();
    for (String agent : logNumbers.keySet()) {
      String log = String.valueOf(logNumbers.get(agent));
      List<String> made =
          secrets.getOrDefault(agent, List.of()).reversed().stream()
              .map(secret -> SigningKey.fromBase64(secret).publicBase64())
              .filter(key -> noted.made().getOrDefault(key, log).equals(log))
              .takeWhile(key -> !known.contains(key) && !revoked.contains(key))
              .toList();
      // A key is kept before its order is given, so one that was refused leaves its key too.
      List<String> ordered =
          made.size() < 2 ? made : made.stream().filter(noted.inForce()::containsKey).toList();
      if (!ordered.isEmpty()) {
        unused.put(agent, ordered.getLast());
      } else if (!made.isEmpty()) {
        throw new InputException(
            folder.path().resolve(AGENT_KEYS).toString(),
            0,
            "has %d new keys for %s, and the lost order may have had any. Leave only the line that its robot has"
                .formatted(made.size(), agent));
      }
    }
    return unused;
  }

  /** Notes, by public key, the number of the log that each was made for. */
  public void keepLogs(Map<String, Integer> logNumbers) {
    folder.inTurn(
        () -> folder.write(KEY_LOGS, KeyLog.append(keyLogs(), KeyLog.linesOfMade(logNumbers))));
  }

  /** Notes the keys of a mission that has its newest ones. Call it in the folder's turn. */
  void keepInForce(Mission enrolled) {
    Map<String, KeyLog.Owner> keys = ownersByKey(enrolled);
    folder.mission().agents().forEach(first -> keys.remove(first.key()));
    String held = keyLogs();
    String news = KeyLog.parse(held).linesOfInForce(keys);
    if (!news.isEmpty()) {
      folder.write(KEY_LOGS, KeyLog.append(held, news));
    }
  }

  /**
   * By agent, a key that was made elsewhere, as by a robot that joined, and that a restore has
   * taken out of force.
   *
   * @param known all the keys that the restored cluster has heard of
   */
  public Map<String, String> lostJoins(Mission restored, Set<String> known) {
    KeyLog noted = KeyLog.parse(keyLogs());
    Map<KeyLog.Owner, String> newest = new HashMap<>();
    noted.inForce().forEach((key, owner) -> newest.put(owner, key));
    Set<String> revoked = folder.revokedKeys().byKey().keySet();
    Map<String, String> lost = new TreeMap<>();
    for (KeyLog.Owner owner : ownersByKey(restored).values()) {
      String key = newest.get(owner);
      if (key != null
          && !known.contains(key)
          && !revoked.contains(key)
          && !noted.made().containsKey(key)) {
        lost.put(owner.agent(), key);
      }
    }
    return lost;
  }

  /** Those of the region's own agents' latest logs. */
  private static Map<String, KeyLog.Owner> ownersByKey(Mission mission) {
    Roster roster = new Roster(mission);
    Map<String, KeyLog.Owner> owners = new LinkedHashMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      AgentSpec row = mission.agents().get(agent);
      if (!mission.isGuest(agent) && roster.agentNamed(row.name()) == agent) {
        owners.put(
            row.key(), new KeyLog.Owner(row.name(), String.valueOf(mission.logNumber(agent))));
      }
    }
    return owners;
  }

  private String keyLogs() {
    return folder.has(KEY_LOGS) ? folder.readText(KEY_LOGS, KeyLog::checked) : "";
  }

  /** Adds private keys, by agent name, to those that the folder holds. */
  public void keep(Map<String, SigningKey> keys) {
    folder.inTurn(() -> append(keys));
  }

  private void append(Map<String, SigningKey> keys) {
    boolean any = folder.has(AGENT_KEYS);
    StringBuilder lines =
        new StringBuilder(any ? folder.readText(AGENT_KEYS, text -> text.strip() + "\n") : "");
    keys.forEach(
        (name, key) -> lines.append(key.secretBase64()).append(' ').append(name).append('\n'));
    folder.write(AGENT_KEYS, lines.toString().stripLeading());
  }

  /**
   * The agent's last private key, if somebody has put that here, as after a rotation that the
   * folder's mission is too old to know. One that the folder made itself may be a refused order's.
   */
  public Optional<String> lastGiven(String agent) {
    List<String> secrets = folder.readText(AGENT_KEYS, AgentKeyFiles::parse).get(agent);
    String made =
        keyLogs()
            + (folder.has(Joining.ATTEMPT) ? folder.readText(Joining.ATTEMPT, text -> text) : "");
    return Optional.ofNullable(secrets)
        .filter(all -> all.size() > 1)
        .map(List::getLast)
        .filter(secret -> !made.contains(SigningKey.fromBase64(secret).publicBase64()));
  }

  /** The agent's private key in a file that holds either that alone, or lines like a folder's. */
  public static String secretIn(Path file, AgentSpec agent) throws IOException {
    String text = Files.readString(file).strip();
    List<String> named = parse(text).getOrDefault(agent.name(), List.of(text));
    return named.stream()
        .filter(
            secret ->
                named.size() == 1
                    || SigningKey.fromBase64(secret).publicBase64().equals(agent.key()))
        .findFirst()
        .orElse(named.getLast());
  }

  private String secretOf(AgentSpec agent, List<String> underItsName) {
    return underItsName.stream()
        .filter(
            secret ->
                underItsName.size() == 1
                    || SigningKey.fromBase64(secret).publicBase64().equals(agent.key()))
        .findFirst()
        .orElseThrow(
            () ->
                new InputException(
                    folder.path().resolve(AGENT_KEYS).toString(),
                    0,
                    "has no private key for %s, whose public key came with the roster; add the line 'PRIVATE_KEY %s'"
                        .formatted(agent.name(), agent.name())));
  }

  /** Gives a key to each agent of a new cluster that has none. */
  public Mission issue(Mission mission, SecureRandom random) {
    StringBuilder lines = new StringBuilder();
    List<AgentSpec> agents = new ArrayList<>();
    for (AgentSpec agent : mission.agents()) {
      if (agent.key().isEmpty()) {
        SigningKey key = SigningKey.generate(random);
        lines.append(key.secretBase64()).append(' ').append(agent.name()).append('\n');
        agents.add(agent.withKey(key.publicBase64()));
      } else {
        agents.add(agent);
      }
    }
    folder.write(AGENT_KEYS, lines.toString());
    return mission.withAgents(agents);
  }

  private static Map<String, List<String>> parse(String text) {
    Map<String, List<String>> secrets = new HashMap<>();
    text.lines()
        .map(line -> line.split(" ", 2))
        .filter(fields -> fields.length == 2)
        .forEach(
            fields -> secrets.computeIfAbsent(fields[1], _ -> new ArrayList<>()).add(fields[0]));
    return secrets;
  }
}
