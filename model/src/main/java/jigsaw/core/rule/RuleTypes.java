package jigsaw.core.rule;

import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.RuleSpec;

/** The types of rule on the class path. All nodes and agents of a mission must have its types. */
public final class RuleTypes {
  public static final List<RuleType> ALL =
      ServiceLoader.load(RuleType.class, RuleType.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private RuleTypes() {}

  public static RuleType of(RuleSpec rule) {
    return named(rule.type());
  }

  /** The form of that type which has a least number, if it has one. */
  public static Optional<RuleType> shortfallOf(String type) {
    return ALL.stream().filter(each -> each.name().equals(type + RuleSpec.SHORTFALL)).findFirst();
  }

  /** Throws {@link MalformedException} if there is no such type. */
  public static RuleType named(String type) {
    return ALL.stream()
        .filter(each -> each.name().equals(type))
        .findFirst()
        .orElseThrow(() -> new MalformedException("unknown rule type " + type));
  }
}
