package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Three node processes and a mission of three past windows. At each post one agent misbehaves in
 * its own way. The outcome is read through the real commands.
 */
@Tag("slow")
class DishonestAgentsTest {
  private enum Post {
    HONEST,
    WRONG_KEY,
    CALLS_OTHER_MISSION,
    BAD_SIGNATURE,
    MARKS_OTHER_MISSION,
    MARKS_AS_OTHER_AGENT,
    WRONG_DIGEST,
    CLOCK_AHEAD,
    CLOCK_BACK,
    TWO_OF_A_NUMBER,
    TWO_OF_A_WINDOW,
    CLONED_KEY,
    MISSPELLS_EMIT,
    OMITS_TYPE,
    JUMPS,
    JUMPED_INTO
  }

  private static final Duration WINDOW = Duration.ofMillis(Posts.WINDOW_MS);

  private final long first = System.currentTimeMillis() / Posts.WINDOW_MS - 6;
  private final long last = first + 2;
  private final long startsMs = first * Posts.WINDOW_MS;
  private final Mission mission =
      Posts.mission(Post.values().length, startsMs, startsMs + 3 * Posts.WINDOW_MS);
  private final List<ScriptedAgent> agents = new ArrayList<>();

  @TempDir private Path temp;

  @Test
  void eachHasTheContractsOutcomeAndDisturbsNoOtherPost() throws Exception {
    Path dir = temp.resolve("cluster");
    LocalCluster cluster = LocalCluster.create(dir, mission, 3, Ports.next());
    try (NettyHost host = new NettyHost(temp, Throwable::printStackTrace)) {
      cluster.up();
      Dialer dialer = new TlsDialer(cluster.folder().trust(), cluster.folder().placement().nodes());
      Loop loop = host.newLoop("agents");
      for (int agent = 0; agent < mission.agents().size(); agent++) {
        agents.add(new ScriptedAgent(mission, agent, dialer, loop));
      }
      behave();
      forge();
      misdate();
      mistype();
      tellTwoAccounts(new ScriptedAgent(mission, suspect(Post.CLONED_KEY).index, dialer, loop));
      jump(dir);

      String verdicts = verdictsOnce(dir, lines -> lines.contains("\"contradicts\""));
      checkVerdicts(verdicts);
      checkUnknownAction(verdicts, "radio", Post.MISSPELLS_EMIT);
      checkUnknownAction(verdicts, "jigsaw", Post.OMITS_TYPE);
      checkContradiction(
          verdicts, Jigsaw.succeed("verdicts", "--cluster", dir, "--json", "--rollup"));
      checkStatus(Json.MAPPER.readTree(Jigsaw.succeed("status", "--cluster", dir, "--json")));
      assertThat(IntStream.range(0, 3).mapToObj(cluster::pid)).allMatch(pid -> pid.isPresent());
    } finally {
      cluster.down();
    }
  }

  private ScriptedAgent suspect(Post post) {
    return agents.get(Posts.CREW * post.ordinal());
  }

  private void behave() {
    for (ScriptedAgent agent : agents) {
      Post post = Post.values()[agent.index / Posts.CREW];
      if (agent.index % Posts.CREW > 0 || post == Post.HONEST || post == Post.JUMPED_INTO) {
        if (!agent.equals(suspect(Post.JUMPED_INTO)) && post == Post.JUMPED_INTO) {
          Event sighting = agent.collectAt(post.ordinal(), mission.startOf(last));
          agent.untilAnswered(
              agent.index % 3, () -> agent.send(sighting), () -> agent.ackedEvents().contains(1));
        }
        mark(agent, last);
      }
    }
  }

  private void forge() {
    ScriptedAgent stranger = suspect(Post.WRONG_KEY).connect(0, Posts.key(0), mission.name());
    expect(stranger, ToAgent.Refused.Cause.BAD_SIGNATURE);
    ScriptedAgent lost = suspect(Post.CALLS_OTHER_MISSION);
    expect(lost.connect(1, Posts.key(lost.index), "other"), ToAgent.Refused.Cause.WRONG_MISSION);

    ScriptedAgent unsigned = suspect(Post.BAD_SIGNATURE);
    unsigned.connect(0).send(unsigned.account(last));
    ScriptedAgent foreign = suspect(Post.MARKS_OTHER_MISSION);
    foreign
        .connect(1)
        .send(Posts.key(foreign.index).sign("other", foreign.name, foreign.account(last)));
    ScriptedAgent copier = suspect(Post.MARKS_AS_OTHER_AGENT);
    copier.connect(2).send(agents.getFirst().signed(agents.getFirst().account(last)));
    for (ScriptedAgent forger : List.of(unsigned, foreign, copier)) {
      expect(forger, ToAgent.Reject.Cause.BAD_SIGNATURE);
      assertThat(forger.ackedWindows().isEmpty()).isTrue();
    }

    ScriptedAgent editor = suspect(Post.WRONG_DIGEST);
    Event signedFor = editor.emitAt(Post.WRONG_DIGEST.ordinal(), startsMs, 1);
    store(editor, signedFor.stamped(1, startsMs + 1));
    mark(editor, last);
  }

