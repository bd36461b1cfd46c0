package jigsaw.core.change;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;

/** Carries an edit over from the mission that its author found to the one in force at its time. */
public final class PlannedEdit {
  private final Versions<MissionItems> missions;
  private final long fromMs;
  private final Map<MissionItem, MissionItem> formerNames;

  private PlannedEdit(Versions<Mission> stated, long fromMs) {
    missions = stated.of(MissionItems::of);
    formerNames = Renamings.between(stated.found().rules(), stated.planned().rules());
    this.fromMs = fromMs;
  }

  /** The edit's items as that mission has them. */
  public static Mission baseOf(MissionEdit edit, Mission found) {
    Mission stated = StatedMission.latest(found);
    return MissionItems.of(stated).only(edit.items()).toMission(stated);
  }

  /** The edit that changes, from that time, just the fields in which it differs from its base. */
  public static MissionEdit on(Mission current, MissionEdit edit, Mission base, long fromMs) {
    Mission stated = StatedMission.latest(current);
    // A permit that has run out, and is no longer listed, has not been ended by anybody.
    Mission present = stated.withRules(PermitHistory.withForgotten(stated.rules(), current));
    return new PlannedEdit(new Versions<>(base, edit.values(), present), fromMs).merge(edit);
  }

  private MissionEdit merge(MissionEdit edit) {
    Map<MissionItem, Mission> merged = new HashMap<>();
    Map<String, RuleSpec> rules = new HashMap<>();
    for (RuleSpec rule : edit.values().rules()) {
      MissionItem item = MissionItem.ofRule(rule.name());
      RuleSpec terms = termsOf(item, edit.items().contains(item));
      rules.put(item.rule(), terms);
      merged.put(item, missions.planned().get(item).withRules(List.of(terms)));
    }
    List<MissionItem> items = new ArrayList<>();
    for (MissionItem item : edit.items()) {
      Versions<Boolean> exists = missions.of(all -> all.items().contains(namedIn(all, item)));
      boolean isPlace = item.kind() == MissionItem.Kind.PLACE;
      if (isPlace && exists.found() && !exists.present()) {
        continue;
      }
      items.add(item);
      if (exists.planned() && isPlace) {
        PlaceSpec place = placeOf(item, Objects.requireNonNull(rules.get(item.rule())));
        merged.put(item, missions.planned().get(item).withAreas(List.of(place)));
      } else if (item.kind() == MissionItem.Kind.AGENT && isInAll(item)) {
        merged.put(item, FieldMerge.ofAgent(missions.of(all -> all.get(item))));
      }
    }
    return new MissionEdit(items, missions.planned().replacing(merged).toMission(edit.values()));
  }

  /** The rule's terms from the plan's time on. */
  private RuleSpec termsOf(MissionItem rule, boolean isEdited) {
    if (isEdited && isInAll(rule)) {
      return FieldMerge.ofRule(missions.of(all -> all.ruleOf(rule)));
    }
    boolean stays = !isEdited && missions.present().items().contains(rule);
    return (stays ? missions.present() : missions.planned()).ruleOf(rule);
  }

  private PlaceSpec placeOf(MissionItem item, RuleSpec rule) {
    PlaceSpec planned = under(rule, item, missions.planned());
    if (!missions.present().items().contains(namedIn(missions.present(), item))) {
      return planned;
    }
    PlaceSpec present = missions.present().placeOf(namedIn(missions.present(), item));
    if (!isInAll(item)) {
      // Both have added it. The permits that it has been given meanwhile stay.
      return FieldMerge.ofPlace(
          new Versions<>(present.withPermits(List.of()), planned, present),
          planned.limit(),
          fromMs);
    }
    // A place that has its rule's limit states none, whatever the number.
    boolean setsLimit =
        missions.of(all -> all.ruleOf(namedIn(all, item)).type()).isEdited()
            || missions
                .of(
                    all ->
                        all.placeOf(namedIn(all, item)).limit()
                                == all.ruleOf(namedIn(all, item)).defaultLimit()
                            ? RuleSpec.NO_LIMIT
                            : all.placeOf(namedIn(all, item)).limit())
                .isEdited();
    return FieldMerge.ofPlace(
        missions.of(all -> all.placeOf(namedIn(all, item))),
        (setsLimit ? planned : under(rule, item, missions.present())).limit(),
        fromMs);
  }

  private PlaceSpec under(RuleSpec rule, MissionItem item, MissionItems source) {
    MissionItem place = namedIn(source, item);
    return MissionEdit.moved(source.placeOf(place), source.ruleOf(place), rule);
  }

  /** A place that the plan renames has its former name until then. */
  private MissionItem namedIn(MissionItems mission, MissionItem item) {
    return mission.items().contains(item) ? item : formerNames.getOrDefault(item, item);
  }

  private boolean isInAll(MissionItem item) {
    Versions<Boolean> exists = missions.of(all -> all.items().contains(namedIn(all, item)));
    return exists.found() && exists.planned() && exists.present();
  }
}
