package jigsaw.client;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The trust that orders have ended. It is kept apart from them, since a take-over or a restore must
 * not bring any back.
 *
 * @param nodes those that were revoked
 * @param removedMs by name, when its access was last removed
 * @param namedTokensEndedMs when a node's theft last ended all named tokens, or 0
 * @param renewedMs when the cluster's own tokens were last replaced, or 0
 * @param adminSha256 the digest of the admin token that was made then
 */
public record Withdrawals(
    Set<String> nodes,
    Map<String, Long> removedMs,
    long namedTokensEndedMs,
    long renewedMs,
    String adminSha256) {
  public static final Withdrawals NONE = new Withdrawals(Set.of(), Map.of(), 0, 0, "");

  /** The name under which the provider of single sign-on is trusted. */
  public static final String PROVIDER = "single sign-on";

  public Withdrawals {
    nodes = new TreeSet<>(nodes);
    removedMs = new TreeMap<>(Map.copyOf(removedMs));
  }

  /** With whatever that order has ended, at that time. */
  Withdrawals after(String action, JsonNode fields, long atMs) {
    Set<String> revoked = new TreeSet<>(nodes);
    Map<String, Long> removed = new TreeMap<>(removedMs);
    switch (action) {
      case "node-revoke" -> revoked.add(fields.path("name").asString(""));
      case "access-remove" -> removed.put(fields.path("name").asString(""), atMs);
      case "access-oidc" -> {
        if (!fields.has("issuer")) {
          removed.put(PROVIDER, atMs);
        }
      }
      default -> {}
    }
    boolean renews = fields.has("admin_sha256") && !fields.has("renewed_ms");
    return new Withdrawals(
        revoked,
        removed,
        renews && action.equals("node-revoke") ? atMs : namedTokensEndedMs,
        renews ? atMs : renewedMs,
        fields.path("admin_sha256").asString(adminSha256));
  }

  public byte[] encode() {
    return Json.MAPPER.writeValueAsBytes(this);
  }

  public static Withdrawals decode(byte[] bytes) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(bytes, Withdrawals.class)).orElse(NONE);
    } catch (JacksonException e) {
      throw new MalformedException("the withdrawals: " + e.getOriginalMessage());
    }
  }
}
