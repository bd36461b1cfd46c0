package jigsaw.node.roles;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.consensus.GroupStatus;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;

/** Asks the nodes what they hold, before one is revoked, and answers when another node asks. */
public final class RevocationSurvey {
  private static final String TOPIC = "revocation-survey";
  private static final int FORMAT = 1;
  private static final long REPEAT_MICROS = 250_000;

  /** The operator's client gives a silent node up after four seconds. */
  private static final int ROUNDS = 10;

  private record Question(
      String name,
      Map<Integer, RevocationGuard.Answer> answers,
      CompletableFuture<RevocationGuard> result) {
    RevocationGuard guard() {
      return new RevocationGuard(name, Map.copyOf(answers));
    }
  }

  private final Host host;
  private final Loop loop;
  private final Peers peers;
  private final Supplier<Configuration> current;
  private final Supplier<List<GroupStatus>> groups;
  private final Supplier<CompletableFuture<CopyCheck>> copies;
  private final Map<Long, Question> questions = new HashMap<>();

  RevocationSurvey(
      Host host,
      Loop loop,
      Peers peers,
      Supplier<Configuration> current,
      Supplier<List<GroupStatus>> groups,
      Supplier<CompletableFuture<CopyCheck>> copies) {
    this.host = host;
    this.loop = loop;
    this.peers = peers;
    this.current = current;
    this.groups = groups;
    this.copies = copies;
    peers.listen(TOPIC, loop, (node, _, message) -> receive(node, new ByteReader(message)));
  }

  /** Ends as soon as the answers allow the revocation, and else in time. Any thread may call it. */
  public CompletableFuture<RevocationGuard> ask(String name) {
    Question question = new Question(name, new HashMap<>(), new CompletableFuture<>());
    loop.execute(
        () -> {
          long id = host.newRandom().nextLong();
          questions.put(id, question);
          repeat(id, question, ROUNDS);
        });
    return question.result;
  }

  private void repeat(long id, Question question, int roundsLeft) {
    if (roundsLeft == 0 || question.result.isDone()) {
      questions.remove(id);
      question.result.complete(question.guard());
      return;
    }
    Placement placement = current.get().placement();
    byte[] message = new ByteWriter().u8(FORMAT).int64(id).bool(true).toBytes();
    for (int node = 0; node < placement.nodes().size(); node++) {
      if (node != placement.indexOf(question.name)) {
        peers.send(node, TOPIC, message);
      }
    }
    loop.schedule(REPEAT_MICROS, () -> repeat(id, question, roundsLeft - 1));
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "a message about a revocation");
    long id = in.int64();
    Question question = questions.get(id);
    if (in.bool()) {
      var _ = copies.get().thenAccept(check -> answer(node, id, check));
    } else if (question != null) {
      question.answers.put(node, RevocationGuard.Answer.read(in));
      if (question.guard().isSatisfied(current.get().placement())) {
        question.result.complete(question.guard());
      }
    }
  }

  private void answer(int node, long id, CopyCheck check) {
    List<RevocationGuard.View> views =
        groups.get().stream()
            .filter(GroupStatus::serving)
            .map(group -> new RevocationGuard.View(group.name(), group.voters()))
            .toList();
    ByteWriter out = new ByteWriter().u8(FORMAT).int64(id).bool(false);
    new RevocationGuard.Answer(check.upToDate(), views).write(out);
    peers.send(node, TOPIC, out.toBytes());
  }
}