  private void misdate() {
    ScriptedAgent ahead = suspect(Post.CLOCK_AHEAD);
    long tomorrowMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    ahead.connect(0).send(ahead.emitAt(Post.CLOCK_AHEAD.ordinal(), tomorrowMs, 500));
    expect(ahead, ToAgent.Reject.Cause.FUTURE_DATED);
    assertThat(ahead.ackedEvents().isEmpty()).isTrue();

    ScriptedAgent back = suspect(Post.CLOCK_BACK);
    store(back, back.positionAt(Post.CLOCK_BACK.ordinal(), startsMs + 5000));
    store(back, back.positionAt(Post.CLOCK_BACK.ordinal(), startsMs + 2000));
    mark(back, last);
  }

  private void mistype() {
    sendOther(Post.MISSPELLS_EMIT, "Emit", "{\"amount\":500}");
    sendOther(Post.OMITS_TYPE, "", "{\"kind\":\"a\"}");
  }

  private void sendOther(Post post, String type, String fields) {
    ScriptedAgent agent = suspect(post);
    int latE7 = Posts.latE7(post.ordinal());
    store(
        agent,
        agent.record(
            new Event(0, startsMs, EventType.OTHER, latE7, Posts.LON_E7, 0, type, "", fields)));
    mark(agent, last);
  }

  private void tellTwoAccounts(ScriptedAgent clone) {
    ScriptedAgent rebooted = suspect(Post.TWO_OF_A_NUMBER);
    Event original = rebooted.positionAt(Post.TWO_OF_A_NUMBER.ordinal(), startsMs);
    store(rebooted, original);
    rebooted.send(original.stamped(1, startsMs + 1));

    ScriptedAgent twice = suspect(Post.TWO_OF_A_WINDOW);
    mark(twice, first);
    twice.positionAt(Post.TWO_OF_A_WINDOW.ordinal(), startsMs);
    twice.mark(first);

    ScriptedAgent cloned = suspect(Post.CLONED_KEY);
    store(cloned, cloned.positionAt(Post.CLONED_KEY.ordinal(), startsMs));
    clone.connect((clone.index + 1) % 3).send(clone.emitAt(Post.CLONED_KEY.ordinal(), startsMs, 5));

    List.of(rebooted, twice, clone).forEach(agent -> expect(agent, ToAgent.Reject.Cause.CONFLICT));
    assertThat(clone.ackedEvents().isEmpty()).isTrue();
  }

  /** Brings the fourth kind to a site 200 km away, once that site is Clear. */
  private void jump(Path dir) throws Exception {
    verdictsOnce(dir, lines -> answer(lines, Post.JUMPED_INTO).equals("clear"));
    ScriptedAgent jumper = suspect(Post.JUMPS);
    store(jumper, jumper.collectAt(Post.JUMPED_INTO.ordinal(), mission.startOf(last)));
    mark(jumper, last);
  }

  private void checkVerdicts(String verdicts) {
    Set<Post> sealed =
        Set.of(Post.HONEST, Post.CLOCK_BACK, Post.MISSPELLS_EMIT, Post.JUMPS, Post.JUMPED_INTO);
    for (Post post : Post.values()) {
      assertThat(answer(verdicts, post))
          .as(post.name())
          .isEqualTo(sealed.contains(post) ? "clear" : "unknown");
      assertThat(
              site(verdicts, post).get("missing").findValuesAsString("agent").stream().distinct())
          .isEqualTo(sealed.contains(post) ? List.of() : List.of(suspect(post).name));
    }
    assertThat(
            records(verdicts, "limits")
                .map(
                    record ->
                        record.get("place").asString() + " " + record.get("broke").asString()))
        .containsExactlyInAnyOrder(
            suspect(Post.CLOCK_BACK).name + " clock",
            suspect(Post.TWO_OF_A_NUMBER).name + " two_accounts",
            suspect(Post.TWO_OF_A_WINDOW).name + " two_accounts",
            suspect(Post.CLONED_KEY).name + " two_accounts",
            suspect(Post.JUMPS).name + " speed");
  }

