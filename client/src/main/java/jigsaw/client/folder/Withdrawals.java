package jigsaw.client.folder;

import java.util.ArrayList;
import java.util.List;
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
 * @param joinTokens the latest of each agent
 */
public record Withdrawals(
    Set<String> nodes,
    Map<String, Long> removedMs,
    long namedTokensEndedMs,
    long renewedMs,
    String adminSha256,
    List<JoinToken> joinTokens) {
  /** A join token that ended all earlier ones of these agents. */
  public record JoinToken(String sha256, long madeMs, List<String> agents) {
    private JoinToken without(Set<String> others) {
      return new JoinToken(
          sha256, madeMs, agents.stream().filter(agent -> !others.contains(agent)).toList());
    }
  }

  public static final Withdrawals NONE = new Withdrawals(Set.of(), Map.of(), 0, 0, "", List.of());

  /** The name under which the provider of single sign-on is trusted. */
  public static final String PROVIDER = "single sign-on";

  public Withdrawals {
    nodes = new TreeSet<>(nodes);
    removedMs = new TreeMap<>(Map.copyOf(removedMs));
    joinTokens = List.copyOf(joinTokens);
  }

  /** With whatever that order has ended, at that time. */
  public Withdrawals after(String action, JsonNode fields, long atMs) {
    Set<String> revoked = new TreeSet<>(nodes);
    Map<String, Long> removed = new TreeMap<>(removedMs);
    List<JoinToken> joins = new ArrayList<>(joinTokens);
    switch (action) {
      case "join-token" -> {
        Set<String> agents = new TreeSet<>();
        fields.path("agents").forEach(agent -> agents.add(agent.asString("")));
        joins.replaceAll(earlier -> earlier.without(agents));
        joins.add(new JoinToken(fields.path("sha256").asString(""), atMs, List.copyOf(agents)));
        joins.removeIf(token -> token.agents.isEmpty());
      }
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
        fields.path("admin_sha256").asString(adminSha256),
        joins);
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
