package jigsaw.client.folder;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Sha256;
import jigsaw.wire.Placement;

/**
 * What a node needs to admit operators. It never needs the admin token itself.
 *
 * @param generation rises with each renewal, so that an older disk brings no old token back
 */
public record OperatorTokens(long generation, String adminSha256, String read) {
  /** The name under which renewed tokens are in the configuration's settings. */
  public static final String SETTING = "tokens";

  /** A refusal has this header if the nodes of another region may still take the token. */
  public static final String REFUSED_HERE_ONLY = "Jigsaw-Refused-Here-Only";

  private static final int TOKEN_BYTES = 32;

  public static String newToken() {
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token);
  }

  /**
   * A token that ends with the indexes of the revoked nodes, each after a full stop. It reaches
   * copies of the cluster's folder that have not heard of the revocation, and tells them.
   */
  public static String newToken(List<Placement.Node> nodes) {
    return IntStream.range(0, nodes.size())
        .filter(node -> nodes.get(node).isRevoked())
        .mapToObj(node -> "." + node)
        .collect(Collectors.joining("", newToken(), ""));
  }

  /** The same nodes, with those revoked that the token names, so that it is never sent to them. */
  public static List<Placement.Node> withRevocations(String token, List<Placement.Node> nodes) {
    List<String> revoked = revocationsIn(token);
    return IntStream.range(0, nodes.size())
        .mapToObj(
            i ->
                revoked.contains(String.valueOf(i))
                        || (!revoked.isEmpty() && revoked.contains(numberOf(nodes.get(i))))
                    ? nodes.get(i).revoked()
                    : nodes.get(i))
        .toList();
  }

  /** The parts of a sign-on provider's token are no numbers, and so name no node. */
  public static List<String> revocationsIn(String token) {
    return Stream.of(token.split("\\.", -1))
        .skip(1)
        .filter(part -> part.matches("[0-9]+"))
        .toList();
  }

  public static String sha256(String token) {
    return HexFormat.of()
        .formatHex(Sha256.newDigest().digest(token.getBytes(StandardCharsets.UTF_8)));
  }

  public static OperatorTokens parse(String text) {
    String[] fields = text.strip().split(" ", -1);
    if (fields.length != 3 || !fields[0].matches("[0-9]{1,18}")) {
      throw new MalformedException("not a generation, a digest and a token");
    }
    return new OperatorTokens(Long.parseLong(fields[0]), fields[1], fields[2]);
  }

  /**
   * As {@link #newToken(List)}, for nodes of several regions, each of which has its own indexes.
   */
  public static String newTokenByNames(Stream<Placement.Node> nodes) {
    return nodes
        .filter(Placement.Node::isRevoked)
        .map(node -> "." + numberOf(node))
        .distinct()
        .collect(Collectors.joining("", newToken(), ""));
  }

  /** The name's bytes as a number, after a 0, with which no index begins. */
  private static String numberOf(Placement.Node node) {
    return "0" + new BigInteger(1, node.name().getBytes(StandardCharsets.UTF_8));
  }

  /** That of the tokens which these settings put in force; 0 for the first ones. */
  public static long generationIn(Map<String, String> settings) {
    return settings.containsKey(SETTING) ? parse(settings.get(SETTING)).generation() : 0;
  }

  /** The cluster's folder dates a renewal by its audit entry, a moment after the cluster does. */
  public boolean supersede(Map<String, String> settings) {
    long inForce = generationIn(settings);
    return generation > inForce
        && !new OperatorTokens(inForce, adminSha256, read).text().equals(settings.get(SETTING));
  }

  public String text() {
    return generation + " " + adminSha256 + " " + read;
  }

  @Override
  public String toString() {
    return "tokens of generation " + generation;
  }
}
