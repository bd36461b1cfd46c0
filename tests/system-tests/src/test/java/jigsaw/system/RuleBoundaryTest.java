package jigsaw.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.filter.Filter;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.rule.Summary;
import org.junit.jupiter.api.Test;

/** Nothing outside a type of rule asks which type it is, by class, by name or by a flag. */
class RuleBoundaryTest {
  private static final String TYPES = "jigsaw.rules.*";

  private static final List<String> PRODUCT_FOLDERS =
      List.of(
          "model",
          "rules",
          "agent",
          "evidence",
          "summary",
          "decide",
          "shard",
          "control",
          "regions",
          "operator",
          "migration",
          "node",
          "api",
          "client",
          "robot",
          "platform",
          "tools");

  /** The types themselves, and the code that states missions as a user would. */
  private static final Pattern MAY_NAME_TYPES =
      Pattern.compile("/jigsaw/(rules/\\w+|core/sample|swarm/generate)/");

  @Test
  void noOtherClassUsesATypesClasses() {
    noClasses()
        .that()
        .resideOutsideOfPackage(TYPES)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(TYPES)
        .check(ArchitectureTest.PRODUCT);
    slices()
        .matching("jigsaw.rules.(*)")
        .should()
        .notDependOnEachOther()
        .check(ArchitectureTest.PRODUCT);
  }

  @Test
  void onlyTypesKnowOneFilterFromAnother() {
    noClasses()
        .that()
        .resideOutsideOfPackages(TYPES, Filter.class.getPackageName())
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.assignableTo(Filter.class)
                .and(JavaClass.Predicates.equivalentTo(Filter.class).negate()))
        .check(ArchitectureTest.PRODUCT);
  }

  @Test
  void noOtherSourceQuotesATypesName() throws IOException {
    Pattern quoted =
        Pattern.compile(
            RuleTypes.ALL.stream()
                .map(type -> type.syntax().type())
                .collect(Collectors.joining("|", "\"(", ")\"")));
    List<Path> naming = new ArrayList<>();
    for (Path file : productSources()) {
      if (quoted.matcher(Files.readString(file)).find()) {
        naming.add(file);
      }
    }
    assertThat(naming)
        .hasSizeGreaterThanOrEqualTo(RuleTypes.ALL.size())
        .allSatisfy(file -> assertThat(file.toString()).containsPattern(MAY_NAME_TYPES));
  }

  /** A question with no argument and a yes or no for an answer can only sort types into groups. */
  @Test
  void noPartOfARuleHasAFlag() {
    assertThat(
            Stream.of(Rule.class, RuleType.class, Filter.class, Summary.class)
                .flatMap(part -> Stream.of(part.getDeclaredMethods()))
                .filter(method -> method.getReturnType() == boolean.class)
                .filter(method -> method.getParameterCount() == 0)
                .map(Method::getName))
        .isEmpty();
  }

  private static List<Path> productSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (String folder : PRODUCT_FOLDERS) {
      try (Stream<Path> files = Files.walk(Path.of("../..", folder))) {
        files
            .filter(file -> file.toString().matches(".*/src/main/.*\\.(java|js)"))
            .forEach(sources::add);
      }
    }
    return sources;
  }
}
