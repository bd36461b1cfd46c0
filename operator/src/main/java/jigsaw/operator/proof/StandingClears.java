package jigsaw.operator.proof;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A node's word that some windows of a place were Clear, and not marked. Anybody can cut a log at a
 * marker, so no agent's signature shows that a return or a late record did not follow.
 *
 * @param fingerprint the {@link ProofTerms#digest} of the proof that it may stand in
 * @param clear the milliseconds of those windows
 * @param atMs when the node looked
 */
public record StandingClears(
    String fingerprint, String rule, String place, RangeSet clear, long atMs) {
  /** A node's key signs bases and handshakes too, and none of those begins with this. */
  private static final String PURPOSE = "jigsaw clears 1";

  public ObjectNode signedBy(X509Certificate node, PrivateKey key) {
    ByteWriter out = new ByteWriter().text(PURPOSE).text(fingerprint).text(rule).text(place);
    clear.write(out);
    return sign(out.varint(atMs).toBytes(), node, key);
  }

  /** Gives as this node's word what the place's home has just answered it. */
  public static ObjectNode signedAnew(JsonNode signed, X509Certificate node, PrivateKey key) {
    return sign(signed.required("statement").binaryValue(), node, key);
  }

  private static ObjectNode sign(byte[] statement, X509Certificate node, PrivateKey key) {
    return Witnesses.sign(
        Json.MAPPER.createObjectNode().put("statement", statement), statement, node, key);
  }

  /** Throws {@link MalformedException} unless one of the witnesses has signed it. */
  static StandingClears read(JsonNode signed, Witnesses witnesses) {
    byte[] statement = signed.required("statement").binaryValue();
    witnesses.requireSigned(signed, statement, "statement of Clears");
    ByteReader in = new ByteReader(statement);
    if (!in.text().equals(PURPOSE)) {
      throw new MalformedException("its Clears are not stated in a known form");
    }
    return new StandingClears(in.text(), in.text(), in.text(), RangeSet.read(in), in.varint());
  }
}
