package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.mission.PermitsFile;
import jigsaw.files.places.HeightsJson;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes one key, column, unit or row of a mission's files at a time. What could change a verdict
 * must be read rightly or refused by name, and all else must be reported.
 */
class OneChangeOfMissionTest {
  private static final String OUTLINE =
      "'type':'Polygon','coordinates':[[[8,47],[8.1,47],[8,47.1],[8,47]]]";
  private static final String DATES =
      "'startDateTime':'2027-01-01T00:00:00Z','endDateTime':'2027-02-01T00:00:00Z'";
  private static final String DAILY = "{'day':['SAT'],'startTime':'16:00Z','endTime':'17:00Z'}";

  private static final List<String> NESTED =
      List.of("mission.yaml", "ed318.json", "own.json", "ed269.json");

  private static final Map<String, String> SOUND =
      Map.of(
          "mission.yaml",
          """
          {name: m, starts: 2027-01-09T00:00:00Z, ends: 2027-03-01T00:00:00Z, window: 5s,
           position_error: 30.48m, tolerance: {fix: 2m}, roster: roster.csv, permits: permits.csv,
           rules: [
            {name: ban, type: occupancy, at_most: 0, places: own.json, agents: [drone]},
            {name: new, type: occupancy, at_most: 0, places: ed318.json},
            {name: old, type: occupancy, at_most: 0, places: ed269.json,
             heights: {to: 90m, above: ground},
             during: [{days: [sun], from: "00:00", to: "02:00", zone: UTC},
                      {from: 2027-01-09T20:00:00Z, to: 2027-01-09T23:00:00Z}]}]}
          """,
          "roster.csv",
          """
          agent,squad,region,lat,lon,max_speed,range,tags,max_height,state
          d-1,2,north,47,8,20,900,drone,120,
          2,Team A,north,47,8,20,900,drone,120,stored
          """,
          "permits.csv",
          """
          permit,rule,place,agents,from,to
          job,ban,yard,d-1,2027-01-10T00:00:00Z,2027-01-11T00:00:00Z
          """,
          "own.json",
          """
          {'type':'FeatureCollection','features':[{'type':'Feature','id':'yard','geometry':{%s},
           'properties':{'at_most':2,'heights':{'from':60,'to':120,'above':'sea'},
            'during':[{'days':['sat'],'from':'20:00','to':'23:00','zone':'UTC'}]}}]}
          """
              .formatted(OUTLINE),
          "ed318.json",
          """
          {'metadata':{'validFrom':'2026-01-01T00:00:00Z','validTo':'2028-01-01T00:00:00Z'},
           'features':[{'geometry':{'type':'Point','coordinates':[8,47],
            'extent':{'subType':'Circle','radius':300},
            'layer':{'uom':'ft','lower':200,'lowerReference':'AGL','upper':400,'upperReference':'AGL'}},
           'properties':{'identifier':'A','limitedApplicability':[{%s,'schedule':[%s]}]}}]}
          """
              .formatted(DATES, DAILY),
          "ed269.json",
          """
          {'UASZoneList':[{'identifier':'B','applicability':[{'permanent':'NO',%s}],
           'geometry':[{'uomDimensions':'FT','lowerLimit':200,'lowerVerticalReference':'AGL',
            'upperLimit':400,'upperVerticalReference':'AGL','horizontalProjection':{%s}},
           {'upperLimit':50,'upperVerticalReference':'AGL',
            'horizontalProjection':{'type':'Circle','center':[8,47],'radius':300}}]}]}
          """
              .formatted(DATES, OUTLINE));

  @TempDir Path folder;
  private final Map<String, String> files = new TreeMap<>(SOUND);
  private final List<String> notes = new ArrayList<>();

  @Test
  void theSoundFilesNeedNoNote() throws IOException {
    read();
    assertThat(notes).isEmpty();
  }

