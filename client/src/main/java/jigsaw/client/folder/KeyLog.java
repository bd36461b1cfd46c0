package jigsaw.client.folder;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;

/**
 * What a folder has noted of agents' public keys, for after a restore.
 *
 * @param made by key that was made here, the number of its log
 * @param inForce the keys that the cluster is known to have put in force, oldest first
 */
public record KeyLog(Map<String, String> made, SequencedMap<String, KeyLog.Owner> inForce) {
  private static final String IN_FORCE = "in-force";
  private static final String SUM = "checksum is ";

  public record Owner(String agent, String log) {}

  /**
   * The text with those lines, and a checksum of all. Release 0.6.0 passes over it, and adds none.
   */
  public static String append(String text, String lines) {
    // The empty line keeps damage from joining the last entry to the checksum's line.
    String all = text + lines + "\n";
    return all + sumLineFor(all) + "\n";
  }

  private static String sumLineFor(String text) {
    return SUM + Checksums.of(new ByteWriter().raw(text.getBytes(StandardCharsets.UTF_8)));
  }

  public static String checked(String text) {
    int at = text.lastIndexOf("\n" + SUM) + 1;
    if (at > 0 && !text.startsWith(sumLineFor(text.substring(0, at)) + "\n", at)) {
      throw new MalformedException("it does not match its checksum");
    }
    return text;
  }

  public static KeyLog parse(String text) {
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

  public static String linesOfMade(Map<String, Integer> logsByKey) {
    return logsByKey.entrySet().stream()
        .map(key -> key.getKey() + " " + key.getValue() + "\n")
        .collect(Collectors.joining());
  }

  /** The lines that note those of the keys that are news. */
  public String linesOfInForce(Map<String, Owner> keys) {
    return keys.entrySet().stream()
        .filter(key -> !inForce.containsKey(key.getKey()))
        .map(
            key ->
                String.join(" ", IN_FORCE, key.getKey(), key.getValue().log, key.getValue().agent)
                    + "\n")
        .collect(Collectors.joining());
  }
}
