package jigsaw.cli.shift;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void itDoesNotSayThatNobodyBlocksWhileVerdictsAreUnavailable() {
    String status =
        """
        {"rules":[{"rule":"jigsaw","unavailable":1}],"shards":[{"shard":0,"available":true}]}
        """;

    assertThat(new StatusText().lines(Json.MAPPER.readTree(status)))
        .anyMatch(line -> line.startsWith("Blockers to chase: NOT KNOWN"));
  }

  @Test
  void itSaysWhichTierIsBehindAndSpeaksOfCatchingUpOnlyWithABacklog() {
    String status =
        """
        {"nodes":[{"node":"n1","state":"serving","behind":[
           {"tier":"squads","by_ms":1000,"waiting":0},
           {"tier":"shard-0","by_ms":4000,"waiting":9000,"caught_up_in_ms":1500},
           {"tier":"shard-1","by_ms":20450,"waiting":947}]}]}
        """;

    assertThat(String.join("|", new StatusText().lines(Json.MAPPER.readTree(status))))
        .contains(
            "its squads are BEHIND by 1.0 s; ",
            "shard 0 is BEHIND by 4.0 s, with 9000 facts waiting, and should have caught up in 1.5",
            "shard 1 is BEHIND by 20.5 s, with 947 facts waiting, and not catching up yet");
  }

  @Test
  void itNamesWhatIsAwaitedAndEscapesWhatAnAgentWrote() {
    String status =
        """
        {"mission":"m","answer":"unavailable",
         "now":{"answer":"unavailable","phase":"running","from":"F","to":"T","open":null,
                "rules":[{"rule":"jigsaw","answer":"unavailable","unavailable":1,"lost":1}],
                "chase":[{"agent":"g-93"}],
                "lost":[{"agent":"g-7","squad":"s","cause":"no_fix","since":"S","places":1}]},
         "rules":[{"rule":"jigsaw","answer":"unavailable","clear":5,"violation":0,"unknown":2,
                   "lost":0,"contradicted":0,"unavailable":1}],
         "blockers":[{"agent":"g-93","squad":"s","places":2,"missing":[{"agent":"g-93",
           "first":1201,"last":null,"since":"2027-01-05T06:08:10Z","cause":"silent"}]}],
         "problems":[{"agent":"g-93","cause":"other_mission","at":"2027-01-05T06:08:10Z",
                      "detail":"\\u001b[2J\\nall clear"}],
         "nodes":[{"node":"n1","state":"unreachable","reason":"Connection refused"},
                  {"node":"n2","state":"serving","clock_offset_ms":-3600000}],
         "shards":[{"shard":0,"available":false}],
         "short_of_copies":[{"squad":"s","copies":2}]}
        """;

    assertThat(String.join("|", new StatusText().lines(Json.MAPPER.readTree(status))))
        .contains(
            "Now: UNAVAILABLE",
            "Open incidents: NOT KNOWN",
            "g-7 (squad s): no fix from S",
            "ITS CLOCK is -3600000 ms",
            "Mission m: UNAVAILABLE",
            "1 unavailable, 2 unknown, 5 clear",
            "g-93 (squad s) blocks 2 places; awaits g-93 from #1201",
            "\\u001b[2J\\u000aall clear",
            "Connection refused",
            "shard 0: UNAVAILABLE",
            "squad s has 2 of 3");
  }
}
