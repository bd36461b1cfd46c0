package jigsaw.operator.proof;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import jigsaw.client.ClusterClient;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.LogBase;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The nodes whose signature counts for what no agent can sign, a log's base and that a Clear
 * stands: those that the cluster's authority has certified, unless they have been revoked. The
 * fingerprint covers this.
 */
public record Witnesses(PublicKey authority, List<String> revoked) {
  private static final String ALGORITHM = "SHA256withECDSA";

  /** A node's key signs handshakes too, and none of those begins with this. */
  private static final String PURPOSE = "jigsaw base 1";

  static Witnesses of(ClusterClient cluster, X509Certificate authority) {
    List<String> revoked =
        cluster.placement().nodes().stream()
            .filter(Placement.Node::isRevoked)
            .map(Placement.Node::name)
            .toList();
    return new Witnesses(authority.getPublicKey(), revoked);
  }

  /** The base's line, with a node's signature. */
  public static String signedLine(LogBase base, X509Certificate node, PrivateKey key) {
    ObjectNode line = (ObjectNode) Json.MAPPER.readTree(LogLines.of(base));
    return sign(line, statement(base), node, key).toString();
  }

  /** Adds the node's certificate, and its signature of the statement. */
  static ObjectNode sign(ObjectNode line, byte[] statement, X509Certificate node, PrivateKey key) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(key);
      signature.update(statement);
      return line.put("node", node.getEncoded()).put("signature", signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM cannot use the node's key", e);
    }
  }

  static boolean hasSignature(String baseLine) {
    return Json.MAPPER.readTree(baseLine).has("signature");
  }

  void requireSigned(LogBase base, String baseLine) {
    requireSigned(Json.MAPPER.readTree(baseLine), statement(base), "base");
  }

  /** Returns the node's name. A proof outlives certificates, so their dates are not checked. */
  String requireSigned(JsonNode line, byte[] statement, String what) {
    try {
      X509Certificate node = certificateIn(line);
      node.verify(authority);
      X500Principal signer = node.getSubjectX500Principal();
      if (revoked.stream().anyMatch(name -> signer.equals(new X500Principal("CN=" + name)))) {
        throw new MalformedException("a node that has been revoked signed this " + what);
      }
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(node.getPublicKey());
      signature.update(statement);
      if (!signature.verify(line.required("signature").binaryValue())) {
        throw new MalformedException("this " + what + " is not as the cluster signed it");
      }
      return signerOf(line);
    } catch (GeneralSecurityException e) {
      throw new MalformedException("no node of the cluster signed this " + what);
    }
  }

  /** The machine that the line names, unchecked. */
  static String signerOf(JsonNode line) {
    try {
      return certificateIn(line).getSubjectX500Principal().getName().substring("CN=".length());
    } catch (GeneralSecurityException e) {
      throw new MalformedException("a node's certificate cannot be read");
    }
  }

  private static X509Certificate certificateIn(JsonNode line) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(line.required("node").binaryValue()));
  }

  private static byte[] statement(LogBase base) {
    return (PURPOSE + LogLines.of(base)).getBytes(StandardCharsets.UTF_8);
  }

  byte[] encode() {
    return new ByteWriter()
        .text(PURPOSE)
        .list(revoked, (name, to) -> to.text(name))
        .raw(authority.getEncoded())
        .toBytes();
  }

  static Witnesses decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (!in.text().equals(PURPOSE)) {
      throw new MalformedException("its cluster is not stated in a known form");
    }
    List<String> revoked = in.list(ByteReader::text);
    try {
      X509EncodedKeySpec key = new X509EncodedKeySpec(in.raw(in.remaining()));
      return new Witnesses(KeyFactory.getInstance("EC").generatePublic(key), revoked);
    } catch (GeneralSecurityException e) {
      throw new MalformedException("its cluster's key cannot be read");
    }
  }
}
