package jigsaw.simulation;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** The links between regions, and what goes wrong with them. */
final class BorderFaults {
  private final Stage stage;
  private final List<SimRegion> regions;
  private final RandomGenerator random;
  private final int longestMs;
  private boolean over;

  /** Puts the regions 40 to 80 ms apart, by round trip. */
  BorderFaults(Stage stage, List<SimRegion> regions) {
    this.stage = stage;
    this.regions = regions;
    random = stage.random();
    longestMs = Setup.oneOf(random, 300, 1500, 6000);
    for (SimRegion from : regions) {
      for (SimRegion to : others(from)) {
        int delayMs = random.nextInt(20, 41);
        eachLink(from, to, (one, other) -> stage.world().network().delay(one, other, delayMs));
      }
    }
  }

  void begin() {
    stage.world().after(random.nextInt(1200), this::strike);
  }

  /** What is in force ends when each region's faults are mended. */
  void end() {
    over = true;
  }

  void cutOff(SimRegion region, long forMs) {
    stage.invariantChecker().note("region cut off", region.name() + " for " + forMs + " ms");
    for (SimRegion other : others(region)) {
      cut(region, other, forMs);
      cut(other, region, forMs);
    }
  }

  private void strike() {
    if (over) {
      return;
    }
    SimRegion one = regions.get(random.nextInt(regions.size()));
    SimRegion other = others(one).get(random.nextInt(regions.size() - 1));
    long forMs = random.nextLong(1, longestMs);
    switch (random.nextInt(6)) {
      case 0 -> cutOff(one, forMs);
      case 1 -> cut(one, other, forMs);
      case 2 -> {
        cut(one, other, forMs);
        cut(other, one, forMs);
      }
      case 3 ->
          eachLink(
              one,
              other,
              (from, to) -> one.faults().cutMachines(from, to, random.nextInt(3) == 0 ? 0 : forMs));
      case 4 -> {
        int bytesPerSecond = Setup.oneOf(random, 2000, 20_000);
        eachLink(one, other, (from, to) -> one.faults().narrow(from, to, bytesPerSecond, forMs));
      }
      default -> flap(one, random.nextInt(3, 12));
    }
    begin();
  }

  private void flap(SimRegion region, int times) {
    if (!over && times > 0) {
      int downMs = random.nextInt(30, 400);
      cutOff(region, downMs);
      stage.world().after(downMs + random.nextLong(20, 200), () -> flap(region, times - 1));
    }
  }

  private void cut(SimRegion from, SimRegion to, long forMs) {
    eachLink(from, to, (one, other) -> from.faults().cutMachines(one, other, forMs));
  }

  private List<SimRegion> others(SimRegion region) {
    return regions.stream().filter(other -> !other.equals(region)).toList();
  }

  private static void eachLink(SimRegion from, SimRegion to, BiConsumer<Integer, Integer> action) {
    from.machines().forEach(one -> to.machines().forEach(other -> action.accept(one, other)));
  }
}
