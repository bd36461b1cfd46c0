package jigsaw.cli.mission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.WholeMission;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PermitHolders;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.mission.ItemDigests;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.PermitNames;
import jigsaw.files.mission.PermitsFile;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A permit is a term of its place, so these give the order {@code mission apply} for just the
 * places concerned. Fences, regions and rights are then those of any change.
 */
@Command(
    name = "permit",
    description = "Lets some agents work at a place for a time, without counting against its rule.",
    subcommands = {PermitCommand.Add.class, PermitCommand.End.class, PermitCommand.Listing.class})
public final class PermitCommand {
  private static final String AS_OF =
      "The window from which the order applies. By default, the first that is safely ahead.";

  private PermitCommand() {}

  @Command(name = "add", description = "Gives a permit. It covers nothing from before the order.")
  static final class Add implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NAME", description = "Give the same name again to add another place.")
    private String name = "";

    @Option(
        names = "--rule",
        paramLabel = "R",
        required = true,
        description = "The rule that it excuses from.")
    private String rule = "";

    @Option(
        names = "--place",
        paramLabel = "P",
        required = true,
        description = "One of that rule's places.")
    private String place = "";

    @Option(
        names = "--agents",
        paramLabel = "A",
        arity = "1..*",
        split = ",",
        required = true,
        description =
            "Agents or squads. Write agent:N or squad:N if one of each is called N, or if you are confined and N is another region's.")
    private List<String> agents = new ArrayList<>();

    @Option(names = "--from", paramLabel = "T", required = true, description = "When it begins.")
    private String from = "";

    @Option(names = "--to", paramLabel = "T", required = true, description = "When it ends.")
    private String to = "";

    @Option(names = "--as-of", paramLabel = "T", description = AS_OF)
    private @Nullable String asOf;

    @Override
    public Integer call() {
      Mission held = WholeMission.bestKnown(order.folder());
      boolean isConfined = isConfined(order.folder());
      Permit permit = permitIn(held, isConfined);
      if (permit.toMs() <= Times.parse(order.time("--as-of", asOf == null ? "now" : asOf))) {
        throw new InputException("--to", 0, "it lies in the past, and no permit reaches back");
      }
      RuleSpec ofRule = named("rule", rule, held.rules(), RuleSpec::name);
      PlaceSpec at = named("place", place, ofRule.places(), PlaceSpec::name);
      if (isConfined && hasAddedByName(ofRule.name(), at.name(), permit, held)) {
        return 0;
      }
      List<Permit> permits =
          Stream.concat(at.terms().permits().stream(), Stream.of(permit)).toList();
      restate(
          order,
          asOf,
          held,
          each ->
              each.name().equals(ofRule.name())
                  ? each.withEachPlace(
                      one -> one.name().equals(at.name()) ? one.withPermits(permits) : one)
                  : each);
      return 0;
    }

    /** False if the nodes refuse that, as they do before they are finalized, and files may do. */
    private boolean hasAddedByName(String ruleName, String placeName, Permit permit, Mission held) {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      ObjectNode row = fields.putObject("adds_permit").put("permit", permit.name());
      row.put("rule", ruleName).put("place", placeName);
      row.put("from", Times.format(permit.fromMs())).put("to", Times.format(permit.toMs()));
      permit.agents().forEach(row.putArray("agents")::add);
      if (asOf != null) {
        fields.put("from", order.time("--as-of", asOf));
      }
      try {
        order.sendAndKeep("mission-apply", fields);
        return true;
      } catch (RefusedException refused) {
        if (!permit.agents().stream().allMatch(new PermitHolders(held.agents())::isKnown)) {
          throw refused;
        }
        return false;
      }
    }

