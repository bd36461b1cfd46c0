package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.operator.proof.Withheld.SiteList;
import jigsaw.operator.proof.Withheld.SiteName;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The terms of a proof of version 5: the mission with only the places that the proof rests on. All
 * excerpts of one mission have the same digest, and any other terms have another. See {@code
 * journal/proofs-show-one-place.md}.
 */
record MissionExcerpt(ProofTerms shown, Withheld withheld) {
  private static final String FIELD = "withheld";
  private static final String NO_NAME = "(withheld)";

  /** Whatever the digest does not cover is dropped here, so that no verdict can rest on it. */
  MissionExcerpt {
    Mission mission = shown.mission();
    List<PlaceSpec> areas =
        mission.areas().stream().map(area -> new PlaceSpec(NO_NAME, area.shape(), 0)).toList();
    Homes homes = mission.homes().withFarSites(List.of()).withSummed(List.of());
    shown =
        new ProofTerms(mission.withAreas(areas).withHomes(homes), shown.ring(), shown.witnesses());
  }

  static MissionExcerpt read(JsonNode header) {
    if (!header.required(FIELD).isObject() || !header.has("cluster")) {
      throw new MalformedException("it lacks its cluster, or what it withholds");
    }
    return new MissionExcerpt(
        ProofTerms.read(header), Json.MAPPER.treeToValue(header.get(FIELD), Withheld.class));
  }

  void addTo(ObjectNode header) {
    shown.addTo(header);
    header.set(FIELD, Json.MAPPER.valueToTree(withheld));
  }

  /** What nodes' statements name, and what the fingerprint is made of. */
  String digest() {
    String hash = Withheld.hash("terms", "", this::writeAll);
    return HexFormat.of().formatHex(Base64.getDecoder().decode(hash));
  }

  private void writeAll(ByteWriter out) {
    Mission mission = shown.mission();
    Mission placeless =
        mission.withRules(mission.rules().stream().map(one -> one.withPlaces(List.of())).toList());
    out.blob(MissionCodec.encodeInFull(placeless))
        .blob(shown.ring().encode())
        .blob(Objects.requireNonNull(shown.witnesses()).encode())
        .signed(withheld.heights());
    writeSorted(Stream.concat(withheld.places().stream(), hashesOfShownPlaces()), out);
    out.list(
        new TreeMap<>(withheld.sites()).entrySet(),
        (rule, to) -> {
          SiteList names = rule.getValue();
          writeSorted(
              Stream.concat(names.hidden().stream(), names.shown().stream().map(SiteName::hash)),
              to.text(rule.getKey()));
        });
  }

  /** Their order must not tell which are shown, or where they stood in the mission. */
  private static void writeSorted(Stream<String> hashes, ByteWriter out) {
    out.list(hashes.sorted().toList(), (hash, to) -> to.text(hash));
  }

  private Stream<String> hashesOfShownPlaces() {
    Map<NamedPlace.RuleAndPlace, String> salts = new HashMap<>();
    withheld
        .salts()
        .forEach(
            one -> salts.put(new NamedPlace.RuleAndPlace(one.rule(), one.place()), one.salt()));
    return NamedPlace.allOf(shown.mission()).entrySet().stream()
        .map(place -> place.getValue().hash(salts.getOrDefault(place.getKey(), ""), this::aliasOf));
  }

  /** A permit that has no salt bears its alias already. */
  private String aliasOf(String permit) {
    String salt = withheld.permits().get(permit);
    return salt == null ? permit : Withheld.aliasOfPermit(permit, salt);
  }

  /** It knows the other sites as a region knows far ones: by the hashes of their names. */
  Rulebook rulebook() {
    List<FarSite> others = new ArrayList<>();
    for (SiteList names : withheld.sites().values()) {
      for (SiteName site : names.shown()) {
        long name = HexFormat.fromHexDigitsToLong(site.name());
        site.times().forEach(times -> others.add(new FarSite("", name, times.from(), times.to())));
      }
    }
    return new Rulebook(
        shown.mission().withHomes(Homes.NONE.withFarSites(others)), withheld.heights());
  }

  /**
   * Throws {@link MalformedException} if it withholds the name of a permit that a claim rests on.
   */
  void requirePermitsOf(Claims claims) {
    if (!withheld.permits().keySet().containsAll(claims.permits(shown.mission()))) {
      throw new MalformedException("it withholds a permit that bears on its claims");
    }
  }

  /**
   * A collect that names an unknown site counts for every site in range, so a forger who withheld a
   * name could make a Violation of it. The check throws {@link MalformedException} for events that
   * name a site of which the excerpt does not tell whether the rule had it.
   */
  Consumer<EventBatch> siteCheckFor(Claims claims) {
    Verdict first = claims.runs().getFirst();
    if (first.rule() == Verdict.LIMITS) {
      return _ -> {};
    }
    Mission mission = shown.mission();
    NamedPlace.RuleAndPlace own = claims.key(mission);
    SiteList names = withheld.sites().get(own.rule());
    if (names == null || names.hidden().isEmpty()) {
      return _ -> {};
    }
    Set<String> told = names.shown().stream().map(SiteName::name).collect(Collectors.toSet());
    NamedSites named = new NamedSites(mission, claims);
    return batch -> {
      if (!named.in(batch).allMatch(site -> told.contains(nameOf(own.rule(), site)))) {
        throw new MalformedException("it does not tell whether a site that an event names exists");
      }
    };
  }

  static String nameOf(String rule, String site) {
    return HexFormat.of().toHexDigits(FarSite.hashOf(rule, site));
  }
}
