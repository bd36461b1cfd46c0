package jigsaw.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import jigsaw.cli.doctor.Finding.Level;
import jigsaw.client.NodeFolder;
import jigsaw.core.bytes.Release;
import jigsaw.files.text.Json;
import jigsaw.wire.agent.FromAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class DoctorTest {
  private static final Release OWN = new Release("0.9.0", 5);

  /** A sound cluster, whose node has just what its agents need. */
  private static final String SOUND =
      """
      {"now": {"now_ms": 1000000}, "short_of_copies": [], "shards": [{"shard": 0, "available": true}],
       "mirrors": [{"region": "north", "partner": "south", "lag_ms": 400}],
       "agents": [{"agent": "d-1", "state": "on_time", "protocol": %d, "problems": []},
                  {"agent": "d-2", "state": "retired", "problems": []}],
       "nodes": [{"node": "n1", "state": "serving", "clock_offset_ms": 3, "disk_full": false,
         "release": "0.9.0", "format": 5, "newest_format": 5, "days_left": 20,
         "process": {"started": 0, "cpu_ms": 6000},
         "machine": {"held_agents": 6000, "cores": 4, "most_open_files": 13500, "memory_mib": 2048,
           "heap_mib": 1280, "advised_heap_mib": 1280, "sync_ms": 0.4, "lacks_options": []}}]}
      """
          .formatted(FromAgent.VERSION);

  @Test
  void aSoundClusterPassesEveryCheck() {
    assertThat(findingsOf(Json.MAPPER.readTree(SOUND)))
        .hasSize(15)
        .allMatch(finding -> finding.level() == Level.OK);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /nodes/0/machine/most_open_files  | 13499        | PROBLEM     | open files        | LimitNOFILE
          /nodes/0/machine/memory_mib       | 2047         | PROBLEM     | memory            | at least 2048 MiB
          /nodes/0/machine/heap_mib         | 4096         | PROBLEM     | memory            | -Xmx1280m
          /nodes/0/machine/heap_mib         | 512          | WARNING     | memory            | -Xmx1280m
          /nodes/0/machine/sync_ms          | 9            | WARNING     | sync time         | faster disk
          /nodes/0/machine/sync_ms          | 150          | PROBLEM     | sync time         | faster disk
          /nodes/0/machine/sync_ms          |              | NOT_CHECKED | sync time         | again
          /nodes/0/machine/lacks_options    | ["-XX:+Big"] | WARNING     | Java options      | -XX:+Big
          /nodes/0/machine                  |              | NOT_CHECKED | machine           | doctor NODE_DIR
          /nodes/0/process/cpu_ms           | 6001         | WARNING     | spare CPU         | more cores
          /nodes/0/process/started          | 950000       | NOT_CHECKED | spare CPU         | two minutes
          /nodes/0/clock_offset_ms          | -100         | WARNING     | clock             | NTP
          /nodes/0/days_left                | 10           | WARNING     | disk              | retention
          /nodes/0/days_left                | 2            | PROBLEM     | disk              | retention
          /nodes/0/disk_full                | true         | PROBLEM     | disk              | Free some space
          /nodes/0/state                    | "waiting"    | PROBLEM     | state             | cluster ready
          /nodes/0/shortages                | ["short"]    | PROBLEM     | state             | Raise
          /nodes/0/behind                   | [{}]         | WARNING     | state             | catching up
          /nodes/0/restore_doubt            | "restored"   | PROBLEM     | restore           | cluster resume
          /nodes/0/format                   | 4            | WARNING     | upgrade of nodes  | cluster finalize
          /nodes/0/release                  | "0.8.0"      | WARNING     | upgrade of nodes  | one at a time
          /nodes/0/newest_format            | 4            | WARNING     | upgrade of nodes  | one at a time
          /nodes/0/newest_format            | 6            | WARNING     | upgrade of nodes  | here too
          /short_of_copies                  | [{}]         | PROBLEM     | copies            | Stop no other
          /shards/0/available               | false        | PROBLEM     | verdicts          | Start its nodes
          /mirrors/0/lag_ms                 | 9000         | WARNING     | mirror            | south
          /mirrors/0/lag_ms                 | null         | WARNING     | mirror            | south
          /mirrors/0/refusal                | "disk full"  | PROBLEM     | mirror            | south
          /mirrors/0/shortage               | "few cores"  | WARNING     | room for a take-over | both regions
          /mirrors/0/partner                | null         | WARNING     | mirror            | add-region
          /agents/0/protocol                | 6            | WARNING     | upgrade of agents | keep its spool
          /agents/0/protocol                |              | NOT_CHECKED | upgrade of agents | connected
          /agents/0/problems                | [{}]         | WARNING     | agents' input     | agent show
          """)
  void eachFaultGivesOneFindingThatSaysWhatToDo(
      String field, String value, Level level, String check, String advice) {
    JsonNode status = Json.MAPPER.readTree(SOUND);
    JsonPointer pointer = JsonPointer.compile(field);
    ObjectNode holder = (ObjectNode) status.at(pointer.head());
    String name = pointer.last().getMatchingProperty();
    if (value == null) {
      holder.remove(name);
    } else {
      holder.set(name, Json.MAPPER.readTree(value));
    }

    assertThat(findingsOf(status))
        .filteredOn(finding -> finding.level() != Level.OK)
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.level()).isEqualTo(level);
              assertThat(finding.check()).isEqualTo(check);
              assertThat(finding.advice()).contains(advice);
            });
  }

  @Test
  void anUpgradeIsNotCalledDoneWhileANodeIsAway() {
    JsonNode status = Json.MAPPER.readTree(SOUND);
    status.withArray("nodes").addObject().put("node", "n2").put("reason", "it refuses calls");

    assertThat(DoctorCommand.lines(findingsOf(status)))
        .anyMatch(line -> line.startsWith("PROBLEM      state (n2): it cannot be reached"))
        .anyMatch(line -> line.startsWith("NOT CHECKED  upgrade of nodes"));
  }

  @Test
  void theHeapIsThatOfTheLastOptionInAnyUnit() {
    assertThat(ThisMachine.heapMibIn(List.of("-Xmx512m", "-Xms9g", "-Xmx2G"))).isEqualTo(2048);
    assertThat(ThisMachine.heapMibIn(List.of("-Xmx1073741824"))).isEqualTo(1024);
    assertThat(ThisMachine.heapMibIn(List.of("-Xms1g"))).isZero();
  }

  @Test
  void anOptionThatTheUserHasSetOtherwiseIsNotMissing() {
    assertThat(NodeFolder.usualJvmOptionsBeyond(List.of()))
        .contains("-XX:+ExitOnOutOfMemoryError")
        .anyMatch(option -> option.startsWith("-XX:MaxDirectMemorySize="))
        .noneMatch(option -> option.startsWith("-Xm"));
    List<String> own = List.of("-XX:-ExitOnOutOfMemoryError", "-XX:MaxDirectMemorySize=1g");
    assertThat(NodeFolder.usualJvmOptionsBeyond(own))
        .noneMatch(option -> option.contains("ExitOnOutOf") || option.contains("MaxDirect"));
  }

  /** Three seconds before, the node had used no CPU. */
  private static List<Finding> findingsOf(JsonNode status) {
    JsonNode before = status.deepCopy();
    ((ObjectNode) before.at("/nodes/0/process")).put("cpu_ms", 0);
    List<Finding> all = new ArrayList<>(ClusterChecks.of(before, status, Duration.ofSeconds(3)));
    List<JsonNode> agents = status.path("agents").valueStream().toList();
    all.addAll(UpgradeChecks.of(status, Optional.of(agents), OWN));
    return all;
  }
}
