package jigsaw.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.check.TraceCheck;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.mission.Names;
import jigsaw.files.text.FileProblem;
import jigsaw.files.trace.TraceReader;

/** Writes a small mission into a folder, and checks a trace against it. */
record Checked(Path folder) {
  static final String HEADER = "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n";

  /** A mission of one window with one rule, whose places are in places.geojson. */
  Mission mission(String rule, String roster, String features, Consumer<FileProblem> notes)
      throws IOException {
    Files.writeString(folder.resolve("roster.csv"), roster);
    Files.writeString(folder.resolve("places.geojson"), features);
    String yaml =
        "{name: m, starts: 0, ends: 10000, roster: roster.csv, rules: [{places: places.geojson, "
            + rule
            + "}]}";
    return MissionFiles.read(Files.writeString(folder.resolve("mission.yaml"), yaml), notes);
  }

  /** The rules that the trace breaks. */
  static List<String> broken(Mission mission, String trace) {
    InputStream in = new ByteArrayInputStream(trace.getBytes(StandardCharsets.UTF_8));
    List<Verdict> verdicts =
        TraceCheck.verdicts(mission, TraceReader.open(in, "trace", mission, _ -> {}), _ -> {});
    return verdicts.stream()
        .filter(verdict -> verdict.answer() == Answer.VIOLATION)
        .map(verdict -> new Names(mission).rule(verdict.rule()))
        .distinct()
        .toList();
  }
}
