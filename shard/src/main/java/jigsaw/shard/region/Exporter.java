package jigsaw.shard.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.change.MissionItem;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.region.Exports;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.BorderNews;
import jigsaw.schema.border.BorderReceipt;
import jigsaw.schema.border.VisitedPlace;

/**
 * The border shard's side of a {@link Crossing}. It has a lane to each shard of each region that
 * owns a place here or has asked for its guests, and to others only while it has news of an
 * out-of-bounds agent for them.
 */
final class Exporter {
  /** What a region has said, or asked, counts for this long. */
  private static final long HINT_LIFE_MS = 1500;

  private static final long INTEREST_LIFE_MS = 10_000;

  private static final class Reader {
    final ExportLane lane;
    HotPlaces hot = HotPlaces.NONE;
    HotPlaces crowded = HotPlaces.NONE;
    long heardMs;

    /** By {@link HotPlaces#key}, when it last asked for events. */
    final Map<Long, Long> askedMs = new HashMap<>();

    Reader(ExportLane lane) {
      this.lane = lane;
    }
  }

  private static final class Region {
    /** By shard. */
    final List<Reader> readers = new ArrayList<>();

    long interestedUntilMs = Long.MIN_VALUE;
  }

  private final Crossing.Tenure self;
  private final Crossing.Shard shard;
  private final BorderMail mail;
  private final Map<String, Region> regions = new TreeMap<>();

  Exporter(Crossing.Tenure self, Crossing.Shard shard, BorderMail mail) {
    this.self = self;
    this.shard = shard;
    this.mail = mail;
  }

  void hear(String name, int node, BorderLetter message) {
    BorderReceipt receipt = message.getReceipt();
    if (message.getFromShard() < 0
        || message.getFromShard() >= receipt.getShardCount()
        || receipt.getShardCount() > Short.MAX_VALUE) {
      throw new MalformedException("a receipt is from no shard of its region");
    }
    Region region = regionNamed(name, receipt.getShardCount());
    Reader reader = region.readers.get(message.getFromShard());
    if (reader.lane.owner.hear(node, message)) {
      reader.heardMs = self.steadyMs();
      reader.lane.hear(receipt);
      if (reader.lane.hasGuests()) {
        region.interestedUntilMs = self.steadyMs() + INTEREST_LIFE_MS;
      }
      HotPlaces hot = proxiesNamed(receipt.getHotList(), name);
      hot.minus(reader.hot).keys().stream().sorted().forEach(shard::heat);
      reader.hot = hot;
      reader.crowded = proxiesNamed(receipt.getCrowdedList(), name);
      receipt.getVisitedList().forEach(visited -> fetch(name, visited));
    }
    for (BorderNews news : receipt.getNewsList()) {
      PlaceNews items = PlaceNews.read(PayloadUnpacker.readerOf(news.getItems()));
      proxiesNamed(List.of(news.getPlace()), name).keys().stream()
          .sorted()
          .forEach(place -> shard.news().learn(new NewsUpdate(place, news.getUrgent(), items)));
    }
    Mission mission = shard.rules().mission();
    Ownership theirs = (rule, place) -> mission.homeOfPlace(rule, place).equals(name);
    for (EventRequest request :
        new PayloadUnpacker(shard.rules(), receipt.getCargo(), mission.homes().own(), theirs)
            .eventRequests) {
      reader.askedMs.put(HotPlaces.key(request.rule(), request.place()), self.steadyMs());
      shard.askSquads(request);
    }
  }

  /** Has this region copy the place, for those of the windows that have begun and that it lacks. */
  private void fetch(String owner, VisitedPlace visited) {
    Rulebook rules = shard.rules();
    RangeSet lacking =
        RangeSet.read(PayloadUnpacker.readerOf(visited.getWindows()))
            .within(0, rules.mission().windowOf(self.timeMs()));
    for (long copy : rules.borderNames().placesNamed(visited.getPlace())) {
      lacking.removeAll(
          rules.rules().get(HotPlaces.ruleOf(copy)).windowsOf(HotPlaces.placeOf(copy)));
    }
    if (!lacking.isEmpty()) {
      mail.want(
          owner,
          MissionItem.ofPlace(visited.getRule(), visited.getName()),
          rules.mission().startOf(lacking.first(0)));
    }
  }

  /** Passes a squad's answer on, if the place's owner has been asking. */
  void forward(EventResponse response) {
    Region region =
        regions.get(shard.rules().mission().homeOfPlace(response.rule(), response.place()));
    for (Reader reader : region == null ? List.<Reader>of() : region.readers) {
      reader.askedMs.values().removeIf(askedMs -> self.steadyMs() - askedMs > INTEREST_LIFE_MS);
      if (reader.askedMs.containsKey(HotPlaces.key(response.rule(), response.place()))) {
        PayloadPacker payload = new PayloadPacker(shard.rules());
        payload.add(response);
        reader.lane.sendAtOnce(payload);
      }
    }
  }

  void update(Exports exports) {
    for (String name : mail.otherRegions()) {
      Region region = regionNamed(name, 1);
      boolean neighbour = exports.hasProxiesOf(name) || self.steadyMs() < region.interestedUntilMs;
      long forAll = exports.lastForAllRegions();
      for (Reader reader : region.readers) {
        if (neighbour || (forAll > 0 && !reader.lane.hasDelivered(forAll))) {
          reader.lane.update(exports);
        }
      }
    }
  }

  HotPlaces hotPlaces() {
    return latelySaid(reader -> reader.hot);
  }

  HotPlaces crowdedPlaces() {
    return latelySaid(reader -> reader.crowded);
  }

  private HotPlaces latelySaid(Function<Reader, HotPlaces> places) {
    return regions.values().stream()
        .flatMap(region -> region.readers.stream())
        .filter(reader -> self.steadyMs() - reader.heardMs < HINT_LIFE_MS)
        .map(places)
        .reduce(HotPlaces.NONE, HotPlaces::union);
  }

  private HotPlaces proxiesNamed(List<Long> names, String owner) {
    Rulebook rules = shard.rules();
    return new HotPlaces(
        names.stream()
            .flatMap(name -> rules.borderNames().placesNamed(name).stream())
            .filter(
                key ->
                    rules
                        .mission()
                        .homeOfPlace(HotPlaces.ruleOf(key), HotPlaces.placeOf(key))
                        .equals(owner))
            .collect(Collectors.toSet()));
  }

  private Region regionNamed(String name, int leastShards) {
    Region region = regions.computeIfAbsent(name, _ -> new Region());
    while (region.readers.size() < leastShards) {
      RemoteLeader owner = new RemoteLeader(name, region.readers.size(), self, mail);
      region.readers.add(new Reader(new ExportLane(owner, self, shard)));
    }
    return region;
  }
}
