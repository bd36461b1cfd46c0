package jigsaw.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.GateAnswer;
import jigsaw.consensus.log.LogPosition;
import jigsaw.consensus.log.Standing;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.core.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The start-up gate. An old disk looks like a good one, so after every start a member hears from
 * all the other members, and takes the best of the logs and the highest term, before it runs Raft.
 *
 * <p>The members are those at the end of the best log heard. A member that missed a replacement
 * thus learns from the survivors whom else to ask, and that it need not wait for the dead. One
 * answer is enough if it vouches for this member: see {@link Pairing}.
 */
final class Gate {
  private static final long FIRST_PLACEMENT = 1;

  /**
   * How long the other members may still take to answer once one has vouched. A partner that was
   * wrongly overridden runs on and vouches too, and only they can tell an old disk of that.
   */
  private static final int VOUCH_DELAY_MS = 1000;

  /** How long a group that has had no work waits for a silent node. */
  private static final int UNUSED_DELAY_MS = 2000;

  /**
   * What a member starts from.
   *
   * @param mayLackCommits if a quorum may have synced a proposal that no log holds any more
   * @param fromRunningMembers if all the voters that it relied on were running, so that it lacks no
   *     commit whatever became of its disk
   * @param promiseHolders those whom an earlier run has promised to exchange with nobody else
   */
  record Passage(
      RaftHistory history,
      boolean mayLackCommits,
      boolean overridden,
      boolean mostHeldNothing,
      boolean fromRunningMembers,
      List<Integer> promiseHolders) {}

  private final Channel channel;
  private final RandomGenerator random;
  private final RaftHistory own;
  private final GateResponder responder;
  private final Set<Integer> shutOutOnDisk;
  private final Runnable beginWitness;
  private final Consumer<Passage> open;
  private final Map<Integer, GateAnswer> answers = new TreeMap<>();
  private final Map<Integer, Standing> standings = new TreeMap<>();

  /** The nodes that have started again since they gave their standing. */
  private final Set<Integer> outdated = new TreeSet<>();

  private final Set<Integer> candidates = new TreeSet<>();
  private final int self;
  private final int tickMs;
  private int vouchedForMs;
  private int unusedForMs;
  private List<Integer> remembered = List.of();
  private int highestTerm;
  private @Nullable Fetch fetch;

  /**
   * A fetch whose peer is silent, which a chunk on a slow link also is, and the answers as of then.
   */
  private record Stalled(Fetch fetch, Map<Integer, GateAnswer> answers) {}

  private @Nullable Stalled stalled;
  private boolean overridden;
  private boolean ended;

  /**
   * @param own what the disk holds, or else the state that would found the group
   * @param shutOutOnDisk the revoked nodes that the disk itself names
   * @param beginWitness notes durably that this member has held nothing yet
   * @param open gets the history to start from, once
   */
  Gate(
      Channel channel,
      int tickMs,
      RandomGenerator random,
      RaftHistory own,
      GateResponder responder,
      Set<Integer> shutOutOnDisk,
      Runnable beginWitness,
      Consumer<Passage> open) {
    this.beginWitness = beginWitness;
    this.channel = channel;
    this.tickMs = tickMs;
    this.random = random;
    this.own = own;
    this.shutOutOnDisk = shutOutOnDisk;
    this.open = open;
    self = channel.self();
    this.responder = responder;
    askSelf();
  }

  void start() {
    channel.on(Channel.Kind.SUMMARY, this::onSummary);
    channel.on(Channel.Kind.HISTORY, this::onChunk);
  }

  /** More nodes that may know the group. */
  void alsoAsk(List<Integer> nodes) {
    candidates.addAll(nodes);
  }

  /** Where the node last knew the group to be, which an empty or old disk has forgotten. */
  void remember(List<Integer> members) {
    remembered = members;
    alsoAsk(members);
  }

  /** For {@code unused}, see {@link Group#admitNewcomerWhile}. */
  void tick(boolean unused) {
    unusedForMs =
        unused && answerOf(self).holdsNothing()
            ? Math.min(unusedForMs + tickMs, UNUSED_DELAY_MS)
            : 0;
    if (!offeredVouches().isEmpty()) {
      vouchedForMs = Math.min(vouchedForMs + tickMs, VOUCH_DELAY_MS);
    }
    askSelf();
    candidates.addAll(awaited());
    if (stalled != null) {
      stalled.fetch.tick();
    }
    if (fetch != null && !fetch.tick()) {
      stalled = new Stalled(fetch, Map.copyOf(answers));
      answers.remove(fetch.node());
      fetch = null;
    }
    if (fetch == null) {
      candidates.stream()
          .filter(node -> node != self)
          .forEach(node -> channel.send(node, Channel.Kind.PROBE, out -> {}));
      advance();
    }
  }

