package jigsaw.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.probe.RareBranch;

/** Runs a range of seeds on several threads; {@code tests/simulation/sweep} starts it. */
public final class Sweep {
  private static final int REPEAT_EVERY = 50;

  /** The first whose option is given is run. */
  private static final List<Map.Entry<String, LongFunction<Simulation.Result>>> SCENARIOS =
      List.of(
          Map.entry("--growth", GrowthRun::run),
          Map.entry("--growth-to-twelve", GrowthRun::runToTwelve),
          Map.entry("--region-orders", RegionRun::runChanging),
          Map.entry("--regions", RegionRun::run),
          Map.entry("--region-shards", RegionRun::runGainingShards),
          Map.entry("--region-losses", RegionRun::runLosing),
          Map.entry("--region-upgrades", RegionRun::runUpgrading),
          Map.entry("--upgrades", ChangeRun::runUpgrading),
          Map.entry("--restores", ArrivalRun::runRestoring),
          Map.entry("--arrivals", ArrivalRun::run),
          Map.entry("--revocations", RevocationRun::run),
          Map.entry("--shards", ChangeRun::runGainingShards),
          Map.entry("--moves", MoveRun::run),
          Map.entry("--retention", ChangeRun::runExpiring),
          Map.entry("--changes", ChangeRun::run));

  private static final Map<String, Long> DEFAULTS =
      Stream.concat(
              Map.of(
                  "--from",
                  0L,
                  "--count",
                  1L,
                  "--threads",
                  4L,
                  "--failures",
                  100L,
                  "--fingerprints",
                  0L)
                  .entrySet()
                  .stream(),
              SCENARIOS.stream().map(scenario -> Map.entry(scenario.getKey(), 0L)))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

  private final AtomicLong next;
  private final long endSeed;
  private final long mostFailures;
  private final Map<Long, Throwable> failures = new TreeMap<>();
  private final Map<String, Long> seedsReaching = new TreeMap<>();
  private long passed;
  private long simulatedMs;

  private final LongFunction<Simulation.Result> scenario;

  Sweep(long firstSeed, long count, long mostFailures) {
    this(Simulation::run, firstSeed, count, mostFailures);
  }

  Sweep(LongFunction<Simulation.Result> scenario, long firstSeed, long count, long mostFailures) {
    this.scenario = scenario;
    next = new AtomicLong(firstSeed);
    endSeed = firstSeed + count;
    this.mostFailures = mostFailures;
  }

  /** Exits with 1 if a seed fails. */
  public static void main(String[] arguments) throws InterruptedException {
    Map<String, Long> options = new TreeMap<>(DEFAULTS);
    for (int i = 0; i < arguments.length; i += 2) {
      if (!DEFAULTS.containsKey(arguments[i])
          || i + 1 == arguments.length
          || !arguments[i + 1].matches("\\d{1,18}")) {
        System.err.println(
            "Each option takes a number. Their defaults: " + new TreeMap<>(DEFAULTS));
        System.exit(2);
      }
      options.put(arguments[i], Long.parseLong(arguments[i + 1]));
    }
    ToLongFunction<String> option = name -> Objects.requireNonNull(options.get(name));
    long count = option.applyAsLong("--count");
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", count == 1 ? "info" : "off");
    // The judge's parallel streams stay on the seed's own thread.
    System.setProperty("java.util.concurrent.ForkJoinPool.common.parallelism", "0");
    LongFunction<Simulation.Result> chosen =
        SCENARIOS.stream()
            .filter(scenario -> option.applyAsLong(scenario.getKey()) > 0)
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(Simulation::run);
    Sweep sweep =
        new Sweep(
            option.applyAsLong("--fingerprints") > 0 ? printingFingerprints(chosen) : chosen,
            option.applyAsLong("--from"),
            count,
            option.applyAsLong("--failures"));
    long startNanos = System.nanoTime();
    sweep.run(option.applyAsLong("--threads"));
    sweep.seedsReaching.forEach((kind, seeds) -> System.out.printf("%9d seeds: %s%n", seeds, kind));
    if (count > 1) {
      Arrays.stream(RareBranch.values())
          .filter(branch -> !branch.wasReached())
          .forEach(branch -> System.out.println("  never reached: " + branch));
    } else {
      sweep.failures.values().forEach(failure -> failure.printStackTrace(System.out));
    }
    System.out.printf(
        "%d passed and %d failed; %d s simulated in %d s%n",
        sweep.passed,
        sweep.failures.size(),
        sweep.simulatedMs / 1000,
        (System.nanoTime() - startNanos) / 1_000_000_000);
    System.exit(sweep.failures.isEmpty() ? 0 : 1);
  }

  private static LongFunction<Simulation.Result> printingFingerprints(
      LongFunction<Simulation.Result> scenario) {
    return seed -> {
      Simulation.Result result = scenario.apply(seed);
      System.out.println("seed %d: fingerprint %016x".formatted(seed, result.fingerprint()));
      return result;
    };
  }

  void run(long threadCount) throws InterruptedException {
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().start(this::work)).limit(threadCount).toList();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  synchronized Map<Long, Throwable> failures() {
    return new TreeMap<>(failures);
  }

  /** The faults and outcomes that the seeds which passed have reached. */
  synchronized Set<String> reached() {
    return new TreeSet<>(seedsReaching.keySet());
  }

  private void work() {
    for (long seed = next.getAndIncrement(); seed < endSeed; seed = next.getAndIncrement()) {
      try {
        Simulation.Result result = scenario.apply(seed);
        if (seed % REPEAT_EVERY == 0 && !result.equals(scenario.apply(seed))) {
          throw new AssertionError("a second run of this seed went differently");
        }
        passed(result);
      } catch (RuntimeException | Error failure) {
        failed(seed, failure);
      }
    }
  }

  private synchronized void passed(Simulation.Result result) {
    result.counts().keySet().forEach(kind -> seedsReaching.merge(kind, 1L, Long::sum));
    simulatedMs += result.elapsedMs();
    if (++passed % 5000 == 0) {
      System.err.println(passed + " passed");
    }
  }

  private synchronized void failed(long seed, Throwable failure) {
    String what = failure instanceof BrokenInvariant ? failure.getMessage() : failure.toString();
    System.out.println("seed " + seed + ": " + String.valueOf(what).lines().findFirst().orElse(""));
    failures.put(seed, failure);
    if (failures.size() >= mostFailures) {
      next.set(endSeed);
    }
  }
}
