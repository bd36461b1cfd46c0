package jigsaw.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/**
 * What a folder has noted of agents' public keys, for after a restore.
 *
 * @param made by key that was made here, the number of its log
 * @param inForce the keys that the cluster is known to have put in force, oldest first
 */
record KeyLog(Map<String, String> made, SequencedMap<String, KeyLog.Owner> inForce) {
  private static final String IN_FORCE = "in-force";

  record Owner(String agent, String log) {}

  static KeyLog parse(String text) {
    KeyLog log = new KeyLog(new HashMap<>(), new LinkedHashMap<>());
    for (String line : text.lines().toList()) {
      String[] words = line.split(" ", 4);
      if (words.length == 2) {
        log.made.put(words[0], words[1]);
      } else if (words.length == 4 && words[0].equals(IN_FORCE)) {
        log.inForce.put(words[1], new Owner(words[3], words[2]));
      }
    }
    return log;
  }

  static String linesOfMade(Map<String, Integer> logsByKey) {
    return logsByKey.entrySet().stream()
        .map(key -> key.getKey() + " " + key.getValue() + "\n")
        .collect(Collectors.joining());
  }

  /** The lines that note those of the keys that are news. */
  String linesOfInForce(Map<String, Owner> keys) {
    return keys.entrySet().stream()
        .filter(key -> !inForce.containsKey(key.getKey()))
        .map(
            key ->
                String.join(" ", IN_FORCE, key.getKey(), key.getValue().log, key.getValue().agent)
                    + "\n")
        .collect(Collectors.joining());
  }
}