  private void checkUnknownAction(String verdicts, String rule, Post post) {
    assertThat(
            records(verdicts, rule)
                .filter(
                    record -> record.get("place").asString().equals(Posts.place(post.ordinal()))))
        .isNotEmpty()
        .allSatisfy(
            record -> {
              assertThat(record.get("evidence").asString()).isEqualTo("lost");
              assertThat(record.findValuesAsString("cause")).containsExactly("unknown_action");
            });
  }

  private void checkContradiction(String verdicts, String rollups) {
    int post = Post.JUMPED_INTO.ordinal();
    assertThat(site(verdicts, Post.JUMPED_INTO).path("contradicted").asBoolean(false)).isTrue();
    JsonNode blame =
        records(verdicts, "limits")
            .filter(record -> record.has("contradicts"))
            .findAny()
            .orElseThrow();
    assertThat(blame.get("place").asString()).isEqualTo(suspect(Post.JUMPS).name);
    assertThat(blame.get("contradicts").findValuesAsString("place"))
        .containsExactly(Posts.place(post));
    assertThat(blame.get("events").findValuesAsString("agent"))
        .containsExactlyInAnyOrder(suspect(Post.JUMPS).name, "b" + post, "c" + post, "d" + post);
    assertThat(records(rollups, "jigsaw"))
        .noneMatch(record -> record.get("answer").asString().equals("clear"))
        .anyMatch(record -> record.has("contradicted"));
  }

  private void checkStatus(JsonNode status) {
    assertThat(status.get("answer").asString()).isEqualTo("violation");
    assertThat(status.get("rules").get(Posts.JIGSAW).get("contradicted").asInt()).isEqualTo(1);
    Map<Post, String> causes =
        Map.of(
            Post.WRONG_KEY, "bad_signature",
            Post.CALLS_OTHER_MISSION, "other_mission",
            Post.BAD_SIGNATURE, "bad_signature",
            Post.MARKS_OTHER_MISSION, "bad_signature",
            Post.MARKS_AS_OTHER_AGENT, "bad_signature",
            Post.WRONG_DIGEST, "wrong_digest",
            Post.CLOCK_AHEAD, "future_dated",
            Post.TWO_OF_A_NUMBER, "conflict",
            Post.TWO_OF_A_WINDOW, "conflict",
            Post.CLONED_KEY, "conflict");
    assertThat(
            status
                .get("problems")
                .valueStream()
                .map(
                    problem ->
                        problem.get("agent").asString() + " " + problem.get("cause").asString()))
        .containsExactlyInAnyOrderElementsOf(
            causes.entrySet().stream()
                .map(cause -> suspect(cause.getKey()).name + " " + cause.getValue())
                .toList());
  }

  private JsonNode site(String verdicts, Post post) {
    String sites =
        records(verdicts, "jigsaw").map(JsonNode::toString).collect(Collectors.joining("\n"));
    Instant start = Instant.ofEpochMilli(mission.startOf(last));
    return Objects.requireNonNull(
        Windows.of(sites, WINDOW)
            .get(new Windows.Key("jigsaw", Posts.place(post.ordinal()), start)));
  }

  private String answer(String verdicts, Post post) {
    return site(verdicts, post).get("answer").asString();
  }

  private static Stream<JsonNode> records(String lines, String rule) {
    return lines
        .lines()
        .map(Json.MAPPER::readTree)
        .filter(record -> record.get("rule").asString().equals(rule));
  }

  private String verdictsOnce(Path dir, Predicate<String> settled) throws Exception {
    String lines = new RunningCluster(dir, temp).verdictsOnce(settled);
    assertThat(lines).matches(settled);
    return lines;
  }

  private void store(ScriptedAgent agent, Event event) {
    agent.untilAnswered(
        agent.index % 3, () -> agent.send(event), () -> agent.ackedEvents().contains(event.seq()));
  }

  private void mark(ScriptedAgent agent, long window) {
    agent.untilAnswered(
        agent.index % 3, () -> agent.mark(window), () -> agent.ackedWindows().contains(window));
  }

  private static void expect(ScriptedAgent agent, Enum<?> cause) {
    ScriptedAgent.await(() -> agent.complaints().contains(cause));
  }
}
