package jigsaw.node.http.orders;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.PermitGrant;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.PermitEnd;
import jigsaw.control.orders.Plans;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.ItemDigests;
import jigsaw.files.mission.KeptPlaces;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.PermitsFile;
import jigsaw.files.mission.UnmatchableRules;
import jigsaw.files.text.InputException;
import jigsaw.node.http.request.JsonFields;
import jigsaw.regions.orders.MissionDivision;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import jigsaw.wire.keys.VerifyingKey;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the orders that change the mission. */
final class MissionActions {
  /** It stands in place of the files. */
  static final String ENDS_PERMIT = "ends_permit";

  /** So does this. */
  static final String ADDS_PERMIT = "adds_permit";

  private MissionActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions) {
    actions.put(
        "mission-apply",
        AdminActions.of(
            MissionActions::apply,
            "files",
            "kept",
            "only",
            "keys",
            "from",
            "seen",
            "overwrite",
            "retire",
            ADDS_PERMIT,
            ENDS_PERMIT));
    actions.put(
        "mission-cancel",
        AdminActions.of(
            body -> Plans.cancel(OrderFields.whole(body, "plan", 1, Long.MAX_VALUE)), "plan"));
    actions.put("agent-lose", AdminActions.of(MissionActions::lose, "agent", "from"));
    actions.put("agent-retire", AdminActions.of(MissionActions::retire, "agent", "from"));
    // The spool comes in over the agent's own link; this only puts it on record.
    actions.put("agent-import", AdminActions.of(MissionActions::noteImport, "agent"));
    actions.put(
        "agent-reenrol",
        AdminActions.of(MissionActions::enrolAgain, "agent", "key", "lat", "lon", "from"));
    actions.put("gateway-reenrol", AdminActions.of(MissionActions::enrolAllAgain, "keys", "from"));
  }

  private static Administration.Change apply(JsonNode body) {
    if (body.has(ENDS_PERMIT)) {
      return endPermit(body);
    } else if (body.has(ADDS_PERMIT)) {
      return addPermit(body);
    }
    Mission stated = stated(body);
    KeptPlaces places = new KeptPlaces(stated, body.path("kept"));
    Optional<List<MissionItem>> only = only(body);
    FilesBasis basis = basis(body, stated.version());
    UnaryOperator<Mission> files =
        current -> {
          Mission values = places.joinedWith(current);
          Mission whole =
              only.map(
                      items ->
                          new MissionPatch(items, values).applyTo(StatedMission.latest(current)))
                  .orElse(values);
          refuseUnmatchable(
              whole,
              basis,
              rule -> !MissionItems.of(StatedMission.latest(current)).hasTermsOf(rule));
          return whole;
        };
    return dated(
        body, new MissionApplication(files, basis, OrderFields.flag(body, "retire"), from(body)));
  }

  /** The same for one region's share, which stands in place of the files. */
  static Administration.Change apply(JsonNode body, StoredShare share) {
    if (share.hasEnding()) {
      return PermitEnd.onlyInPlans(share.getEnding().getPermit(), share.getEnding().getAtMs());
    } else if (body.has(ENDS_PERMIT)) {
      Administration.Change end = endPermit(body);
      return (current, nowMs) -> end.applyTo(current, Math.max(nowMs, share.getAsOfMs()));
    }
    return dated(
        body,
        MissionDivision.orderOf(
            share, basis(body, 0), OrderFields.flag(body, "retire"), from(body)));
  }

  private static void requireOneForm(JsonNode body) {
    if (Stream.of("files", ADDS_PERMIT, ENDS_PERMIT).filter(body::has).count() > 1) {
      throw new IllegalArgumentException(
          "give only one of 'files', '%s' and '%s'".formatted(ADDS_PERMIT, ENDS_PERMIT));
    }
  }

  /** Holders are not looked up, as a refusal would tell a confined admin which names exist. */
  private static Administration.Change addPermit(JsonNode body) {
    requireOneForm(body);
    JsonNode row = body.path(ADDS_PERMIT);
    List<String> holders = JsonFields.namesIn(row.path("agents"));
    if (!row.path("agents").isArray() || holders.contains("")) {
      throw new IllegalArgumentException("'agents' must be a list of names");
    }
    return dated(
        body,
        new PermitGrant(
            JsonFields.text(row, "rule"),
            row.path("place").asString(""),
            PermitsFile.checked(
                JsonFields.text(row, "permit"),
                holders,
                OrderFields.timeMs(row, "from"),
                OrderFields.timeMs(row, "to")),
            from(body)));
  }

  private static Administration.Change endPermit(JsonNode body) {
    requireOneForm(body);
    return dated(body, new PermitEnd(JsonFields.text(body, ENDS_PERMIT), from(body)));
  }

  /** The same, to be divided among regions. */
  static MissionDivision.Request toDivide(JsonNode body) {
    if (!body.path("kept").isEmpty()) {
      throw new IllegalArgumentException(
          "'kept' numbers the places of one region; give 'only' instead");
    }
    Mission stated = stated(body);
    FilesBasis basis = basis(body, stated.version());
    Optional<List<MissionItem>> only = only(body);
    List<MissionItem> items =
        only.orElseGet(
            () ->
                Stream.of(MissionItems.of(stated).items(), basis.knownEdits())
                    .flatMap(Set::stream)
                    .distinct()
                    .toList());
    return new MissionDivision.Request(new MissionPatch(items, stated), only.isEmpty(), basis);
  }

  /** Refuses files to be divided with a rule that cannot match, unless a region has it already. */
  static void refuseUnmatchable(MissionDivision.Request request, Collection<SurveyAnswer> survey) {
    List<MissionItem> items = request.patch().items();
    Set<MissionItem> changed = new HashSet<>(items);
    survey.forEach(answer -> answer.getAlikeList().forEach(at -> changed.remove(items.get(at))));
    refuseUnmatchable(
        request.patch().values(),
        request.basis(),
        rule -> changed.contains(MissionItem.ofRule(rule.name())));
  }

  private static void refuseUnmatchable(
      Mission stated, FilesBasis basis, Predicate<RuleSpec> differs) {
    UnmatchableRules unmatchable = new UnmatchableRules(stated.rules(), stated.agents());
    List<String> causes = new ArrayList<>();
    for (RuleSpec rule : stated.rules()) {
      Map<String, String> flaws = unmatchable.flawsOf(rule);
      boolean mayBeEdited =
          !(basis instanceof FilesBasis.Seen)
              || basis.knownEdits().contains(MissionItem.ofRule(rule.name()));
      if (!flaws.isEmpty() && mayBeEdited && differs.test(rule)) {
        flaws.forEach(
            (key, cause) ->
                causes.add("rule %s cannot match. %s: %s".formatted(rule.name(), key, cause)));
      }
    }
    if (!causes.isEmpty()) {
      throw new RefusedChangeException(String.join("\n", causes));
    }
  }

  private static Optional<List<MissionItem>> only(JsonNode body) {
    return body.has("only")
        ? Optional.of(ItemDigests.readNames(body.path("only")))
        : Optional.empty();
  }

  private static Mission stated(JsonNode body) {
    Mission stated;
    try {
      stated = MissionBundle.read(body.path("files"));
    } catch (InputException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    JsonNode keys = body.path("keys");
    List<AgentSpec> agents =
        stated.agents().stream()
            .map(row -> keys.has(row.name()) ? row.withKey(key(keys, row.name())) : row)
            .toList();
    return stated.withAgents(agents);
  }

  private static FilesBasis basis(JsonNode body, int version) {
    if (OrderFields.flag(body, "overwrite")) {
      return new FilesBasis.Overwrite();
    }
    return body.has("seen")
        ? new FilesBasis.Seen(ItemDigests.read(body.path("seen")))
        : new FilesBasis.Version(version);
  }

  private static Administration.Change lose(JsonNode body) {
    String agent = JsonFields.text(body, "agent");
    return MissionChanges.end(agent, OrderFields.timeMs(body, "from"), true);
  }

  private static Administration.Change retire(JsonNode body) {
    return dated(body, MissionChanges.retire(JsonFields.text(body, "agent"), from(body)));
  }

  private static Administration.Change enrolAllAgain(JsonNode body) {
    JsonNode named = body.path("keys");
    if (!named.isObject() || named.isEmpty()) {
      throw new IllegalArgumentException("'keys' must give each agent's name its new public key");
    }
    Map<String, String> keys = new HashMap<>();
    named.propertyNames().forEach(agent -> keys.put(agent, key(named, agent)));
    return dated(body, MissionChanges.enrolAgain(keys, null, from(body)));
  }

  private static Administration.Change enrolAgain(JsonNode body) {

    return dated(
        body,
        MissionChanges.enrolAgain(
            JsonFields.text(body, "agent"), key(body, "key"), position(body), from(body)));
  }

  static @Nullable Fix position(JsonNode body) {
    return body.has("lat") || body.has("lon")
        ? new Fix(0, degrees(body, "lat", 90), degrees(body, "lon", 180))
        : null;
  }

  /** A lost order that counted only from now would leave its own time judged without it. */
  static Administration.Change dated(JsonNode body, Administration.Change change) {
    return (current, nowMs) -> {
      if (!body.has("from") && Restores.doubtSinceMs(current).isPresent()) {
        throw new RefusedChangeException(
            "after a restore, give each order the --from that it first had, or resume first");
      }
      return change.applyTo(current, nowMs);
    };
  }

  private static Administration.Change noteImport(JsonNode body) {
    List<String> changes = List.of("the spool of " + JsonFields.text(body, "agent"));
    return (current, _) -> new Outcome(current, changes);
  }

  static long from(JsonNode body) {
    return body.has("from") ? OrderFields.timeMs(body, "from") : MissionChanges.SOON;
  }

  static String key(JsonNode object, String field) {
    String key = JsonFields.text(object, field);
    VerifyingKey _ = VerifyingKey.fromBase64(key);
    return key;
  }

  private static int degrees(JsonNode body, String field, int most) {
    JsonNode value = body.path(field);
    if (!value.isNumber() || Math.abs(value.asDouble()) > most) {
      throw new IllegalArgumentException("'%s' must be degrees, up to %d".formatted(field, most));
    }
    return (int) Math.round(value.asDouble() * 1e7);
  }
}
