package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.proof.NamedPlace.RuleAndPlace;
import jigsaw.operator.proof.Withheld.PlaceSalt;
import jigsaw.operator.proof.Withheld.SiteList;
import jigsaw.operator.proof.Withheld.SiteName;

/** Makes the {@link MissionExcerpt}s of one whole mission. */
final class MissionExcerpts {
  private final ProofTerms whole;
  private final Mission mission;
  private final long heightsFromMs;
  private final Map<RuleAndPlace, NamedPlace> places;

  /**
   * All salts come from it. So whoever has the whole mission gets the same, and nobody else can.
   */
  private final String secret;

  MissionExcerpts(ProofTerms whole) {
    this.whole = whole;
    this.mission = whole.mission();
    heightsFromMs = whole.rulebook().heightsFromMs();
    places = NamedPlace.allOf(mission);
    secret = Withheld.hash("secret", "", out -> out.blob(MissionCodec.encodeInFull(mission)));
  }

  String digest() {
    return showing(_ -> false, Set.of(), _ -> false).digest();
  }

  /** {@code namedSites} are those that {@link NamedSites} has found in the proof's logs. */
  MissionExcerpt forClaims(Claims claims, Set<String> namedSites) {
    if (claims.runs().getFirst().rule() == Verdict.LIMITS) {
      return showing(
          key -> namedSites.contains(key.place()) && !timesAsSite(key).isEmpty(),
          Set.of(),
          _ -> false);
    }
    RuleAndPlace own = claims.key(mission);
    // Only all of a rule's names can show that one is not among them.
    boolean anyUnknown =
        namedSites.stream()
            .anyMatch(site -> timesAsSite(new RuleAndPlace(own.rule(), site)).isEmpty());
    return showing(
        own::equals,
        claims.permits(mission),
        key -> key.rule().equals(own.rule()) && (anyUnknown || namedSites.contains(key.place())));
  }

  private MissionExcerpt showing(
      Predicate<RuleAndPlace> place, Set<String> permits, Predicate<RuleAndPlace> siteName) {
    List<String> hidden = new ArrayList<>();
    List<PlaceSalt> salts = new ArrayList<>();
    places.forEach(
        (key, named) -> {
          String salt = salt("place", key.rule(), key.place());
          if (place.test(key)) {
            salts.add(new PlaceSalt(key.rule(), key.place(), salt));
          } else {
            hidden.add(named.hash(salt, this::aliasOf));
          }
        });
    List<RuleSpec> rules = mission.rules().stream().map(rule -> cut(rule, place, permits)).toList();
    return new MissionExcerpt(
        new ProofTerms(mission.withRules(rules), whole.ring(), whole.witnesses()),
        new Withheld(
            heightsFromMs,
            hidden.stream().sorted().toList(),
            salts,
            permits.stream().collect(Collectors.toMap(name -> name, this::saltOfPermit)),
            siteLists(siteName)));
  }

  private RuleSpec cut(RuleSpec rule, Predicate<RuleAndPlace> shown, Set<String> permits) {
    List<PlaceSpec> kept =
        rule.places().stream()
            .filter(place -> shown.test(new RuleAndPlace(rule.name(), place.name())))
            .map(
                place ->
                    NamedPlace.withPermitsRenamed(
                        place, name -> permits.contains(name) ? name : aliasOf(name)))
            .toList();
    return rule.withPlaces(kept);
  }

  private Map<String, SiteList> siteLists(Predicate<RuleAndPlace> shown) {
    Map<String, List<RuleAndPlace>> byRule =
        places.keySet().stream()
            .filter(key -> !timesAsSite(key).isEmpty())
            .collect(Collectors.groupingBy(RuleAndPlace::rule));
    Map<String, SiteList> lists = new HashMap<>();
    byRule.forEach(
        (rule, keys) ->
            lists.put(
                rule,
                new SiteList(
                    keys.stream()
                        .filter(shown.negate())
                        .map(key -> nameOf(key).hash())
                        .sorted()
                        .toList(),
                    keys.stream().filter(shown).map(this::nameOf).toList())));
    return lists;
  }

  private SiteName nameOf(RuleAndPlace key) {
    return new SiteName(
        salt("site", key.rule(), key.place()),
        MissionExcerpt.nameOf(key.rule(), key.place()),
        timesAsSite(key));
  }

  /** When a collect could name it. None unless its rule counts collects. */
  private List<Withheld.Times> timesAsSite(RuleAndPlace key) {
    return places.getOrDefault(key, new NamedPlace(List.of())).versions().stream()
        .filter(version -> mission.rules().get(version.rule()).hasSites())
        .map(version -> version.place().span())
        .filter(span -> span.fromMs() < span.toMs())
        .map(span -> new Withheld.Times(span.fromMs(), span.toMs()))
        .toList();
  }

  private String aliasOf(String permit) {
    return Withheld.aliasOfPermit(permit, saltOfPermit(permit));
  }

  private String saltOfPermit(String name) {
    return salt("permit", "", name);
  }

  private String salt(String sort, String rule, String name) {
    return Withheld.hash("salt", secret, out -> out.text(sort).text(rule).text(name));
  }
}
