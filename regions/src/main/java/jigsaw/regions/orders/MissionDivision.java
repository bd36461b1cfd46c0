package jigsaw.regions.orders;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.RosterPositions;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;
import jigsaw.schema.orders.SiteTurnover;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import org.locationtech.jts.geom.Coordinate;

/**
 * Divides {@code mission apply} among the homes of what it changes. A rule's terms and the end go
 * to every region. Each region then carries out its share as an order of its own.
 */
public final class MissionDivision {
  /**
   * The order.
   *
   * @param whole whether the files are all here, so that whatever they leave out is to go
   */
  public record Request(MissionPatch patch, boolean whole, FilesBasis basis) {}

  private final Configuration asked;
  private final String scope;
  private final Request request;
  private final SequencedMap<String, SurveyAnswer> answers;
  private final List<String> away;
  private final Map<String, String> ofRegion;
  private final Map<String, String> ofSquad = new HashMap<>();
  private final Map<MissionItem, String> homes = new HashMap<>();
  private final Set<MissionItem> unlike = new HashSet<>();
  private final Set<MissionItem> alike = new HashSet<>();

  /**
   * Takes the {@link MissionSurvey} answers of the regions that gave one.
   *
   * @param scope the region that the order was given for, whose files may leave out what is
   *     another's; or empty
   */
  public MissionDivision(
      Configuration asked,
      String scope,
      Request request,
      SequencedMap<String, SurveyAnswer> answers) {
    this.scope = scope;
    this.asked = asked;
    this.request = request;
    this.answers = answers;
    away =
        asked.regionMap().names().stream().filter(region -> !answers.containsKey(region)).toList();
    ofRegion = new HashMap<>(asked.mission().homes().ofRegion());
    List<MissionItem> items = request.patch.items();
    for (SurveyAnswer answer : answers.values()) {
      answer.getHomesMap().forEach((index, home) -> homes.put(items.get(index), home));
      answer.getUnlikeList().forEach(index -> unlike.add(items.get(index)));
      answer.getAlikeList().forEach(index -> alike.add(items.get(index)));
      ofSquad.putAll(answer.getHomesOfSquadsMap());
    }
  }

  /** Both sides of a cut may have given out one name. Only an order for one of them can mean it. */
  private void settleNamesakes() {
    List<MissionItem> items = request.patch.items();
    for (int index = 0; index < items.size(); index++) {
      List<String> owners = ownersOf(index);
      if (owners.contains(scope)) {
        homes.put(items.get(index), scope);
      } else if (owners.size() > 1 && mayBeEdited(items.get(index), false)) {
        throw new RefusedChangeException(MissionParts.wayOutOfNamesakes(items.get(index), owners));
      }
    }
  }