  /** A node that calls may be a member of which this disk has never heard. */
  void onNewRun(int node) {
    candidates.add(node);
    outdated.add(node);
  }

  void end() {
    ended = true;
  }

  List<Integer> voters() {
    return best().members().voters();
  }

  List<Integer> awaited() {
    if (!vouchers().isEmpty()) {
      return List.of();
    }
    List<Integer> members = silentMembers();
    if (unusedForMs == UNUSED_DELAY_MS && members.size() <= 1) {
      return List.of();
    }
    return members.isEmpty() && isMember() ? silentSuccessors() : members;
  }

  private List<Integer> vouchers() {
    return vouchedForMs < VOUCH_DELAY_MS ? List.of() : offeredVouches();
  }

  private List<Integer> offeredVouches() {
    return answers.keySet().stream()
        .filter(node -> says(node, standing -> standing.promise().vouches()))
        .filter(node -> !channel.isShutOut(node))
        .toList();
  }

  /** Whether the latest run of that node has given such a standing. */
  private boolean says(int node, Predicate<Standing> claim) {
    Standing standing = standings.get(node);
    return standing != null && !outdated.contains(node) && claim.test(standing);
  }

  /**
   * The members that have not answered. One without a vote may have got it since, and committed
   * entries with this member alone. A group is founded only if its founders and its placed members
   * all hold nothing, and agree on who those are.
   *
   * <p>A removed member is awaited until its removal is known to be committed: it may have led
   * since. A revoked one will never answer, and is needed unless this disk is from after the
   * revocation.
   */
  private List<Integer> silentMembers() {
    GateAnswer best = best();
    boolean committed =
        answers.values().stream()
            .anyMatch(
                answer -> answer.members().equals(best.members()) && answer.leavers().isEmpty());
    return Stream.concat(
            best.members().all().stream(), committed ? Stream.of() : best.leavers().stream())
        .filter(node -> !shutOutOnDisk.contains(node))
        .filter(
            node -> {
              GateAnswer answer = answers.get(node);
              return answer == null || (best.holdsNothing() && !answer.equals(best));
            })
        .toList();
  }

  /**
   * The other nodes to which the group may have moved. Its former members may all have missed or
   * forgotten that, and would then start a second group. Not so if a majority of them still runs,
   * since any change of members is known to one of every majority.
   */
  private List<Integer> silentSuccessors() {
    List<Integer> voters = voters();
    Collection<Standing> heard = standings.values();
    long running =
        voters.stream().map(standings::get).filter(one -> one != null && one.running()).count();
    if (running > voters.size() / 2) {
      return List.of();
    }
    TargetMembers goal =
        answers.values().stream()
            .map(GateAnswer::goal)
            .reduce(TargetMembers.NONE, TargetMembers::orNewer);
    long knownVersion = Math.max(FIRST_PLACEMENT, goal.placementVersion());
    // No one records where the placements since that goal have put the group.
    Stream<Integer> successors =
        heard.stream().anyMatch(one -> one.placementVersion() > knownVersion)
            ? IntStream.range(0, heard.stream().mapToInt(Standing::nodeCount).max().orElse(0))
                .boxed()
            : goal.members().stream();
    return Stream.concat(successors, remembered.stream())
        .distinct()
        .filter(node -> !answers.containsKey(node) && !channel.isShutOut(node))
        .toList();
  }

  String waitingFor() {
    if (fetch != null) {
      return "is copying the log of " + names(List.of(fetch.node()));
    }
    if (!isMember()) {
      return "waits for the leader to add it to the members " + names(voters());
    }
    if (awaited().isEmpty()) {
      return "waits for the other founders";
    }
    List<Integer> revoked = awaited().stream().filter(channel::isShutOut).toList();
    if (!revoked.isEmpty()) {
      return ("cannot ask the revoked %s whether its own disk is out of date. If that is the disk"
              + " that it stopped with, 'jigsaw cluster override-gate' loses nothing")
          .formatted(names(revoked));
    }
    return "waits for an answer from %s, because its own disk may be out of date"
        .formatted(names(awaited()));
  }

  /** Stops waiting for the silent voters, and says what that may cost. */
  String override() {
    GateAnswer best = best();
    if (!isMember()) {
      return "is not among the members %s, so nothing was done".formatted(names(voters()));
    }
    String cost =
        ("starts without an answer from %s. Entries after index %d that only they hold are"
                + " lost, so what was decided and shown in them may be decided again, differently."
                + " If those nodes are in fact running, restart them before they can reach this one")
            .formatted(names(awaited()), Math.max(0, best.lastIndex()));
    overridden = true;
    advance();
    return cost;
  }

  private String names(Collection<Integer> nodes) {
    return nodes.stream().map(channel::nameOf).collect(Collectors.joining(", "));
  }

