package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Site;
import org.jspecify.annotations.Nullable;

/**
 * Adds a rule of each further form to a generated mission. Each takes a share of the planted
 * crowds, and gives their cells terms by which they just break it, or just do not, by turns.
 */
final class RuleForms {
  private static final int FORMS_OF_CROWDS = 8;

  /** Short enough that a task's windows look back only at a time when it had its cell to itself. */
  private static final long WITHIN_MS = 10_000;

  private static final int MILLILITRES = 100;

  /** States the cell for a crowd, or null if that crowd cannot be such a task. */
  private interface Form {
    @Nullable PlaceSpec place(PlaceSpec cell, Planted crowd, boolean attack);
  }

  private final Mission plain;
  private final List<PlannedAgent> members;
  private final List<Planted> planted;
  private final List<Planted> crowds;
  private final List<RuleSpec> rules;

  /** The tasks of the new rules are added to {@code planted}. */
  RuleForms(Mission plain, List<PlannedAgent> members, List<Planted> planted) {
    this.plain = plain;
    this.members = members;
    this.planted = planted;
    crowds =
        planted.stream().filter(task -> task.rule() == Planter.OCCUPANCY && task.attack()).toList();
    rules = new ArrayList<>(plain.rules());
  }

  /** Each drone keeps to its own level. Ground robots give no height. */
  static Height heightOf(PlannedAgent member) {
    return member.flies ? Height.aboveGround(30 + 15 * (member.index % 7)) : Height.UNKNOWN;
  }

  /** An agent sprays as it crosses a cell's edge for a task. */
  static Event sprayAt(Event fix, PlannedAgent member) {
    String fields =
        "{\"ml\":%d,\"mix\":\"%s\"}"
            .formatted(MILLILITRES, hasPoison(member.index) ? "herbicide" : "water");
    return new Event(
            fix.seq(),
            fix.timeMs(),
            EventType.OTHER,
            fix.latE7(),
            fix.lonE7(),
            0,
            "spray",
            "",
            fields)
        .at(fix.height());
  }

  private static boolean hasPoison(int agent) {
    return agent % 3 > 0;
  }

  Mission add() {
    addForm(
        occupancy("by-tag").with(Settings.AGENTS, new SettingValue.Kinds(List.of("drone"))),
        (cell, crowd, attack) -> {
          long drones = crowd.agents().stream().filter(agent -> members.get(agent).flies).count();
          return drones == 0 ? null : cell.withLimit(attack ? drones - 1 : drones);
        });
    addForm(
        occupancy("permitted"),
        (cell, crowd, attack) ->
            cell.withPermits(
                List.of(
                    new Permit(
                        "job-" + crowd.place(),
                        List.of(plain.agents().get(crowd.agents().getLast()).name()),
                        plain.startsMs(),
                        attack ? crowd.atMs() : plain.endsMs()))));
    addForm(
        occupancy("in-hours"),
        (cell, crowd, attack) ->
            cell.withTerms(
                new PlaceTerms(
                    List.of(),
                    new Hours(List.of(new Period(0, crowd.atMs() + (attack ? 1 : 0), null))),
                    List.of())));
    addForm(occupancy("low-level"), this::layered);
    addForm(
        occupancy("loitering").with(Settings.FOR, new SettingValue.Length(1000)),
        (cell, crowd, attack) -> crowd.variant().equals("crowd") == attack ? cell : null);
    addForm(
        budget("exposure", "seconds"),
        (cell, crowd, attack) -> reaching(cell, mostSeconds(crowd), attack));
    addForm(
        budget("sprayings", "events").with(Settings.OF, new SettingValue.Word("spray")),
        (cell, crowd, attack) -> reaching(cell, crowd.agents().size(), attack));
    addForm(
        budget("herbicide", "ml")
            .with(Settings.OF, new SettingValue.Word("spray"))
            .with("where", new SettingValue.Fields(Map.of("mix", "herbicide"))),
        (cell, crowd, attack) ->
            reaching(
                cell,
                MILLILITRES * crowd.agents().stream().filter(RuleForms::hasPoison).count(),
                attack));
    addSomeKinds();
    return plain
        .withRules(rules)
        .withAgents(
            members.stream()
                .map(
                    member ->
                        plain
                            .agents()
                            .get(member.index)
                            .withTags(List.of(member.flies ? "drone" : "ground"))
                            .withMaxHeight(member.flies ? 120 : 0))
                .toList());
  }

