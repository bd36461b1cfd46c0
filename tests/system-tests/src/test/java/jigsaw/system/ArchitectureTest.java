package jigsaw.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.agent.RobotAgent;
import org.junit.jupiter.api.Test;

/** The design's boundaries, checked on the compiled product. */
class ArchitectureTest {
  static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("jigsaw");

  private static final Path ROOT = Path.of("../..");
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
  private static final String MAIN = "/src/main/java/";
  private static final String PACKAGE_INFO = "package-info.java";

  /** Each module, and all that it may use. Maven alone would allow whatever those use in turn. */
  private static final Map<String, List<String>> MAY_USE =
      """
      core:
      rules:     core
      schema:
      host:      core
      wire:      core
      net:       core host wire
      files:     core
      consensus: core host wire schema
      api:       core host wire schema
      client:    core host wire net files schema api
      summary:   core
      decide:    core
      check:     core files summary decide
      agent:     core host wire net files summary
      robot:     core host wire net files agent client check
      gateway:   core host wire net files client agent robot
      migration: core schema
      evidence:  core host wire schema summary migration
      control:   core host wire schema consensus api
      local:     core host wire schema net files api client control
      shard:     core host wire schema consensus api decide migration control
      operator:  core host wire schema files api client summary decide control shard
      regions:   core host wire schema files consensus api client evidence decide control shard operator
      node:      core host wire schema net files consensus api client evidence decide control shard operator regions
      judge:     core
      swarm:     core host wire net files api client summary agent check control local judge
      cli:       core host wire net files api client agent robot gateway check control operator node local swarm
      """
          .lines()
          .map(line -> List.of(line.split("[: ]+", 0)))
          .collect(Collectors.toMap(List::getFirst, modules -> modules));

  /**
   * What must repeat from a seed: every package but those that work on a real machine, so a new
   * package is checked too. {@code RobotAgent} wraps the agent for a real machine.
   */
  private static final DescribedPredicate<JavaClass> LOGIC =
      resideInAnyPackage(
              packagesOf(
                  "net files client operator regions.merge regions.reads node robot gateway swarm cli local check migration judge host.sim"))
          .negate()
          .<JavaClass>forSubtype()
          .and(JavaClass.Predicates.belongToAnyOf(RobotAgent.class).negate());

  private static final Pattern THE_WORLD =
      Pattern.compile(
          """
          java.lang.System.(currentTimeMillis|nanoTime|identityHashCode|getenv|out|err).*
          | java.time.\\w+.(now|system).*
          | java.lang.(Thread|Runtime|Process).?(Builder)?\\..*
          | java.util.(Timer|IdentityHashMap|Date)\\..*
          | java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|locks)\\..*
          | java.util.concurrent.(Completable)?Future.(join|get|\\w+Timeout)\\(.*
          | java.util.concurrent.CompletableFuture.\\w+Async\\((?!.*Executor).*
          | java.util..*\\.parallel(Stream)?\\(.*
          | java.util.(Splittable)?Random.<init>\\(\\)
          | java.util.(concurrent.ThreadLocalRandom|UUID.randomUUID).*
          | java.util.random.RandomGenerator.(of|getDefault)\\(.*
          | java.lang.(Strict)?Math.random\\(\\)
          | java.security.SecureRandom.(<init>|getInstance).*
          | java.(net|nio.file|nio.channels)\\..* | java.io.(RandomAccess)?File.*
          | io.netty\\..* | jigsaw.net\\..*
          """,
          Pattern.COMMENTS);

  /** A module that this one does not depend on would escape these checks, and the format guard. */
  @Test
  void everyPackageOfTheProductIsChecked() throws IOException {
    assertThat(PRODUCT.stream().map(JavaClass::getPackageName).distinct())
        .containsAll(
            sources().stream()
                .map(file -> String.valueOf(file.getParent()))
                .filter(
                    folder ->
                        folder.contains(MAIN) && !folder.matches("../../(tests|benchmarks)/.*"))
                .map(folder -> folder.split(MAIN, 2)[1].replace('/', '.'))
                .filter(name -> !name.equals("jigsaw.schema"))
                .distinct()
                .toList());
  }

  @Test
  void onlyConsensusKnowsMicroRaft() {
    assertThat(
            PRODUCT.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("io.microraft"))
                .map(use -> moduleOf(use.getOriginClass())))
        .containsOnly("consensus");
  }

  @Test
  void eachModuleUsesOnlyWhatItMay() {
    assertThat(MAY_USE.keySet())
        .containsAll(PRODUCT.stream().map(ArchitectureTest::moduleOf).toList());
    assertThat(
            PRODUCT.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("jigsaw."))
                .filter(use -> !mayUse(use.getOriginClass(), use.getTargetClass())))
        .isEmpty();
  }

  @Test
  void logicGetsClocksThreadsRandomnessAndFilesOnlyFromItsHost() {
    noClasses()
        .that(LOGIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "is the real world",
                access -> THE_WORLD.matcher(access.getTarget().getFullName()).matches()))
        .check(PRODUCT);
  }

  @Test
  void theJudgeSharesOnlyDataWithTheEngine() {
    noClasses()
        .that()
        .resideInAPackage("jigsaw.judge..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("jigsaw..")
                .and(
                    resideInAnyPackage(
                            packagesOf(
                                "judge core.text core.log core.spec core.verdict core.sample"))
                        .negate()))
        .check(PRODUCT);
  }

  /**
   * Each part of the core counts as one with the packages below it. {@code scripts/structure/check}
   * finds the cycles among single packages.
   */
  @Test
  void thePackagesOfCoreFormNoCycle() {
    slices().matching("jigsaw.core.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void noTwoClassesShareAName() throws IOException {
    assertThat(sources().stream().filter(file -> !file.endsWith(PACKAGE_INFO)))
        .hasSizeGreaterThan(1000)
        .map(file -> file.getFileName().toString())
        .doesNotHaveDuplicates();
  }

  @Test
  void everyPackageSaysWhatItIsFor() throws IOException {
    assertThat(sources().stream().map(Path::getParent).distinct())
        .filteredOn(folder -> folder.toString().contains("/src/main/"))
        .isNotEmpty()
        .allSatisfy(folder -> assertThat(folder.resolve(PACKAGE_INFO)).content().startsWith("/**"));
  }

  /** Every module's source files, tests included, which no one class path holds. */
  private static List<Path> sources() throws IOException {
    List<Path> sources = new ArrayList<>();
    Matcher module = MODULE.matcher(Files.readString(ROOT.resolve("pom.xml")));
    while (module.find()) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module.group(1)).resolve("src"))) {
        files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
      }
    }
    return sources;
  }

  private static boolean mayUse(JavaClass user, JavaClass used) {
    return MAY_USE.getOrDefault(moduleOf(user), List.of()).contains(moduleOf(used));
  }

  private static String moduleOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[1];
  }

  /** Fails for a package that has gone, since a rule about it would check nothing. */
  private static String[] packagesOf(String names) {
    assertThat(names.split(" ", -1)).allMatch(name -> PRODUCT.containPackage("jigsaw." + name));
    return names.replaceAll("\\S+", "jigsaw.$0..").split(" ", -1);
  }
}