    /** A confined admin sees no other region's names, and so marks one with agent: or squad:. */
    private Permit permitIn(Mission held, boolean isConfined) {
      long fromMs = Times.parse(order.time("--from", from));
      long toMs = Times.parse(order.time("--to", to));
      try {
        PermitHolders holders = new PermitHolders(held.agents());
        List<String> names =
            agents.stream().flatMap(text -> PermitNames.read(text, holders).stream()).toList();
        List<String> unseen =
            names.stream()
                .filter(one -> isConfined && Permit.isQualified(one) && !holders.isKnown(one))
                .toList();
        PermitsFile.requireKnown(
            names.stream().filter(one -> !unseen.contains(one)).toList(),
            holders,
            Permit.namesIn(held.agents()));
        for (String one : unseen) {
          System.err.println(
              Output.printable("note: " + one + " is not yours, so its spelling is not checked"));
        }
        return PermitsFile.checked(name, names, fromMs, toMs);
      } catch (IllegalArgumentException e) {
        throw new RefusedException(String.valueOf(e.getMessage()));
      }
    }
  }

  @Command(
      name = "end",
      description = "Ends a permit at all its places. What it has covered stays covered.")
  static final class End implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NAME", description = "As 'permit list' gives it.")
    private String name = "";

    @Option(names = "--as-of", paramLabel = "T", description = AS_OF)
    private @Nullable String asOf;

    private final List<ObjectNode> answers = new ArrayList<>();

    @Override
    public Integer call() {
      Mission held;
      try {
        // First, since a plan that is taken in meanwhile must show in the mission.
        held = hasEndedInPlansToo() ? null : WholeMission.confirmed(order.folder());
      } catch (UnreachableException away) {
        try {
          endIn(WholeMission.bestKnown(order.folder()));
        } catch (RefusedException refused) {
          System.err.println(Output.printable(String.valueOf(refused.getMessage())));
        }
        throw new UnreachableException(
            "The permit may go on in a region that is away, so run this again. "
                + away.getMessage());
      }
      if (held != null) {
        endIn(held);
      }
      if (order.dryRun()) {
        return 0;
      } else if (order.folder().region().isEmpty()) {
        UnreachedPlans.requireNone(answers);
      } else {
        // This is how a region that is cut off ends its own permits, and that has succeeded.
        UnreachedPlans.describe(answers).map(Output::printable).ifPresent(System.err::println);
      }
      return 0;
    }

    /**
     * Only the nodes know where a plan gives the permit, and the holders that a confined admin
     * cannot see. Otherwise its places will do.
     */
    private boolean hasEndedInPlansToo() {
      NewRegions.keep(order.folder());
      List<ClusterClient> homes =
          order.folder().parts().stream().map(ClusterClient::connect).toList();
      if (homes.stream().noneMatch(End::mayHavePlans) && !isConfined(order.folder())) {
        return false;
      }
      ObjectNode fields = Json.MAPPER.createObjectNode().put("ends_permit", name);
      if (asOf != null) {
        fields.put("from", order.time("--as-of", asOf));
      }
      try {
        answers.add(order.sendAndKeep("mission-apply", fields));
        return true;
      } catch (RefusedException refused) {
        if (!refused.isOfRights() && homes.stream().allMatch(End::isWhollyVisible)) {
          throw refused;
        }
        System.err.println(
            Output.printable(
                "note: this does not end it at a place that only a plan gives it at: "
                    + refused.getMessage()));
        return false;
      }
    }

    /** A confined name is not told the format of nodes that also serve other regions. */
    private static boolean isWhollyVisible(ClusterClient home) {
      return home.document("node").path("format").isNumber();
    }

    private static boolean mayHavePlans(ClusterClient home) {
      try {
        return !home.document("plans").path("plans").isEmpty();
      } catch (RefusedException _) {
        // A confined name may not list the plans of nodes that also serve others.
        return true;
      }
    }

    private void endIn(Mission held) {
      String meant =
          named("permit", name, PermitsFile.rowsOf(held.rules()), row -> row.permit().name())
              .permit()
              .name();
      answers.addAll(
          restate(
              order,
              asOf,
              held,
              rule ->
                  rule.withEachPlace(
                      place ->
                          place.withPermits(
                              place.terms().permits().stream()
                                  .filter(one -> !one.name().equals(meant))
                                  .toList()))));
    }
  }

  @Command(name = "list", description = "Lists the permits of the places that are in force.")
  static final class Listing implements Callable<Integer> {
    @Mixin private RegionOption cluster = new RegionOption();

    @Option(names = "--json", description = "Print one JSON permit a line.")
    private boolean json;

    @Override
    public Integer call() {
      cluster.gather(
          client -> client.document("permits").path("permits").valueStream(), this::print);
      return 0;
    }

    /** Each region that shares a place gives its permits, with the holders that are its own. */
    private static List<ObjectNode> joined(List<JsonNode> parts) {
      Map<JsonNode, List<JsonNode>> byPermit =
          parts.stream()
              .collect(
                  Collectors.groupingBy(
                      part ->
                          ((ObjectNode) part)
                              .deepCopy()
                              .without(List.of("agents", "state", "region")),
                      LinkedHashMap::new,
                      Collectors.toList()));
      List<ObjectNode> permits = new ArrayList<>();
      for (List<JsonNode> same : byPermit.values()) {
        ObjectNode whole = ((ObjectNode) same.getFirst()).deepCopy();
        same.stream()
            .flatMap(part -> part.path("agents").valueStream().map(JsonNode::asString))
            .distinct()
            .sorted()
            .forEach(whole.putArray("agents")::add);
        permits.add(whole);
      }
      return permits;
    }

    private void print(List<JsonNode> permits) {
      try (Output out = new Output()) {
        for (JsonNode permit : joined(permits)) {
          if (json) {
            out.data(permit.toString());
          } else {
            out.text(
                "%s (%s): %s at %s, for %s, from %s to %s"
                    .formatted(
                        permit.path("permit").asString(),
                        permit.path("state").asString(),
                        permit.path("rule").asString(),
                        permit.path("place").asString(),
                        permit
                            .path("agents")
                            .valueStream()
                            .map(JsonNode::asString)
                            .collect(Collectors.joining(" ")),
                        permit.path("from").asString(),
                        permit.path("to").asString()));
          }
        }
        if (permits.isEmpty() && !json) {
          out.text("There is no permit.");
        }
      }
    }
  }

  /** Whether the token that gives the order is confined to some regions. */
  private static boolean isConfined(ClusterFolder folder) {
    return !ClusterClient.connect(folder).document("access").at("/you/regions").isEmpty();
  }

  private static <T> T named(String what, String name, List<T> all, Function<T, String> nameOf) {
    List<String> names = all.stream().map(nameOf).toList();
    int index = Unicode.indexOf(names, name);
    if (index < 0) {
      throw new RefusedException(Spelling.unknown(what, name, new TreeSet<>(names)));
    }
    return all.get(index);
  }

  /** The order is refused if another has changed one of those places since they were read. */
  private static List<ObjectNode> restate(
      OrderOptions order, @Nullable String asOf, Mission held, UnaryOperator<RuleSpec> change) {
    Mission stated = held.withRules(held.rules().stream().map(change).toList());
    MissionItems before = MissionItems.of(held);
    List<ObjectNode> answers = new ArrayList<>();
    for (MissionPatch page :
        MissionPatch.between(held, stated, Set.of(), OrderOptions.MOST_ITEMS)) {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      fields.set("only", ItemDigests.writeNames(page.items()));
      fields.set("files", MissionBundle.write(page.values()));
      fields.set(
          "seen",
          ItemDigests.write(
              page.items().stream()
                  .collect(Collectors.toMap(item -> item, item -> List.of(before.digest(item))))));
      if (asOf != null) {
        fields.put("from", order.time("--as-of", asOf));
      }
      answers.add(order.sendAndKeep("mission-apply", fields));
    }
    return answers;
  }
}
