package jigsaw.files.mission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import jigsaw.core.log.Event;
import jigsaw.core.log.Lookalike;
import jigsaw.core.rule.EventPattern;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Typos;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Spelling;

/**
 * Finds the slips by which a rule would match no event, and so be Clear for ever. They refuse only
 * a new or changed rule: a stored one must still load, and a kind's last carrier must be able to
 * retire.
 */
public final class UnmatchableRules {
  private static final String COLLECT = "collect";
  private static final String KIND = "kind";
  private static final List<String> BUILT_IN = List.of("emit", COLLECT);
  private static final Pattern FORM_OF_BUILT_IN = Pattern.compile("emit|emis|collect");
  private static final Pattern COMPARISON =
      Pattern.compile(
          """
          ^[!=≠≤≥>] | ^<(?!\\p{L}.*>$)              # but not a label such as <none>
          | (?<!-)[<>≤≥≠]=?\\s*[-+.]?\\d | [!=]=
          | \\d\\s*[<>≤≥]=?$ | ^(not|except)\\s+[-+.]?\\d | ^\\* | \\*$  # and wildcards
          | ^(over|under|above|below|between|up\\sto|at\\s(least|most)|(more|less|greater)\\sthan|[gl]te?)\\s+[-+.]?\\d
          | ^[-+]?[\\d.]+\\s*(\\+$|\\.\\.|to\\s|or\\s(more|less))
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private final Set<String> carriedKinds = new TreeSet<>();
  private final Set<String> ownTypes = new TreeSet<>();

  /** Takes all of a mission's rules and its roster. */
  public UnmatchableRules(List<RuleSpec> rules, List<AgentSpec> agents) {
    agents.forEach(agent -> carriedKinds.addAll(Unicode.composed(agent.kinds())));
    rules.forEach(
        rule ->
            patternsOf(rule).forEach(pattern -> ownTypes.add(Unicode.composed(pattern.type()))));
  }

  /** By the rule's key, why no event could match it. Empty for a sound rule. */
  public Map<String, String> flawsOf(RuleSpec rule) {
    Map<String, String> flaws = new LinkedHashMap<>();
    for (EventPattern pattern : patternsOf(rule)) {
      String type = Unicode.composed(pattern.type());
      Optional<String> meant = typeMeantBy(type);
      meant.ifPresent(
          known ->
              flaws.putIfAbsent(
                  pattern.typeKey(),
                  "'%s' looks like the type '%s', whose events it would never match; did you mean '%s'?"
                      .formatted(type, known, known)));
      pattern
          .fields()
          .forEach(
              (field, value) ->
                  flawOfField(meant.orElse(type), field, Unicode.composed(value))
                      .ifPresent(flaw -> flaws.putIfAbsent(pattern.fieldsKey(), flaw)));
    }
    return flaws;
  }

  private static List<EventPattern> patternsOf(RuleSpec rule) {
    return RuleTypes.of(rule).patterns(rule);
  }

  private Optional<String> typeMeantBy(String type) {
    if (BUILT_IN.contains(type)) {
      return Optional.empty();
    }
    List<String> others = ownTypes.stream().filter(other -> isOneEditFrom(type, other)).toList();
    return BUILT_IN.stream()
        .filter(known -> isJumbled(type, known))
        .findFirst()
        .or(() -> Optional.ofNullable(Spelling.misspelt(type, BUILT_IN)))
        .or(() -> builtInCalled(type))
        .or(() -> Optional.ofNullable(Spelling.misspelt(type, new TreeSet<>(Event.NO_ACTIONS))))
        .or(() -> Optional.ofNullable(Spelling.misspelt(type, others)));
  }

  private static boolean isOneEditFrom(String type, String other) {
    return !other.equals(type) && Typos.edits(Typos.plain(type), Typos.plain(other)) <= 1;
  }

  /** A short name has real words one letter away, such as exit, so a slip brings no new letter. */
  private static boolean isJumbled(String type, String known) {
    return isOneEditFrom(type, known)
        && Typos.plain(type).chars().allMatch(letter -> known.indexOf(letter) >= 0);
  }

  /**
   * One word such as photo is a guess at the built-in name. A compound such as gas_scan is the
   * robots' own, unless it holds a form of the built-in name itself.
   */
  private static Optional<String> builtInCalled(String type) {
    List<String> words = List.of(Spelling.words(type).split(" "));
    return words.stream()
        .filter(word -> words.size() == 1 || FORM_OF_BUILT_IN.matcher(word).lookingAt())
        .flatMap(word -> Optional.ofNullable(Lookalike.actionCalled(word)).stream())
        .findFirst();
  }

  private Optional<String> flawOfField(String type, String field, String value) {
    if (COMPARISON.matcher(value.strip()).find()) {
      return Optional.of(
          "'%s' looks like a comparison, but '%s' would have to be exactly that text. Have the robots report a label for such events"
              .formatted(value, field));
    }
    if (!field.equals(KIND)) {
      return Optional.empty();
    }
    boolean carried = carriedKinds.contains(value);
    if (type.equals(COLLECT)) {
      return carried
          ? Optional.empty()
          : Optional.of(
              "no agent carries the kind '%s'%s"
                  .formatted(value, Spelling.hint(value, carriedKinds)));
    }
    // Another type may have a field of this name for its own ends, but never with a data kind in
    // it.
    String meant = carried ? value : Spelling.misspelt(value, carriedKinds);
    return Optional.ofNullable(meant)
        .map(
            kind ->
                "only events of the type 'collect' have the kind '%s', and no '%s' does"
                    .formatted(kind, type));
  }
}