  @Test
  void everyMisspeltKeyOrHeadingIsRefusedOrChangesNothing() throws IOException {
    List<String> silent = new ArrayList<>();
    for (String file : SOUND.keySet()) {
      String key = file.endsWith("csv") ? "\\G,?(\\w+)" : "\\b([a-zA-Z_]+)(?=':|: )";
      for (MatchResult found : matches(file, key)) {
        String name = found.group(1);
        for (String typed : List.of(name.charAt(0) + name, name + "_ft")) {
          silent.addAll(unreported(file, found.start(1), found.end(1), typed, typed));
        }
      }
    }
    assertThat(silent).isEmpty();
  }

  @Test
  void aFurtherKeyOfAnyObjectIsNamed() throws IOException {
    List<String> silent = new ArrayList<>();
    for (String file : NESTED) {
      for (MatchResult brace : matches(file, "\\{")) {
        silent.addAll(unreported(file, brace.end(), brace.end(), "'colour': 'red', ", "colour"));
      }
    }
    assertThat(silent).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Range: Ft From Base,true",
    "As of yyyy-MM-dd HH:mm:ss,false",
    "'Detroit, MI',false",
    "Ranges in ft.,true",
    "RANGES IN FT. SPEEDS AS USUAL,true",
    "',,,ft/s',true",
    "',,,mi',true",
    "',,,m/s',false"
  })
  void aLineAboveTheRosterIsRefusedJustIfItNamesAnotherUnit(String line, boolean isRefused) {
    splice("roster.csv", 0, 0, line + "\n");
    if (isRefused) {
      assertThatThrownBy(this::read).hasMessageContaining("another unit");
    } else {
      assertThatCode(this::read).doesNotThrowAnyException();
    }
  }

  @Test
  void aTitleThatMayMeanAFortOrFeetIsRefusedWithTheWayForEach() {
    splice("roster.csv", 0, 0, "Fleet of Ft. Worth\n");
    assertThatThrownBy(this::read)
        .hasMessageContainingAll("convert its numbers", "only remove the line");
  }

  @ParameterizedTest
  @CsvSource({
    "units,feet",
    "status,revoked",
    "active,false",
    "validUntil,2027-01-10",
    "ceiling,50"
  })
  void oneThatCouldChangeAVerdictIsRefusedWhereverItStands(String key, String value) {
    // The other two files have 'heights' and 'during', in a feature or its rule, which restate
    // those.
    boolean restated = key.equals("validUntil") || key.equals("ceiling");
    for (String file : NESTED.subList(0, restated ? 2 : 4)) {
      for (MatchResult brace : matches(file, "\\{")) {
        splice(file, brace.end(), brace.end(), "'%s': '%s', ".formatted(key, value));
        assertThatThrownBy(this::read, "%s", files.get(file)).hasMessageContaining(key);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      mission.yaml | from: 2027-01-09T20:00:00Z | from: 202701092000 | 202701092000
      mission.yaml | to: 2027-01-09T23:00:00Z | to: 20270109230000   | 20270109230000
      mission.yaml | starts: [^,]*   | starts: 20270109             | 20270109
      mission.yaml | starts: [^,]*   | starts: 1799452800           | 1799452800
      mission.yaml | 23:00:00Z       | $0, zone: Asia/Tokyo         | zone
      permits.csv  | 2027-01-10T[^,]* | 20270110                    | 20270110
      permits.csv  | 2027-01-10T[^,]* | 1430                        | 1430
      permits.csv  | to(\\s.*)       | to,status$1,revoked          | status
      permits.csv  | to(\\s.*)       | to,max_height$1,50           | max_height
      permits.csv  | to(\\s.*)       | to,$1,revoked                | column 7
      permits.csv  | ^(.*\\s)(.*\\s) | $2$1$2                       | above the header
      permits.csv  | d-1             | 2                            | agent:2 or squad:2
      roster.csv   | ^(.*\\s)(.*\\s) | $2$1                         | above the header
      roster.csv   | ^(.*)(\\s)      | ,,,deg,deg,knots,m,,m,$2$0   | knots
      roster.csv   | ^(.*)(\\s)      | Ranges in km$2$0             | km
      roster.csv   | state(\\s.*)    | state,speed_unit$1,mph       | speed_unit
      ed318.json   | 2028-01-01      | 2027-02-01                   | validTo
      ed318.json   | 2026-01-01      | 2027-02-01                   | validFrom
      ed318.json   | 'layer':(.*?})  | 'layer':[$1]                 | layer
      ed269.json   | 'NO'            | 'YES'                        | permanent
      """)
  void whatHasTwoReadingsIsRefusedByName(String file, String old, String typed, String named) {
    change(file, old, typed);
    assertThatThrownBy(this::read).hasMessageContainingAll(file, named);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      mission.yaml | sun., from: "00 | sat], from: "24              | ``
      ed318.json   | 'uom'           | 'uomDimensions'              | ``
      ed318.json   | 'upper'         | 'upperLimit'                 | ``
      ed269.json   | 'uomDimensions' | 'uom'                        | ``
      roster.csv   | range           | Range (m)                    | ``
      mission.yaml | 30.48m          | 100ft                        | ``
      ed269.json   | .(.'permanent.*}). | $1                        | ``
      permits.csv  | to(\\s.*)       | to,Comment$1,by phone        | Comment
      permits.csv  | to(\\s.*)       | to,note: status$1,paid       | note: status
      permits.csv  | ^(.*)(\\s)      | Permits of 2027$2$0          | above it
      roster.csv   | state(\\s.*)    | state,unit$1,Survey          | unit
      roster.csv   | state(\\s.*)    | state,$1,spare               | column 11
      """)
  void whatHasOneReadingIsRead(String file, String old, String typed, String noted)
      throws IOException {
    Mission sound = read();
    change(file, old, typed);
    assertThat(read()).isEqualTo(sound);
    assertThat(String.join("\n", notes)).contains(noted);
  }

  @Test
  void aQuestionAboutAFileIsAnsweredByIgnoringItsKey() throws IOException {
    Mission sound = read();
    change("ed318.json", "2028-01-01", "2027-02-01");
    change("ed318.json", "'identifier'", "'status':'draft','unit':'ft',$0");
    change("mission.yaml", "ed318.json", "$0, ignore: [validTo, status, unit]");
    assertThat(read()).isEqualTo(sound);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"agent:2,2", "squad:2,d-1", "Team A,2", "d-1 'Team A',d-1 2", "'squad:Team A',2"})
  void aPermitCoversJustThoseWhomItNames(String names, String covered) throws IOException {
    change("permits.csv", "d-1", names);
    Mission mission = read();
    Permit permit = PermitsFile.rowsOf(mission.rules()).getFirst().permit();
    assertThat(mission.agents().stream().filter(permit::covers).map(AgentSpec::name))
        .containsExactly(covered.split(" ", -1));
    // An order carries only a part of the roster.
    for (AgentSpec row : mission.agents()) {
      Mission part = mission.withAgents(List.of(row)).withStored(_ -> false);
      assertThat(MissionBundle.read(MissionBundle.write(part)).rules()).isEqualTo(mission.rules());
    }
  }

  @Test
  void aPlaceWhoseNameIsPaddedTakesAPermit() throws IOException {
    change("own.json", "'yard'", "'yard '");
    assertThat(PermitsFile.rowsOf(MissionBundle.read(MissionBundle.write(read())).rules()))
        .map(PermitsFile.Row::place)
        .containsExactly("yard ");
  }

  @Test
  void deepNestingIsRefusedByLine() {
    change("mission.yaml", "name: m", "name: " + "[".repeat(50_000) + "]".repeat(50_000));
    assertThatThrownBy(this::read).hasMessageContainingAll("mission.yaml:1", "nested too deeply");
  }

  @Test
  @Timeout(60)
  void manyMisnamedPermitsAreRefusedQuickly() {
    files.put(
        "own.json",
        IntStream.range(0, 2000)
            .mapToObj(i -> "{'id':'substation-north-%d','geometry':{%s}}".formatted(i, OUTLINE))
            .collect(Collectors.joining(",", "{'features':[", "]}")));
    change(
        "permits.csv",
        "job.*",
        IntStream.range(0, 50_000)
            .mapToObj(i -> "job,ban,Substation North %d,d-1,0,1799452800000".formatted(i))
            .collect(Collectors.joining("\n")));
    assertThatThrownBy(this::read).hasMessageContainingAll("did you mean", "49950 more");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "permits.csv|job,|# job,|comment",
        "permits.csv|2027-01-11T00:00:00Z|11012027120000|not a time",
        "roster.csv|900,drone|900,drone/heavy|spaces",
        "roster.csv|900,drone|900,heavy(Drone)|spaces",
        "mission.yaml|\\[drone]|[D-1]|takes tags",
        "roster.csv|(?s)state(.*?)drone,120,|state,tag2$1heavy,120,,drone|tag2",
        "mission.yaml|\\[drone]|[d-1]|takes tags",
        "mission.yaml|\\[drone]|[north]|takes tags",
        "roster.csv|(?s)state(.*?)drone,120,|state,is_drone$1heavy,120,,✓|is_drone",
        "roster.csv|(?s)state(.*?)drone,120,|state,class$1heavy,120,,Drones|class",
        "own.json|at_most.:2|max_agents\":2|ignore: [max_agents]",
        "own.json|at_most.:2|limit\":0.0|ignore: [limit]",
        "own.json|at_most.:2|for\":\"5s\"|ignore: [for]",
        "own.json|at_most.:2|agents\":[\"heavy\"]|ignore: [agents]",
        "own.json|at_most.:2|buffer_m\":500|ignore: [buffer_m]",
        "mission.yaml|90m|1.500ft|two readings"
      })
  void whatWouldTakeAnAgentOutOfARuleIsRefused(
      String file, String sound, String typed, String cause) {
    change(file, sound, typed);
    assertThatThrownBy(this::read).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u3000", "，", "、"})
  void wideSpacesAndCommasPartTags(String mark) throws IOException {
    change("roster.csv", "drone", "drone" + mark + "heavy");
    assertThat(read().agents().getFirst().tags()).containsExactlyInAnyOrder("drone", "heavy");
  }

  @Test
  void aHeightIsWrittenWithOneReading() {
    HeightBand band =
        HeightsJson.read(Json.MAPPER.createObjectNode().put("to", "15ft").put("above", "ground"));
    assertThat(HeightsJson.read(HeightsJson.write(band))).isEqualTo(band);
  }

  /** The changed file, unless it is refused, or gives the same mission and a note of that name. */
  private List<String> unreported(String file, int from, int to, String typed, String name)
      throws IOException {
    files.putAll(SOUND);
    Mission sound = read();
    splice(file, from, to, typed);
    try {
      boolean reported = read().equals(sound) && String.join("\n", notes).contains(name);
      return reported ? List.of() : List.of(file + " with " + typed + " at " + from);
    } catch (InputException _) {
      return List.of();
    }
  }

  private static List<MatchResult> matches(String file, String pattern) {
    List<MatchResult> found =
        Pattern.compile(pattern).matcher(SOUND.getOrDefault(file, "")).results().toList();
    assertThat(found).hasSizeGreaterThan(4);
    return found;
  }

  private void splice(String file, int from, int to, String typed) {
    files.putAll(SOUND);
    files.computeIfPresent(file, (_, text) -> text.substring(0, from) + typed + text.substring(to));
  }

  private void change(String file, String pattern, String replacement) {
    assertThat(files.get(file)).containsPattern(pattern);
    files.computeIfPresent(file, (_, text) -> text.replaceFirst(pattern, replacement));
  }

  private Mission read() throws IOException {
    for (Map.Entry<String, String> file : files.entrySet()) {
      String text = file.getValue();
      Files.writeString(
          folder.resolve(file.getKey()),
          file.getKey().endsWith("json") ? text.replace('\'', '"') : text);
    }
    notes.clear();
    return MissionFiles.read(folder.resolve("mission.yaml"), note -> notes.add(note.cause()));
  }
}
