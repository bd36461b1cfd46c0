package jigsaw.control.orders;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.PermitHistory;
import jigsaw.core.change.ResumedBases;
import jigsaw.core.change.Stale;
import jigsaw.core.change.Staleness;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Event;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PermitHolders;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;

/**
 * The order {@code mission apply}. It makes the edits that the files' author has made, and nothing
 * else: it refuses what it would ignore, and what would undo a change that the author has not seen.
 *
 * @param files gives what they state, which may refer to the mission that the order commits on
 * @param mayRetire whether the author has said that agents whom the files leave out are to retire
 * @param fromMs or {@link MissionChanges#SOON}
 * @param keptPermits see {@link Plan#keptPermits}
 */
public record MissionApplication(
    UnaryOperator<Mission> files,
    FilesBasis basis,
    boolean mayRetire,
    long fromMs,
    Set<String> keptPermits)
    implements Administration.Change {
  public MissionApplication(
      UnaryOperator<Mission> files, FilesBasis basis, boolean mayRetire, long fromMs) {
    this(files, basis, mayRetire, fromMs, Set.of());
  }

  @Override
  public Outcome applyTo(Configuration current, long nowMs) {
    return MissionChanges.refusing(this::carryOut).applyTo(current, nowMs);
  }

  private Outcome carryOut(Configuration current, long nowMs) {
    long edgeMs = current.mission().edgeFrom(MissionChanges.at(fromMs, current.mission(), nowMs));
    Outcome then = Plans.takeInThrough(current, edgeMs);
    Mission mission = then.next().mission();
    Mission stated = files.apply(current.mission());
    Amendment.requireSameTerms(mission, stated);
    requireKnownKeys(stated, current);
    requireKnownStates(stated, mission);
    List<String> notes = new ArrayList<>();
    MissionEdit edit = editsOf(stated, then.next(), notes);
    return make(edit, stated, notes, current, edgeMs, then, nowMs);
  }

  /** The same as {@link #make}, for an order that has itself edited what is held at its time. */
  public static Outcome restating(
      Mission held,
      Mission stated,
      long fromMs,
      Configuration current,
      long edgeMs,
      Outcome then,
      long nowMs) {
    MissionItems wanted = MissionItems.of(stated);
    MissionEdit edit = MissionEdit.of(wanted.differingFrom(MissionItems.of(held)), wanted, stated);
    return new MissionApplication(_ -> stated, new FilesBasis.Overwrite(), false, fromMs)
        .make(edit, stated, List.of(), current, edgeMs, then, nowMs);
  }

  /**
   * Makes the edit, or plans it.
   *
   * @param then with the plans up to its time taken in
   */
  private Outcome make(
      MissionEdit edit,
      Mission stated,
      List<String> notes,
      Configuration current,
      long edgeMs,
      Outcome then,
      long nowMs) {
    Mission mission = then.next().mission();
    Amendment amendment =
        Amendment.ifAny(mission, edit.statedAfter(mission), edgeMs)
            .orElseThrow(() -> nothingToDo(current.mission(), notes));
    requireLeaveToRetire(mission, amendment.mission());
    Growth.refuseRenaming(current, amendment.mission());
    ResumedBases.refuseMoves(mission, amendment.mission(), edgeMs);
    PermitHolders.refuseNewTwoMeanings(mission, amendment.mission(), edgeMs);
    requireKnownTypes(amendment.mission());
    requireGatewaysInUse(amendment.mission());
    long earliestMs = Backdating.earliestMs(current, nowMs);
    if (edgeMs < earliestMs
        && PermitHistory.differs(mission, amendment.mission(), edgeMs, earliestMs)) {
      throw Backdating.refusal("a change of who has a permit", edgeMs, current);
    }
    Outcome outcome = MissionChanges.amended(then.next(), amendment);
    if (Plans.liesAhead(mission, edgeMs, nowMs) && fromMs != MissionChanges.SOON) {
      List<String> changes =
          Stream.concat(notes.stream(), amendment.changes().stream().skip(1)).toList();
      return Plans.add(current, edit, edgeMs, nowMs, keptPermits, changes);
    }
    List<String> changes = new ArrayList<>(outcome.changes());
    changes.addAll(1, notes);
    changes.addAll(0, then.changes());
    Outcome whole = new Outcome(withRulesOfPlans(outcome.next(), stated), changes);
    return Plans.keepingPlansSound(
        current,
        EndedPermits.leftOutOfPlans(mission, whole, edgeMs, current.revision() + 1, keptPermits));
  }

  /**
   * A slice that gives up its last place of a rule gives up the rule, so a planned place brings it.
   */
  private static Configuration withRulesOfPlans(Configuration next, Mission stated) {
    if (!next.mission().homes().isSlice() || next.plans().isEmpty()) {
      return next;
    }
    Set<MissionItem> elsewhere =
        stated.rules().stream()
            .map(rule -> MissionItem.ofRule(rule.name()))
            .collect(Collectors.toCollection(HashSet::new));
    StatedMission.latest(next.mission())
        .rules()
        .forEach(rule -> elsewhere.remove(MissionItem.ofRule(rule.name())));
    List<Plan> plans = new ArrayList<>();
    for (Plan plan : next.plans()) {
      Set<MissionItem> items = new LinkedHashSet<>(plan.edit().items());
      for (RuleSpec rule : plan.edit().values().rules()) {
        if (elsewhere.remove(MissionItem.ofRule(rule.name()))) {
          items.add(MissionItem.ofRule(rule.name()));
        }
      }
      plans.add(plan.withEdit(new MissionEdit(List.copyOf(items), plan.edit().values())));
    }
    return next.withPlans(plans.stream());
  }

  /** {@code notes} gets a line for whatever will not be as the files state it. */
  private MissionEdit editsOf(Mission stated, Configuration then, List<String> notes) {
    Mission mission = then.mission();
    MissionItems wanted = MissionItems.of(stated);
    MissionItems held = MissionItems.of(StatedMission.latest(mission));
    List<MissionItem> differing = new ArrayList<>(wanted.differingFrom(held));
    List<MissionItem> leaving = leavingAgents(differing, wanted, mission);
    differing.removeAll(Set.copyOf(leaving));
    List<MissionItem> moved = new ArrayList<>(wanted.placesMovedFrom(held));
    moved.removeAll(Set.copyOf(differing));
    note(notes, "keeps its region, unless it is removed and added again", moved);
    note(notes, "retired or lost, whatever the roster says", leaving);
    for (Plan plan : then.plans()) {
      MissionItems planned = MissionItems.of(plan.edit().values());
      Set<MissionItem> its = Set.copyOf(plan.edit().items());
      List<MissionItem> same =
          differing.stream()
              .filter(
                  item -> its.contains(item) && planned.digest(item).equals(wanted.digest(item)))
              .toList();
      differing.removeAll(Set.copyOf(same));
      note(notes, "left to plan " + plan.id(), same);
    }
    // A region has a rule only while it has a place of it, so the rule comes with the first.
    Set<MissionItem> sharedRules =
        differing.stream()
            .filter(
                item ->
                    mission.homes().isSlice()
                        && item.kind() == MissionItem.Kind.RULE
                        && !held.items().contains(item))
            .collect(Collectors.toSet());
    differing.removeAll(sharedRules);
    List<MissionItem> edits = new ArrayList<>(basis.editsAmong(differing, wanted, held, mission));
    edits.addAll(
        edits.stream()
            .map(item -> MissionItem.ofRule(item.rule()))
            .filter(sharedRules::contains)
            .distinct()
            .toList());
    Set<MissionItem> edited = Set.copyOf(edits);
    note(
        notes,
        "kept, as changed since these files",
        differing.stream().filter(item -> !edited.contains(item)).toList());
    for (Plan plan : then.plans()) {
      MissionItems planned = MissionItems.of(plan.edit().values());
      List<MissionItem> stillPlanned =
          plan.edit().items().stream()
              .filter(basis.knownEdits()::contains)
              .filter(item -> !planned.digest(item).equals(wanted.digest(item)))
              .toList();
      note(
          notes,
          "plan " + plan.id() + " bears on it, and stays",
          Stream.concat(plan.edit().touchedAmong(edits).stream(), stillPlanned.stream())
              .distinct()
              .toList());
    }
    return MissionEdit.of(edits, wanted, stated);
  }

  /** A row does not bring such an agent back, so one that was added for that is refused. */
  private List<MissionItem> leavingAgents(
      List<MissionItem> items, MissionItems wanted, Mission mission) {
    Roster roster = new Roster(mission);
    List<MissionItem> leaving = new ArrayList<>();
    for (MissionItem item : items) {
      int agent = item.kind() == MissionItem.Kind.AGENT ? roster.agentNamed(item.name()) : -1;
      if (agent >= 0 && mission.service(agent).leaves()) {
        if (basis.isAdded(item, wanted)) {
          throw new RefusedChangeException(
              item + " is retired or lost, and only 'jigsaw agent reenrol' brings it back");
        }
        leaving.add(item);
      }
    }
    return leaving;
  }

  /** Otherwise an operator could believe that editing the roster has replaced a stolen key. */
  private static void requireKnownKeys(Mission stated, Configuration current) {
    Mission mission = current.mission();
    Roster roster = new Roster(mission);
    for (AgentSpec row : stated.agents()) {
      int agent = roster.agentNamed(row.name());
      if (agent >= 0
          && !row.key().isEmpty()
          && KeyTheft.logsOf(mission, agent).stream()
              .flatMap(log -> current.keys().of(mission, log).stream())
              .noneMatch(key -> key.base64().equals(row.key()))) {
        throw new RefusedChangeException(
            "the roster has another key for %s; only 'jigsaw key rotate' and 'key revoke' change a key"
                .formatted(row.name()));
      }
    }
  }

  /** A roster may give an agent's state as it was at first, or as it is after the latest order. */
  private static void requireKnownStates(Mission stated, Mission mission) {
    Roster roster = new Roster(mission);
    for (int row = 0; row < stated.agents().size(); row++) {
      String name = stated.agents().get(row).name();
      int agent = roster.agentNamed(name);
      if (agent >= 0
          && !mission.service(agent).leaves()
          && mission.logNumber(agent) == 1
          && stated.isStored(row) != mission.isStored(agent)
          && stated.isStored(row) != mission.service(agent).standDowns().holds(Event.MAX_TIME_MS)) {
        throw new RefusedChangeException(
            "the roster has another state for %s; only 'jigsaw agent stand-down' and 'agent resume' change that"
                .formatted(name));
      }
    }
  }

  /** Until the upgrade is final, a node may run a release that cannot read a newer type of rule. */
  private static void requireKnownTypes(Mission mission) {
    for (RuleSpec rule : mission.rules()) {
      if (!RuleTypes.of(rule).introducedBy().map(FormatChange::isInUse).orElse(true)) {
        throw new RefusedChangeException(
            "%s is a %s rule, which a cluster takes only after 'jigsaw cluster finalize'"
                .formatted(rule.name(), rule.type()));
      }
      if (!FormatChange.WARNINGS.isInUse() && !rule.settings().judged().equals(rule.settings())) {
        throw new RefusedChangeException(
            "%s has 'warn' or 'severity', which a cluster takes only after 'jigsaw cluster finalize'"
                .formatted(rule.name()));
      }
    }
  }

  private static void requireGatewaysInUse(Mission after) {
    if (!FormatChange.GATEWAYS.isInUse()
        && after.agents().stream().anyMatch(AgentSpec::hasGateway)) {
      throw new RefusedChangeException(
          "a roster can name a gateway only after 'jigsaw cluster finalize'");
    }
  }

  private void requireLeaveToRetire(Mission before, Mission after) {
    List<MissionItem> retired = new ArrayList<>();
    for (Stale stale : Staleness.between(before, after)) {
      if (stale instanceof Stale.ServiceEnded ended) {
        retired.add(MissionItem.ofAgent(after.agents().get(ended.agent()).name()));
      }
    }
    if (!mayRetire && !retired.isEmpty()) {
      throw new RefusedChangeException(
          "the roster leaves out %s. Retiring cannot be undone, so give --retire if that is meant"
              .formatted(MissionItem.listed(retired)));
    }
  }

  private static void note(List<String> notes, String what, List<MissionItem> items) {
    if (!items.isEmpty()) {
      notes.add("= " + MissionItem.listed(items) + ": " + what);
    }
  }

  private static RefusedChangeException nothingToDo(Mission mission, List<String> notes) {
    return new NothingToChangeException(
        notes.isEmpty()
            ? "version " + mission.version() + " already says all that"
            : "these files change nothing in version %d. To undo what is kept, export and edit, or give --overwrite\n%s"
                .formatted(mission.version(), String.join("\n", notes)));
  }
}