  private void addForm(RuleSpec rule, Form form) {
    Map<Integer, PlaceSpec> cells = new LinkedHashMap<>();
    for (int i = rules.size() % FORMS_OF_CROWDS; i < crowds.size(); i += FORMS_OF_CROWDS) {
      Planted crowd = crowds.get(i);
      boolean attack = cells.size() % 2 == 0;
      PlaceSpec cell =
          form.place(plain.rules().get(crowd.rule()).places().get(crowd.place()), crowd, attack);
      if (cell != null && cells.putIfAbsent(crowd.place(), cell) == null) {
        plant(crowd, cells.size() - 1, attack);
      }
    }
    addRule(rule, List.copyOf(cells.values()));
  }

  /** Any four kinds, of a list with a fifth that nobody carries. */
  private void addSomeKinds() {
    RuleSpec whole = plain.rules().get(Planter.COLLECTION);
    List.copyOf(planted).stream()
        .filter(task -> task.rule() == Planter.COLLECTION)
        .forEach(task -> plant(task, task.place(), task.attack()));
    List<String> kinds = Stream.concat(Stream.of("thermal"), Site.KINDS.stream()).toList();
    addRule(
        new RuleSpec("any-four", whole.type(), whole.scope(), List.of(), whole.withinMs(), kinds)
            .with("any", new SettingValue.Whole(4)),
        whole.places());
  }

  private void addRule(RuleSpec rule, List<PlaceSpec> places) {
    if (!places.isEmpty()) {
      rules.add(rule.withPlaces(places).withDefaultLimit(RuleSpec.sharedLimit(places)));
    }
  }

  private void plant(Planted task, int place, boolean attack) {
    planted.add(
        new Planted(
            rules.size(), place, attack, task.variant(), task.cover(), task.atMs(), task.agents()));
  }

  private @Nullable PlaceSpec layered(PlaceSpec cell, Planted crowd, boolean attack) {
    double highestM =
        crowd.agents().stream()
            .mapToDouble(agent -> heightOf(members.get(agent)).aglM())
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    if (highestM == 0) {
      return null;
    }
    HeightBand band = HeightBand.of(0, attack ? highestM : highestM - 0.5, HeightBand.Above.GROUND);
    return cell.withTerms(
        new PlaceTerms(List.of(new PlaceTerms.Layer(band, null)), null, List.of()));
  }

  /** The most whole seconds that the crowd spends in its cell within a lookback of its window. */
  private long mostSeconds(Planted crowd) {
    long startMs = plain.startOf(plain.windowOf(crowd.atMs()));
    long mostMs = 0;
    for (long endMs = startMs + 1000; endMs <= startMs + plain.windowMs(); endMs += 1000) {
      long totalMs = 0;
      for (int agent : crowd.agents()) {
        List<Assignment.Piece> visit =
            Objects.requireNonNull(members.get(agent).assignments.floorEntry(crowd.atMs()))
                .getValue()
                .pieces();
        totalMs +=
            Math.max(
                0,
                Math.min(endMs, visit.getLast().timeMs())
                    - Math.max(endMs - WITHIN_MS, visit.getFirst().timeMs()));
      }
      mostMs = Math.max(mostMs, totalMs);
    }
    return mostMs / 1000;
  }

  private static @Nullable PlaceSpec reaching(PlaceSpec cell, long total, boolean attack) {
    return total == 0 ? null : cell.withLimit(attack ? total : total + 1);
  }

  private static RuleSpec occupancy(String name) {
    return new RuleSpec(name, "occupancy", RuleSpec.Scope.REACH, List.of(), 0, List.of());
  }

  private static RuleSpec budget(String name, String sum) {
    return new RuleSpec(name, "budget", RuleSpec.Scope.REACH, List.of(), WITHIN_MS, List.of())
        .with("sum", new SettingValue.Word(sum));
  }
}