  private void onSummary(int node, ByteReader message) {
    // Answers stand still during a fetch, or a busy group would outrun every copy.
    if (!ended && fetch == null) {
      Standing standing = Standing.read(message);
      standings.put(node, standing);
      outdated.remove(node);
      highestTerm = Math.max(highestTerm, standing.promise().term());
      record(node, GateAnswer.read(message));
      advance();
    }
  }

  private void onChunk(int node, ByteReader chunk) {
    Fetch open = stalled == null ? fetch : stalled.fetch;
    if (ended || open == null || open.node() != node) {
      return;
    }
    RaftHistory fetched = open.accept(chunk);
    if (stalled != null && open.isHeard()) {
      answers.putAll(stalled.answers);
      fetch = open;
      stalled = null;
    }
    if (fetched == null) {
      return;
    }
    fetch = null;
    record(node, fetched.summary());
    if (!best().isAheadOf(fetched.summary()) && satisfied()) {
      pass(fetched);
    }
  }

  private void advance() {
    if (ended
        || fetch != null
        || !satisfied()
        || (best().holdsNothing() && !haveFoundersWitnesses())) {
      return;
    }
    int source = bestNode();
    if (source == self) {
      pass(own);
    } else {
      stalled = null;
      fetch = new Fetch(channel, source, random.nextLong(), own.snapshot());
      fetch.request();
    }
  }

  private boolean satisfied() {
    return isMember() && (overridden || awaited().isEmpty());
  }

  private boolean isMember() {
    GateAnswer best = best();
    return (best.holdsNothing() ? voters() : best.members().all()).contains(self);
  }

  private void pass(RaftHistory best) {
    ended = true;
    // Later entries must come after the forgotten ones, or they would seem lost again.
    int term =
        standings.values().stream()
            .map(Standing::witnessed)
            .filter(position -> !position.equals(LogPosition.UNKNOWN))
            .mapToInt(LogPosition::term)
            .reduce(highestTerm, Math::max);
    boolean mayLackCommits = mayLackCommits(best.summary());
    open.accept(
        new Passage(
            own.continuedBy(best, term),
            mayLackCommits,
            overridden,
            vouchers().isEmpty()
                && voters().stream()
                        .map(answers::get)
                        .filter(one -> one != null && one.holdsNothing())
                        .count()
                    > voters().size() / 2,
            !overridden && !mayLackCommits && reliesOnRunningMembers(),
            standings.keySet().stream()
                .filter(node -> says(node, standing -> standing.promise().binds()))
                .toList()));
  }

  private boolean reliesOnRunningMembers() {
    List<Integer> vouchers = vouchers();
    return (vouchers.isEmpty() ? voters() : vouchers)
        .stream()
            .filter(node -> node != self && !shutOutOnDisk.contains(node))
            .allMatch(node -> says(node, standing -> standing.running() && !standing.overridden()));
  }

  /** It takes two: members that have forgotten more than the best log, or that were not heard. */
  private boolean mayLackCommits(GateAnswer best) {
    LogPosition end = new LogPosition(best.lastTerm(), Math.max(0, best.lastIndex()));
    long forgetful =
        standings.keySet().stream()
            .filter(
                node ->
                    witnessOf(node).equals(LogPosition.UNKNOWN)
                        // Otherwise it is a newcomer.
                        ? !best.holdsNothing() && best.members().voters().contains(node)
                        : witnessOf(node).isAfter(end))
            .count();
    return vouchers().isEmpty()
        && forgetful > 0
        && (best.holdsNothing() || forgetful + silentMembers().size() > 1);
  }

  /** No group is founded before this holds, or a slow founder would seem to have lost its disk. */
  private boolean haveFoundersWitnesses() {
    if (witnessOf(self).equals(LogPosition.UNKNOWN)) {
      beginWitness.run();
      askSelf();
    }
    return overridden
        || voters().stream().map(this::witnessOf).noneMatch(LogPosition.UNKNOWN::equals);
  }

  private LogPosition witnessOf(int node) {
    Standing standing = standings.get(node);
    return standing == null ? LogPosition.NONE : standing.witnessed();
  }

  private void askSelf() {
    standings.put(self, responder.standing(self));
    record(self, responder.summary());
  }

  private void record(int node, GateAnswer answer) {
    answers.put(node, answer);
    highestTerm = Math.max(highestTerm, Math.max(answer.term(), answer.lastTerm()));
    candidates.addAll(answer.members().all());
    candidates.addAll(answer.leavers());
  }

  private GateAnswer best() {
    return answerOf(bestNode());
  }

  private int bestNode() {
    int best = self;
    for (Map.Entry<Integer, GateAnswer> answer : answers.entrySet()) {
      if (answer.getValue().isAheadOf(answerOf(best))) {
        best = answer.getKey();
      }
    }
    return best;
  }

  private GateAnswer answerOf(int node) {
    return Objects.requireNonNull(answers.get(node));
  }
}
