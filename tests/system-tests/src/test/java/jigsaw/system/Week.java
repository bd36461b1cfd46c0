package jigsaw.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.files.mission.MissionFiles;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Seven days of a fleet that patrols parallel lanes in three shifts, with one attack on each rule
 * every night. Days are numbered from 0.
 */
record Week(long startsMs) {
  static final int DAYS = 7;
  static final long HOUR_MS = 3_600_000;
  static final long DAY_MS = 24 * HOUR_MS;
  static final long LAP_MS = 1_200_000;

  /** It falls silent an hour before day 2, for good. */
  static final int LOST = 10;

  static final int RETIRED_ON_DAY_5 = 9;
  static final int JOINS_ON_DAY_3 = 12;
  static final int MOVES_ON_DAY_3 = 4;

  private static final int AGENTS = 13;
  private static final long STEP_MS = 4000;

  private static final long SHIFT_MS = 8 * HOUR_MS;
  private static final int EVERY_DAY = -1;
  private static final double DEGREES_EAST_PER_M = 1.53e-5;

  static String name(int agent) {
    return "r-" + agent;
  }

  long dayMs(int day) {
    return startsMs + day * DAY_MS;
  }

  /** Writes the mission as it is stated on that day. */
  Path writeMission(Path folder, int day) throws IOException {
    StringBuilder roster =
        new StringBuilder("agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n");
    for (int agent = 0; agent < (day >= 3 || day == EVERY_DAY ? AGENTS : JOINS_ON_DAY_3); agent++) {
      int squad = agent == MOVES_ON_DAY_3 && day >= 3 ? 0 : agent / 4 % 3;
      roster.append(
          "%s,squad-%d,field,%s,%s,3,imagery radio,900\n"
              .formatted(name(agent), squad, lat(agent), lon(0)));
    }
    Files.writeString(folder.resolve("roster.csv"), roster);
    List<String> sites = new ArrayList<>(List.of(site("mill"), site("dam")));
    if (day >= 3 || day == EVERY_DAY) {
      sites.add(site("weir"));
    }
    writePlaces(folder.resolve("sites.geojson"), sites);
    writePlaces(folder.resolve("zones.geojson"), List.of(strip("field", -50, 700)));
    writePlaces(
        folder.resolve("cells.geojson"),
        List.of(strip("quay", 560, 700), strip("marsh", 800, 900)));
    // A day's lookback is longer than anything that retention has kept.
    String daily =
        "  - {name: daily, type: budget, places: zones.geojson, under: 100000000, within: 24h}\n";
    return Files.writeString(
        folder.resolve("mission.yaml"),
        """
        name: week
        starts: %d
        window: 60s
        tolerance: none
        roster: roster.csv
        rules:
          - {name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio], within: 6h}
          - {name: radio, type: budget, places: zones.geojson, under: 1000, within: 60s}
          - {name: crowding, type: occupancy, places: cells.geojson, at_most: 3}
        %s"""
            .formatted(startsMs, day == 4 || day == EVERY_DAY ? daily : ""));
  }

  /** Writes the trace from the start through that day. */
  void writeTrace(Path file, int lastDay) throws IOException {
    try (var out = Files.newBufferedWriter(file)) {
      for (long timeMs = startsMs; timeMs < dayMs(lastDay + 1); timeMs += STEP_MS) {
        if (timeMs == dayMs(2) - HOUR_MS) {
          out.write(
              "{\"t\":%d,\"link\":\"jam\",\"agents\":[\"%s\"]}\n".formatted(timeMs, name(LOST)));
        }
        for (int agent = 0; agent < AGENTS; agent++) {
          Event event = eventAt(agent, timeMs);
          if (event != null) {
            out.write(line(agent, event));
          }
        }
      }
    }
  }

