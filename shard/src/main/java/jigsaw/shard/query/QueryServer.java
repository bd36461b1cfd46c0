package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.api.feed.Selector;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.Slices;
import jigsaw.shard.answer.Fencing;
import jigsaw.shard.answer.MatchedRules;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.Situation;
import jigsaw.shard.ledger.DamagedLedgerException;
import jigsaw.shard.ledger.LedgerRepair;
import jigsaw.shard.state.CommittedFeed;
import jigsaw.shard.state.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers questions about one shard. The Raft loop takes the calls and serves the feed's newest
 * records; all else is read on the state's loop, and encoded on a worker. Any serving member
 * answers; one that cannot refuses, and the asker tries another. So do all members of a shard that
 * has stopped deciding, since its state says nothing of the present.
 */
public final class QueryServer {
  private static final Logger LOG = LoggerFactory.getLogger(QueryServer.class);

  record Call(int node, long number, String replyTopic) {}

  private final int shard;
  private final Fencing.Keeper fences;
  private final Peers peers;
  private final Group group;
  private final Loop loop;
  private final Loop worker;
  private final CommittedFeed committed;
  private final Executor stateLoop;
  private final Slices slices;
  private final ShardView state;
  private final LedgerRepair repair;
  private final CallsInHand inHand;
  private final ShardProgress progress;
  private final FeedPublisher feed;
  private final FeedRouter ownReaders;

  /**
   * {@code stateLoop} and its {@code slices} own the state and the repair. See {@code StateLoop}.
   */
  public QueryServer(
      int shard,
      Peers peers,
      Group group,
      Loop worker,
      CommittedFeed committed,
      Executor stateLoop,
      Slices slices,
      ShardView state,
      LedgerRepair repair,
      Fencing.Keeper fences,
      BooleanSupplier diskIsSlow,
      FeedRouter ownReaders) {
    this.ownReaders = ownReaders;
    this.shard = shard;
    this.fences = fences;
    this.peers = peers;
    this.group = group;
    this.loop = group.loop();
    this.worker = worker;
    this.committed = committed;
    this.stateLoop = stateLoop;
    this.slices = slices;
    this.state = state;
    this.repair = repair;
    inHand = new CallsInHand(loop, this::askToWait);
    progress = new ShardProgress(loop, committed);
    feed = new FeedPublisher(group, committed, progress, diskIsSlow, this::answer);
    peers.listen(
        ShardQuery.topic(shard),
        loop,
        (node, incarnation, message) -> receive(node, new ByteReader(message)));
  }

  /**
   * Pushes new records to the readers that wait for them. Call it when the log has gained entries.
   */
  public void afterEntries() {
    feed.publish();
    progress.onEntry();
  }

  private void receive(int node, ByteReader in) {
    in.version(ShardQuery.FORMAT, "a question to a shard");
    long number = in.int64();
    ShardQuery question = ShardQuery.read(in);
    Call call =
        new Call(
            node,
            number,
            question instanceof ShardQuery.Follow
                ? ShardQuery.FEED_REPLY_TOPIC
                : ShardQuery.REPLY_TOPIC);
    if (inHand.has(call)) {
      return;
    }
    if (!group.serving() || committed.isBehindFormer()) {
      refuse(call);
      return;
    }
    switch (question) {
      case ShardQuery.Follow follow -> follow(call, follow.position());
      case ShardQuery.Head _ -> whenDeciding(call, false, () -> tellHead(call));
      case ShardQuery.Loads _ ->
          whenDeciding(call, false, reading(() -> finish(call, state.loads()::write)));
      case ShardQuery.Needed _ ->
          whenCurrent(call, true, reading(() -> answerOnWorker(call, ShardNeeds.of(state)::write)));
      case ShardQuery.Unsealed unsealed ->
          whenCurrent(call, false, reading(() -> tell(call, unsealed)));
      case ShardQuery.Look look -> whenDeciding(call, true, reading(() -> look(call, look)));
      case ShardQuery.Warnings asked ->
          whenDeciding(
              call, true, reading(() -> look(call, asked.changeNumber(), IntStream.empty())));
      case ShardQuery.Matched asked ->
          whenDeciding(call, true, reading(() -> findMatched(call, asked)));
      case ShardQuery.LookAt one -> whenDeciding(call, false, reading(() -> lookAt(call, one)));
      case ShardQuery.Scan scan -> whenDeciding(call, true, reading(() -> scan(call, scan)));
      case ShardQuery.Fence fence -> {
        if (takeInHand(call, false)) {
          stateLoop.execute(() -> fence(call, fence));
        }
      }
    }
  }

  private void tellHead(Call call) {
    inHand.end(call);
    answer(
        call,
        out ->
            out.signed(group.leader()).varint(committed.timeMs()).varint(committed.tail().end()));
  }

  private void fence(Call call, ShardQuery.Fence asked) {
    Fencing outcome = fences.fence(asked.revision(), asked.fromMs());
    if (outcome == null) {
      refuseSoon(call);
    } else {
      finish(call, outcome::write);
    }
  }

  /** A task for the Raft loop, which has the state's loop answer after all commits so far. */
  private Runnable reading(Runnable answer) {
    return () -> stateLoop.execute(answer);
  }

  private void follow(Call call, long position) {
    if (!feed.subscribe(call, position) && takeInHand(call, true)) {
      var replies = feed.replies();
      stateLoop.execute(
          () -> answerOnWorker(call, replies.apply(state.ledger().feedFrom(position))));
    }
  }

