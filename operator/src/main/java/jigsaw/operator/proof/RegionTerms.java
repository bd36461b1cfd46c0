package jigsaw.operator.proof;

import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.core.region.SliceUnion;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/**
 * What proofs rest on in a regional cluster. Each region has its own terms, so that its proofs can
 * be made while it is cut off and outlast a far region's changes. Any node gives them.
 */
public final class RegionTerms {
  private record Told(Mission slice, KeyRing keys, boolean confirmed, boolean whole) {}

  private final ClusterClient cluster;
  private final RegionMap regionMap;
  private final Witnesses witnesses;
  private final Map<String, CompletableFuture<Told>> asked = new HashMap<>();

  /** {@code authority} is the cluster's CA certificate. */
  public RegionTerms(ClusterClient cluster, X509Certificate authority) {
    this.cluster = cluster;
    regionMap = RegionMap.decode(cluster.document("atlas").path("atlas").binaryValue());
    // All regions share the authority, so a node that any has revoked signs nothing.
    witnesses =
        new Witnesses(
            authority.getPublicKey(),
            regionMap.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .filter(Placement.Node::isRevoked)
                .map(Placement.Node::name)
                .toList());
  }

  public List<String> regions() {
    return regionMap.names();
  }

  /** Fetches those regions' parts side by side, and returns the ones that may be out of date. */
  public List<String> unconfirmedAmong(List<String> regions) {
    regions.forEach(this::ask);
    return regions.stream().filter(region -> !told(region).confirmed).toList();
  }

  public ProofTerms of(String region) {
    Told own = told(region);
    if (!own.whole) {
      throw new UnreachableException(
          "a proof rests on the mission of " + region + ", which is away");
    }
    List<String> homes = own.slice.homes().ofSquad().values().stream().distinct().sorted().toList();
    homes.forEach(this::ask);
    ProofTerms terms = new ProofTerms(own.slice, own.keys, witnesses);
    for (String home : homes) {
      terms = withGuestsOf(terms, told(home).slice, told(home).keys);
    }
    return terms;
  }

  /** Every region's own agents, each with its history and keys. The rules are not for judging. */
  public ProofTerms ofAllAgents() {
    regions().forEach(this::ask);
    List<Told> parts = regions().stream().map(this::told).toList();
    Map<Integer, Revocation> revocations = new HashMap<>();
    Map<Integer, List<KeyRing.Key>> keys = new HashMap<>();
    Map<String, String> homes = new HashMap<>();
    int number = 0;
    for (Told part : parts) {
      Mission slice = part.slice;
      for (int agent = 0; agent < slice.agents().size(); agent++) {
        if (slice.isGuest(agent)) {
          continue;
        }
        String name = slice.agents().get(agent).name();
        if (!homes.computeIfAbsent(name, _ -> slice.homes().own()).equals(slice.homes().own())) {
          throw new RefusedException(
              name + " has had logs in two regions, and only one can be read");
        }
        Revocation revocation = slice.history().revocations().get(agent);
        if (revocation != null) {
          revocations.put(number, revocation);
        }
        keys.put(number++, part.keys.of(slice, agent));
      }
    }
    Mission all = SliceUnion.of(parts.stream().map(part -> MissionParts.own(part.slice)).toList());
    MissionHistory history =
        new MissionHistory(all.history().changesFromMs(), all.history().services(), revocations);
    return new ProofTerms(
        all.withContent(all.agents(), all.areas(), all.rules(), history),
        new KeyRing(keys),
        witnesses);
  }

  /**
   * Adds what only the guests' home knows: their later keys, and the other sites that they may
   * name. A collect that names no known site would count for every site in range.
   */
  static ProofTerms withGuestsOf(ProofTerms terms, Mission home, KeyRing homeKeys) {
    Mission mission = terms.mission();
    Map<List<String>, List<KeyRing.Key>> byLog = new HashMap<>();
    homeKeys.changed().forEach((agent, keys) -> byLog.put(logOf(home, agent), keys));
    Map<Integer, List<KeyRing.Key>> changed = new TreeMap<>(terms.ring().changed());
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      List<KeyRing.Key> keys = byLog.get(logOf(mission, agent));
      if (keys != null && mission.homeOfAgent(agent).equals(home.homes().own())) {
        changed.put(agent, keys);
      }
    }
    return new ProofTerms(
        mission.withRules(mission.rules().stream().map(rule -> withSitesOf(rule, home)).toList()),
        new KeyRing(changed),
        terms.witnesses());
  }

  private static List<String> logOf(Mission mission, int agent) {
    return List.of(mission.agents().get(agent).name(), Long.toString(mission.joinsMs(agent)));
  }

  private static RuleSpec withSitesOf(RuleSpec rule, Mission home) {
    Set<String> known = rule.places().stream().map(PlaceSpec::name).collect(Collectors.toSet());
    Stream<PlaceSpec> others =
        home.rules().stream()
            .filter(theirs -> rule.hasSites() && theirs.name().equals(rule.name()))
            .flatMap(theirs -> theirs.places().stream())
            .filter(site -> !known.contains(site.name()))
            .map(site -> site.during(new Span(0, site.span().fromMs(), site.span().toMs())));
    return rule.withPlaces(Stream.concat(rule.places().stream(), others).toList());
  }

  private Told told(String region) {
    ask(region);
    try {
      Told told = Objects.requireNonNull(asked.get(region)).join();
      if (WithheldMission.is(told.slice)) {
        throw new RefusedException(
            "a proof rests on all of " + region + ", which this name may not see");
      }
      return told;
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void ask(String region) {
    var _ =
        asked.computeIfAbsent(
            region,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> {
                      JsonNode told = cluster.document("slice", "of", region, "confirm", "true");
                      return new Told(
                          MissionCodec.decode(told.path("mission").binaryValue()),
                          KeyRing.decode(told.path("keys").binaryValue()),
                          told.path("confirmed").asBoolean(),
                          told.path("whole").asBoolean());
                    },
                    Thread::startVirtualThread));
  }
}
