package jigsaw.operator.proof;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Sha256;
import jigsaw.files.text.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Nodes' signatures of a report's page. They cover its lines, and stand in one more line after
 * them.
 */
public final class ReportSignatures {
  /** A majority of a shard. One stolen node can therefore forge no report. */
  public static final int QUORUM = 2;

  /** A node's key signs other things too, and none of those begins with this. */
  private static final String PURPOSE = "jigsaw report 1 ";

  private static final Pattern LAST_LINE =
      Pattern.compile("<!-- jigsaw signatures: ([A-Za-z0-9+/=]+) -->");

  private final MessageDigest lines = Sha256.newDigest();

  public void add(String line) {
    lines.update((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Of all the lines. Call it once. */
  public String digest() {
    return HexFormat.of().formatHex(lines.digest());
  }

  /** It lasts as long as the cluster does. */
  public static String keyOf(PublicKey authority) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(authority.getEncoded()));
  }

  public static ObjectNode sign(String digest, X509Certificate node, PrivateKey key) {
    return Witnesses.sign(Json.MAPPER.createObjectNode(), statement(digest), node, key);
  }

  public static String lastLine(PublicKey authority, List<JsonNode> signatures) {
    ObjectNode all =
        Json.MAPPER.createObjectNode().put("cluster", new Witnesses(authority, List.of()).encode());
    all.putArray("signatures").addAll(signatures);
    return "<!-- jigsaw signatures: "
        + Base64.getEncoder().encodeToString(Json.MAPPER.writeValueAsBytes(all))
        + " -->";
  }

  /**
   * The nodes that have signed a report, but for the revoked ones.
   *
   * @throws MalformedException unless they are a quorum of the cluster with that key
   */
  public static Set<String> signersOf(Iterator<String> report, String key, List<String> revoked) {
    ReportSignatures page = new ReportSignatures();
    String last = report.hasNext() ? report.next() : "";
    for (; report.hasNext(); last = report.next()) {
      page.add(last);
    }
    Matcher signed = LAST_LINE.matcher(last);
    if (!signed.matches()) {
      throw new MalformedException("it does not end with signatures");
    }
    try {
      return signersIn(
          Json.MAPPER.readTree(Base64.getDecoder().decode(signed.group(1))),
          page.digest(),
          key,
          revoked);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new MalformedException("its signatures cannot be read");
    }
  }

  private static Set<String> signersIn(
      JsonNode all, String digest, String key, List<String> revoked) {
    Witnesses cluster = Witnesses.decode(all.required("cluster").binaryValue());
    if (!keyOf(cluster.authority()).equalsIgnoreCase(key)) {
      throw new MalformedException("it is of a cluster with another key");
    }
    Set<String> signers = new TreeSet<>();
    all.path("signatures")
        .forEach(one -> signers.add(cluster.requireSigned(one, statement(digest), "report")));
    revoked.forEach(signers::remove);
    if (signers.size() < QUORUM) {
      throw new MalformedException("fewer than " + QUORUM + " trusted nodes have signed it");
    }
    return signers;
  }

  private static byte[] statement(String digest) {
    return (PURPOSE + digest).getBytes(StandardCharsets.UTF_8);
  }
}
