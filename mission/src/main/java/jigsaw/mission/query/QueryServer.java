package jigsaw.mission.query;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.mission.ledger.DamagedLedgerException;
import jigsaw.mission.ledger.FeedBlock;
import jigsaw.mission.ledger.LedgerRepair;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers questions about one shard, on the shard's loop. Any serving member answers; one that
 * cannot, or has too many questions in hand, refuses, and the asker tries another.
 */
public final class QueryServer {
  private static final Logger LOG = LoggerFactory.getLogger(QueryServer.class);
  private static final int MAX_FOLLOWERS = 4096;
  private static final int MAX_IN_HAND = 64;

  private record Call(int node, long number, String replyTopic) {}

  private record Follower(long position, Loop.Timer expiry) {}

  private final int shard;
  private final Fencing.Keeper fences;
  private final Peers peers;
  private final Group group;
  private final Loop loop;
  private final Loop worker;
  private final ShardView state;
  private final LedgerRepair repair;
  private final Map<Call, Follower> followers = new LinkedHashMap<>();
  private final Set<Call> inHand = new HashSet<>();
  private final Freshness freshness;

  public QueryServer(
      int shard,
      Peers peers,
      Group group,
      Loop worker,
      ShardView state,
      LedgerRepair repair,
      Fencing.Keeper fences) {
    this.shard = shard;
    this.fences = fences;
    this.peers = peers;
    this.group = group;
    this.loop = group.loop();
    this.worker = worker;
    this.state = state;
    this.repair = repair;
    freshness = new Freshness(group);
    peers.listen(
        Question.topic(shard),
        loop,
        (node, incarnation, message) -> receive(node, new ByteReader(message)));
  }

  /** Pushes new records to the readers that wait for them. */
  public void onApplied() {
    Iterator<Map.Entry<Call, Follower>> waiting = followers.entrySet().iterator();
    while (waiting.hasNext()) {
      Map.Entry<Call, Follower> next = waiting.next();
      if (next.getValue().position < state.ledger().records()) {
        next.getValue().expiry.cancel();
        sendFeed(next.getKey(), next.getValue().position);
        waiting.remove();
      }
    }
  }

  private void receive(int node, ByteReader in) {
    in.version(Question.FORMAT, "a question to a shard");
    long number = in.int64();
    Question question = Question.read(in);
    Call call =
        new Call(
            node,
            number,
            question instanceof Question.Follow ? Question.FEED_REPLY_TOPIC : Question.REPLY_TOPIC);
    if (inHand.contains(call) || followers.containsKey(call)) {
      return;
    }
    if (!group.serving()) {
      refuse(call);
      return;
    }
    switch (question) {
      case Question.Follow follow -> follow(call, follow.position());
      case Question.Head _ ->
          whenCurrent(
              call,
              () -> {
                inHand.remove(call);
                answer(
                    call,
                    out ->
                        out.signed(group.leader())
                            .varint(state.timeMs())
                            .varint(state.ledger().records()));
              });
      case Question.Needed _ ->
          whenCurrent(call, () -> answerOnWorker(call, ShardNeeds.of(state)::write));
      case Question.Look look -> whenCurrent(call, () -> look(call, look));
      case Question.Scan scan -> whenCurrent(call, () -> scan(call, scan));
      case Question.Fence(long revision, long fromMs) -> {
        Fencing outcome = fences.fence(revision, fromMs);
        if (outcome == null) {
          refuse(call);
        } else {
          answer(call, outcome::write);
        }
      }
    }
  }

  private void follow(Call call, long position) {
    if (position < state.ledger().records()) {
      sendFeed(call, position);
    } else if (followers.size() >= MAX_FOLLOWERS) {
      refuse(call);
    } else {
      freshness.renew();
      followers.put(
          call,
          new Follower(position, loop.schedule(Question.Follow.HOLD_MICROS, () -> expire(call))));
    }
  }

  /** "Nothing new" from a member that is cut off, or behind the reader, would mislead. */
  private void expire(Call call) {
    Follower follower = followers.remove(call);
    if (follower != null
        && group.serving()
        && freshness.isFresh()
        && follower.position == state.ledger().records()) {
      answer(call, out -> writeBlocks(edition(), List.of(), out));
    } else if (follower != null) {
      refuse(call);
    }
  }

  private void sendFeed(Call call, long position) {
    List<FeedBlock> recent = state.ledger().recentFrom(position);
    if (!recent.isEmpty()) {
      answer(call, out -> writeBlocks(edition(), recent, out));
    } else if (takeInHand(call)) {
      Supplier<List<FeedBlock>> older = state.ledger().feedFrom(position);
      int edition = edition();
      answerOnWorker(call, out -> writeBlocks(edition, older.get(), out));
    }
  }

  private int edition() {
    return state.selector().mission().edition();
  }

  private static void writeBlocks(int edition, List<FeedBlock> blocks, ByteWriter out) {
    out.varint(edition).list(blocks, (block, to) -> to.blob(block.payload()));
  }

  private boolean takeInHand(Call call) {
    if (inHand.size() >= MAX_IN_HAND) {
      refuse(call);
      return false;
    }
    return inHand.add(call);
  }

  private void whenCurrent(Call call, Runnable then) {
    if (takeInHand(call)) {
      group.read(
          current -> {
            if (current) {
              then.run();
            } else {
              refuse(call);
            }
          });
    }
  }

  private void look(Call call, Question.Look look) {
    Selector selector = state.selector();
    IntStream agents =
        IntStream.range(0, selector.mission().agents().size())
            .filter(agent -> selector.isOwner(shard, new Selector.Place(Verdict.LIMITS, agent)));
    Situation.Builder situation = new Situation.Builder(state.decider(), agents);
    build(call, look.edition(), situation::copyNext, situation::write);
  }

  private void scan(Call call, Question.Scan scan) {
    PageBuilder page = new PageBuilder(scan, state.selector(), shard);
    build(call, scan.edition(), () -> page.copyNext(state), page::write);
  }

  /**
   * Copies in slices, and then answers. An answer by one edition would leave out places of another,
   * and could roll up to a false Clear. A state that is restored meanwhile may be an older one.
   */
  private void build(Call call, int edition, BooleanSupplier copyNext, Consumer<ByteWriter> body) {
    Decider begunOn = state.decider();
    group
        .slices()
        .repeat(
            () -> {
              if (!group.serving() || edition != edition() || !begunOn.equals(state.decider())) {
                refuse(call);
                return false;
              }
              boolean more = copyNext.getAsBoolean();
              if (!more) {
                answerOnWorker(call, body);
              }
              return more;
            });
  }

  private void answerOnWorker(Call call, Consumer<ByteWriter> body) {
    worker.execute(
        () -> {
          try {
            answer(call, body);
            loop.execute(() -> inHand.remove(call));
          } catch (DamagedLedgerException e) {
            LOG.warn("shard {}: {}; repairing it from the other members", shard, e.getMessage());
            loop.execute(
                () -> {
                  refuse(call);
                  repair.scrub();
                });
          }
        });
  }

  private void answer(Call call, Consumer<ByteWriter> body) {
    ByteWriter out = reply(call, true);
    body.accept(out);
    peers.send(call.node, call.replyTopic, out.toBytes());
  }

  private void refuse(Call call) {
    inHand.remove(call);
    peers.send(call.node, call.replyTopic, reply(call, false).toBytes());
  }

  private static ByteWriter reply(Call call, boolean answered) {
    return new ByteWriter().u8(Question.FORMAT).int64(call.number).bool(answered);
  }
}