  private List<String> ownersOf(int index) {
    return answers.entrySet().stream()
        .filter(one -> one.getKey().equals(one.getValue().getHomesOrDefault(index, "")))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Each answering region's share, which may change nothing there.
   *
   * @throws RegionAwayException if the order changes, or may change, what a silent region has
   */
  public SequencedMap<String, StoredShare> shares() {
    if (away.contains(scope)) {
      throw new RegionAwayException(scope, "none of its nodes answers");
    }
    settleNamesakes();
    Mission values = withHomes();
    MissionItems stated = MissionItems.of(values);
    refuseStaleRules();
    SequencedMap<String, List<MissionItem>> items = new LinkedHashMap<>();
    answers.keySet().forEach(region -> items.put(region, new ArrayList<>()));
    for (MissionItem item : request.patch.items()) {
      String home = homes.get(item);
      boolean isLeftOut =
          !stated.items().contains(item) && !request.basis.knownEdits().contains(item);
      boolean isShared =
          item.kind() == MissionItem.Kind.RULE || item.kind() == MissionItem.Kind.ENDS;
      if (!scope.isEmpty() && isLeftOut && !scope.equals(home)) {
        continue;
      } else if (isShared) {
        items.values().forEach(own -> own.add(item));
      } else if (items.containsKey(home)) {
        items.get(home).add(item);
        continue;
      }
      if (!away.isEmpty() && mayBeEdited(item, isShared)) {
        throw new RegionAwayException(
            home == null ? away.getFirst() : home, "the order concerns its " + item);
      }
    }
    if (!away.isEmpty()
        && request.whole
        && scope.isEmpty()
        && !(request.basis instanceof FilesBasis.Seen)) {
      throw new RegionAwayException(away.getFirst(), "the files may leave out what it has");
    }
    SequencedMap<String, StoredShare> shares = new LinkedHashMap<>();
    items.forEach(
        (region, own) ->
            shares.put(
                region,
                StoredShare.newBuilder()
                    .setPatch(
                        MissionSurvey.write(
                            new MissionPatch(own, stated.only(own).toMission(values))))
                    .setWhole(request.whole && (scope.isEmpty() || region.equals(scope)))
                    .setUnseenOrders(unseenOrders())
                    .build()));
    return shares;
  }

  /** The order that a region makes of its share, with what else the operator said. */
  public static Administration.Change orderOf(
      StoredShare share, FilesBasis basis, boolean mayRetire, long fromMs) {
    MissionPatch patch = MissionSurvey.read(share.getPatch());
    return (current, nowMs) ->
        new MissionApplication(
                slice ->
                    withTurns(
                        share.getWhole()
                            ? patch.values()
                            : patch.applyTo(StatedMission.latest(slice)),
                        slice.homes().own(),
                        share.getTurnover()),
                basis instanceof FilesBasis.Version
                    ? before(share.getUnseenOrders(), current.mission())
                    : basis,
                mayRetire,
                fromMs,
                Set.copyOf(share.getKeptPermitsList()))
            .applyTo(current, Math.max(nowMs, share.getAsOfMs()));
  }

  /** They get their time from the change that they go into. */
  private static Mission withTurns(Mission stated, String region, SiteTurnover turnover) {
    return stated.withHomes(
        stated
            .homes()
            .withFarSites(
                Stream.concat(
                        turnover.getBegunList().stream()
                            .map(site -> FarSite.Turn.BEGINS.of(region, site, 0)),
                        turnover.getEndedList().stream()
                            .map(site -> FarSite.Turn.ENDS.of(region, site, 0)))
                    .toList()));
  }

  /**
   * The whole mission's version counts all regions' orders, and any of the unseen may be this
   * one's.
   */
  private static FilesBasis before(int unseenOrders, Mission slice) {
    int seen = slice.changeNumber();
    for (int left = unseenOrders; left > 0 && seen > 0; seen--) {
      left -= slice.homes().isOwnChange(seen) ? 1 : 0;
    }
    return new FilesBasis.Version(slice.versionOf(seen));
  }

  private int unseenOrders() {
    int version =
        asked
            .mission()
            .versionOf(answers.values().stream().mapToInt(SurveyAnswer::getOwnChanges).sum());
    return away.isEmpty()
        ? Math.max(0, version - request.patch.values().version())
        : Integer.MAX_VALUE;
  }

  private boolean mayBeEdited(MissionItem item, boolean isShared) {
    if (isShared && alike.contains(item) && !unlike.contains(item)) {
      return false;
    }
    return request.basis instanceof FilesBasis.Seen
        ? request.basis.knownEdits().contains(item)
        : !request.whole || scope.isEmpty() || unlike.contains(item);
  }

  /**
   * A region that gets its first place of a rule cannot tell by itself that the files' terms are
   * old.
   */
  private void refuseStaleRules() {
    Set<MissionItem> edits = request.basis.knownEdits();
    for (MissionItem item : edits) {
      MissionItem rule = MissionItem.ofRule(item.rule());
      if (unlike.contains(rule) && !edits.contains(rule)) {
        throw new RefusedChangeException(
            "another order has changed "
                + rule
                + ". Export the mission and edit that, or give --overwrite");
      }
    }
  }

  /** Gives each new agent and place its home, and returns the values with the places' regions. */
  private Mission withHomes() {
    Mission values = request.patch.values();
    List<AgentSpec> positions = new ArrayList<>();
    for (SurveyAnswer answer : answers.values()) {
      Mission nearest = MissionCodec.decode(answer.getNearest().toByteArray());
      positions.addAll(nearest.agents());
      nearest.homes().ofRegion().forEach(ofRegion::putIfAbsent);
    }
    Set<MissionItem> items = Set.copyOf(request.patch.items());
    for (AgentSpec row : values.agents()) {
      ofRegion.computeIfAbsent(row.region(), _ -> homes.get(MissionItem.ofAgent(row.name())));
    }
    for (AgentSpec row : values.agents()) {
      MissionItem item = MissionItem.ofAgent(row.name());
      if (items.contains(item) && !homes.containsKey(item)) {
        Fix at = row.start();
        String territory =
            at == null
                ? asked.region()
                : asked.regionMap().territory().regionAt(at.latE7(), at.lonE7());
        String home =
            ofSquad.computeIfAbsent(
                Unicode.composed(row.squad()), _ -> ofRegion.getOrDefault(row.region(), territory));
        ofRegion.putIfAbsent(row.region(), home);
        homes.put(item, home);
        positions.add(row);
      }
    }
    RosterPositions roster = new RosterPositions(positions);
    return values.withRules(
        values.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place -> {
                          MissionItem item = MissionItem.ofPlace(rule.name(), place.name());
                          return items.contains(item) ? homed(item, place, roster) : place;
                        }))
            .toList());
  }

  private PlaceSpec homed(MissionItem item, PlaceSpec place, RosterPositions roster) {
    String known = homes.get(item);
    if (known != null && place.region().isEmpty()) {
      return place;
    }
    String region = place.region().isEmpty() ? nearestRegion(place, roster) : place.region();
    String home = ofRegion.get(region);
    if (home == null) {
      throw new RefusedChangeException(
          "%s has the region '%s', which is not on the roster".formatted(item, region));
    } else if (known != null && !known.equals(home)) {
      throw new RefusedChangeException(
          "%s is homed in %s, and cannot move. Remove it, and add it again".formatted(item, known));
    }
    homes.put(item, home);
    return place.inRegion(region);
  }

  /**
   * A silent region's positions are not known, but on its territory one of them is likely the
   * nearest.
   */
  private String nearestRegion(PlaceSpec place, RosterPositions roster) {
    Coordinate centre = place.shape().getEnvelopeInternal().centre();
    String territory = asked.regionMap().territory().regionAt((int) centre.y, (int) centre.x);
    return away.contains(territory)
        ? territory
        : roster.regionNearest(place.shape()).orElse(territory);
  }
}