  /** The naive oracle on all that was recorded, with every place that the mission ever has. */
  Oracle oracle(Path folder) throws IOException {
    Trace truth =
        new Trace(MissionFiles.read(writeMission(folder, EVERY_DAY)).endingAt(dayMs(DAYS)));
    for (long timeMs = startsMs; timeMs < dayMs(DAYS); timeMs += STEP_MS) {
      for (int agent = 0; agent < AGENTS; agent++) {
        Event event = eventAt(agent, timeMs);
        if (event != null) {
          truth.add(agent, event);
        }
      }
    }
    return new Oracle(truth);
  }

  private @Nullable Event eventAt(int agent, long timeMs) {
    int day = (int) ((timeMs - startsMs) / DAY_MS);
    long ofDayMs = timeMs - dayMs(day);
    if ((agent == LOST && day >= 2)
        || (agent == RETIRED_ON_DAY_5 && day >= 5)
        || (agent == JOINS_ON_DAY_3 && timeMs < dayMs(3) + LAP_MS)) {
      return null;
    }
    // All on duty run on to the quay in the lap that begins at three.
    long farM = ofDayMs / LAP_MS == 3 * HOUR_MS / LAP_MS ? 600 : 500;
    double eastM = farM * (1 - Math.abs(2.0 * (double) (ofDayMs % LAP_MS) / LAP_MS - 1));
    int lat = (int) Math.round(lat(agent) * 1e7);
    int lon = (int) Math.round(lon(eastM) * 1e7);
    if (ofDayMs / SHIFT_MS == agent % 3) {
      return ofDayMs % SHIFT_MS == 0 ? Event.off(timeMs, lat, lon, timeMs + SHIFT_MS) : null;
    } else if (agent == 1 && ofDayMs == HOUR_MS) {
      return Event.collect(timeMs, lat, lon, "imagery", day > 3 ? "weir" : "mill");
    } else if (agent == 5 && ofDayMs == 2 * HOUR_MS) {
      return Event.collect(timeMs, lat, lon, "radio", day > 3 ? "weir" : "mill");
    } else if (agent == 7 && ofDayMs % HOUR_MS == 0) {
      return Event.collect(timeMs, lat, lon, "imagery", "dam");
    } else if (ofDayMs % (5 * STEP_MS) == STEP_MS) {
      return Event.emit(timeMs, lat, lon, ofDayMs == 4 * HOUR_MS + STEP_MS ? 200 : 1);
    }
    return Event.position(timeMs, lat, lon);
  }

  private static String line(int agent, Event event) {
    String fields =
        switch (event.type()) {
          case OFF -> "\"off\",\"until\":" + event.value();
          case EMIT -> "\"emit\",\"amount\":" + event.value();
          case COLLECT ->
              "\"collect\",\"kind\":\"" + event.label() + "\",\"site\":\"" + event.site() + "\"";
          default -> "\"position\"";
        };
    return "{\"agent\":\""
        + name(agent)
        + "\",\"t\":"
        + event.timeMs()
        + ",\"lat\":"
        + event.latE7() / 1e7
        + ",\"lon\":"
        + event.lonE7() / 1e7
        + ",\"type\":"
        + fields
        + "}\n";
  }

  private static double lat(int agent) {
    return 54 + agent / 10_000.0;
  }

  private static double lon(double eastM) {
    return -1.5 + eastM * DEGREES_EAST_PER_M;
  }

  private static String site(String name) {
    return feature(name, "\"Point\",\"coordinates\":[%s,54]".formatted(lon(250)));
  }

  private static String strip(String name, int westM, int eastM) {
    return feature(
        name,
        "\"Polygon\",\"coordinates\":[[[%1$s,53.99],[%2$s,53.99],[%2$s,54.01],[%1$s,54.01],[%1$s,53.99]]]"
            .formatted(lon(westM), lon(eastM)));
  }

  private static String feature(String name, String geometry) {
    return "{\"type\":\"Feature\",\"id\":\"%s\",\"geometry\":{\"type\":%s}}"
        .formatted(name, geometry);
  }

  private static void writePlaces(Path file, List<String> features) throws IOException {
    Files.writeString(
        file, "{\"type\":\"FeatureCollection\",\"features\":[" + String.join(",", features) + "]}");
  }
}
