package jigsaw.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.net.ClusterTrust;
import jigsaw.wire.Placement;

/**
 * All that a robot needs to join a cluster. It holds the CA, so the robot gives the secret to
 * nobody but a node of that cluster.
 */
public record JoinToken(String secret, ClusterTrust trust, List<Placement.Node> nodes) {
  private static final int FORMAT = 1;
  private static final int MAX_NODES = 5;
  private static final int MAX_PARTNERS = 3;

  /**
   * A new secret, some of the nodes in service in each of the agents' regions, and some of those
   * that would pass a robot on if these were gone.
   */
  public static JoinToken create(ClusterFolder folder, Collection<ClusterFolder> homes) {
    List<Placement.Node> nodes = new ArrayList<>();
    homes.forEach(home -> someNodesOf(ClusterClient.connect(home).placement()).forEach(nodes::add));
    homes.stream()
        .filter(home -> !home.region().isEmpty())
        .flatMap(JoinToken::somePartnersOf)
        .forEach(nodes::add);
    return new JoinToken(
        OperatorTokens.newToken(), folder.trust(), nodes.stream().distinct().toList());
  }

  private static Stream<Placement.Node> somePartnersOf(ClusterFolder home) {
    return NewRegions.regionMapKnownTo(home).knowerOf(home.region()).stream()
        .flatMap(partner -> partner.nodes().stream())
        .filter(node -> !node.isRevoked())
        .limit(MAX_PARTNERS);
  }

  private static Stream<Placement.Node> someNodesOf(Placement placement) {
    return placement
        .sets()
        .flatMap(List::stream)
        .distinct()
        .map(placement.nodes()::get)
        .filter(node -> !node.isRevoked())
        .limit(MAX_NODES);
  }

  /** Throws IllegalArgumentException if the text is no whole token. */
  public static JoinToken parse(String text) {
    try {
      ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text.replaceAll("\\s", "")));
      in.version(FORMAT, "the join token");
      return new JoinToken(
          in.text(),
          ClusterTrust.fromPem(new String(in.blob(), StandardCharsets.US_ASCII)),
          in.list(from -> new Placement.Node(from.text(), "", from.text(), 0, 0, from.index())));
    } catch (MalformedException | IllegalArgumentException e) {
      throw new IllegalArgumentException("it is no join token, or only a part of one", e);
    }
  }

  public String text() {
    ByteWriter out =
        new ByteWriter()
            .u8(FORMAT)
            .text(secret)
            .blob(trust.pem().getBytes(StandardCharsets.US_ASCII));
    out.list(nodes, (node, to) -> to.text(node.name()).text(node.host()).varint(node.httpPort()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /** What the cluster keeps in place of the secret. */
  public String digest() {
    return OperatorTokens.sha256(secret);
  }

  @Override
  public String toString() {
    return "a join token";
  }
}