  private int changeNumber() {
    return state.selector().mission().changeNumber();
  }

  private boolean takeInHand(Call call, boolean costly) {
    if (inHand.take(call, costly)) {
      return true;
    }
    if (inHand.isProgressing() && progress.isMoving()) {
      askToWait(call);
    } else {
      refuse(call);
    }
    return false;
  }

  private void whenDeciding(Call call, boolean costly, Runnable then) {
    whenCurrent(
        call,
        costly,
        () ->
            progress.confirm(
                orRefuse(
                    call,
                    () -> {
                      inHand.begin(call);
                      then.run();
                    })));
  }

  private void whenCurrent(Call call, boolean costly, Runnable then) {
    if (takeInHand(call, costly)) {
      group.read(orRefuse(call, then));
    }
  }

  private Consumer<Boolean> orRefuse(Call call, Runnable then) {
    return able -> {
      if (able && !committed.isBehindFormer()) {
        then.run();
      } else {
        refuse(call);
      }
    };
  }

  private void tell(Call call, ShardQuery.Unsealed asked) {
    if (asked.agent() >= state.selector().mission().agents().size()) {
      refuseSoon(call);
      return;
    }
    long fromMs = state.decider().view().unsealedFromMsAt(asked.agent(), asked.timeMs());
    finish(call, out -> out.signed(fromMs));
  }

  private void look(Call call, ShardQuery.Look look) {
    Selector selector = state.selector();
    IntStream agents =
        IntStream.range(0, selector.mission().agents().size())
            .filter(
                agent ->
                    look.everyAgent()
                        || selector.isOwner(shard, new Selector.Place(Verdict.LIMITS, agent)));
    look(call, look.changeNumber(), agents);
  }

  private void look(Call call, int changeNumber, IntStream agents) {
    Situation.Builder situation = new Situation.Builder(state.decider(), agents);
    build(call, changeNumber, situation::copyNext, situation::write);
  }

  private void lookAt(Call call, ShardQuery.LookAt one) {
    Situation found = new Situation(new ArrayList<>(), List.of());
    build(
        call,
        one.changeNumber(),
        () -> {
          found.agents().add(state.decider().view().coverageOf(one.agent()));
          return false;
        },
        found::write);
  }

  private void findMatched(Call call, ShardQuery.Matched asked) {
    MatchedRules.Builder matched =
        new MatchedRules.Builder(state.decider(), state.selector().mission());
    build(call, asked.changeNumber(), matched::lookAtNext, matched::write);
  }

  private void scan(Call call, ShardQuery.Scan scan) {
    PageBuilder page = new PageBuilder(scan, state.selector(), shard);
    build(
        call,
        scan.changeNumber(),
        () -> page.copyNext(state),
        out -> page.write(out, inHand::noteProgress));
  }

  /**
   * Copies in slices, and then answers. An answer by one version would leave out places of another,
   * and could roll up to a false Clear. A state that is restored meanwhile may be an older one.
   */
  private void build(
      Call call, int changeNumber, BooleanSupplier copyNext, Consumer<ByteWriter> body) {
    Decider begunOn = state.decider();
    slices.repeat(
        () -> {
          if (!group.serving()
              || changeNumber != changeNumber()
              || !state.isDeciderAtHand()
              || !begunOn.equals(state.decider())) {
            refuseSoon(call);
            return false;
          }
          boolean more;
          try {
            more = copyNext.getAsBoolean();
          } catch (RuntimeException e) {
            LOG.error("shard {}: a query has failed", shard, e);
            refuseSoon(call);
            return false;
          }
          inHand.noteProgress();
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
            ByteWriter out = reply(call, true);
            body.accept(out);
            inHand.noteProgress();
            // First, because the answer may bring the same call's next question.
            loop.execute(() -> inHand.end(call));
            send(call, out);
          } catch (DamagedLedgerException e) {
            LOG.warn("shard {}: {}; repairing it from the other members", shard, e.getMessage());
            loop.execute(
                () -> {
                  refuse(call);
                  stateLoop.execute(repair::scrub);
                });
          } catch (RuntimeException e) {
            LOG.error("shard {}: a query has failed", shard, e);
            refuseSoon(call);
          }
        });
  }

  /** Gives a short answer from the state's loop. */
  private void finish(Call call, Consumer<ByteWriter> body) {
    // First, because the answer may bring the same call's next question.
    loop.execute(() -> inHand.end(call));
    answer(call, body);
  }

  private void refuseSoon(Call call) {
    loop.execute(() -> refuse(call));
  }

  private void answer(Call call, Consumer<ByteWriter> body) {
    ByteWriter out = reply(call, true);
    body.accept(out);
    send(call, out);
  }

  private void send(Call call, ByteWriter reply) {
    if (call.node == peers.self() && call.replyTopic.equals(ShardQuery.FEED_REPLY_TOPIC)) {
      ownReaders.deliver(call.node, reply.toBytes());
    } else {
      peers.send(call.node, call.replyTopic, reply.toBytes());
    }
  }

  private void refuse(Call call) {
    inHand.end(call);
    send(call, reply(call, false).bool(false));
  }

  private void askToWait(Call call) {
    send(call, reply(call, false).bool(true));
  }

  private static ByteWriter reply(Call call, boolean answered) {
    return new ByteWriter().u8(ShardQuery.FORMAT).int64(call.number).bool(answered);
  }
}
