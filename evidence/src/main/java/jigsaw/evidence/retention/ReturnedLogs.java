package jigsaw.evidence.retention;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.wire.Placement;

/**
 * Gives a squad that has left this node whatever its members lack. A move leaves nothing behind
 * that they do not have, but a restore can: the members may have started empty, and this node from
 * a backup that is older than the move.
 *
 * <p>Each parcel is answered with all that the member knows to be durable, and the next follows
 * from that, so any may be lost or repeated.
 */
public final class ReturnedLogs {
  private static final int LOGS_AT_ONCE = 16;
  private static final int MARKERS_PER_PARCEL = 64;
  private static final long RETRY_MS = 300;
  private static final long PATIENCE_MS = 5000;

  /** A notice holds this long, so a sender that dies holds up no query for good. */
  private static final long NOTICE_HOLDS_MS = 10_000;

  /** Stores entries in a replica, and answers with what was durable, or empty if it cannot. */
  public interface Taker {
    void takeIn(int agent, List<EncodedBatch> batches, Consumer<Optional<EntryRanges>> answer);
  }

  /**
   * A node's word that it has logs of these squads from before its start, and has yet to return
   * them.
   */
  private record Notice(List<Integer> squads, long atMs) {}

  /** One pass over a log, to one member. */
  private static final class Pass {
    int member;
    final EntryRanges sent = EntryRanges.none();
    long sentAtMs;

    Pass(int member) {
      this.member = member;
    }
  }

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Taker taker;
  private final String parcels;
  private final String receipts;
  private final String notices;
  private final Map<Integer, Notice> noticesByNode = new TreeMap<>();
  private List<Integer> announced = List.of();
  private long noticeSentAtMs;
  private long unansweredSinceMs = Long.MAX_VALUE;
  private long noticesDueUntilMs = Long.MIN_VALUE;
  private final Map<Integer, Pass> passes = new TreeMap<>();

  /** The logs of which the members have all that is here. */
  private final Set<Integer> returned = new HashSet<>();

  public ReturnedLogs(StripeContext stripe, StoredLogs logs, Taker taker) {
    this.stripe = stripe;
    this.logs = logs;
    this.taker = taker;
    parcels = "squad-returned/" + stripe.index();
    notices = "squad-owed/" + stripe.index();
    receipts = "squad-receipts/" + stripe.index();
  }

  public void listen() {
    stripe
        .peers()
        .listen(
            notices,
            stripe.loop(),
            (node, _, bytes) ->
                noticesByNode.put(
                    node,
                    new Notice(new ByteReader(bytes).list(ByteReader::index), stripe.nowMs())));
    stripe
        .peers()
        .listen(parcels, stripe.loop(), (node, _, bytes) -> onParcel(node, new ByteReader(bytes)));
    stripe
        .peers()
        .listen(
            receipts, stripe.loop(), (node, _, bytes) -> onReceipt(node, new ByteReader(bytes)));
  }

  /** Whether another node is still giving this one's squad what it may lack. */
  public boolean areAwaited(int squad) {
    return noticesByNode.values().stream()
        .anyMatch(one -> stripe.nowMs() < one.atMs + NOTICE_HOLDS_MS && one.squads.contains(squad));
  }

  /** Tells all nodes which of these it still owes, and for a while that it owes none. */
  void announce(Set<Integer> squads, Placement placement) {
    long nowMs = stripe.nowMs();
    List<Integer> left = squads.stream().filter(squad -> !haveAll(Set.of(squad))).sorted().toList();
    noticesDueUntilMs = left.isEmpty() ? noticesDueUntilMs : nowMs + NOTICE_HOLDS_MS;
    if (nowMs < noticesDueUntilMs
        && (nowMs >= noticeSentAtMs + RETRY_MS || !left.equals(announced))) {
      noticeSentAtMs = nowMs;
      announced = left;
      byte[] notice = new ByteWriter().list(left, (squad, to) -> to.varint(squad)).toBytes();
      IntStream.range(0, placement.nodes().size())
          .forEach(node -> stripe.peers().send(node, notices, notice));
    }
  }

  /** Whether no member takes its parcels. */
  public boolean areIgnored() {
    return unansweredSinceMs < stripe.nowMs() - PATIENCE_MS;
  }

  /** Whether the members are known to have all that this node holds of those squads. */
  boolean haveAll(Set<Integer> squads) {
    return owed(squads).findAny().isEmpty();
  }

  /** Forgets what it knew of other squads, which may come back and leave again. */
  void keepOnly(Set<Integer> squads) {
    Predicate<Integer> isOther =
        agent -> !squads.contains(stripe.rulebook().roster().squadOf(agent));
    returned.removeIf(isOther);
    passes.keySet().removeIf(isOther);
  }

  void tick(Set<Integer> squads, Placement placement) {
    owed(squads)
        .limit(LOGS_AT_ONCE)
        .forEach(
            agent -> {
              Pass last = passes.get(agent);
              if (last == null || stripe.nowMs() >= last.sentAtMs + RETRY_MS) {
                List<Integer> members =
                    placement.membership(stripe.rulebook().roster().squadOf(agent)).members();
                Pass next =
                    new Pass(
                        members.get(
                            Math.floorMod(
                                last == null ? agent : members.indexOf(last.member) + 1,
                                members.size())));
                passes.put(agent, next);
                send(agent, next, Stream.ofNullable(logs.store().base(agent)).toList(), List.of());
              }
            });
  }

  private Stream<Integer> owed(Set<Integer> squads) {
    return squads.stream()
        .sorted()
        .flatMap(squad -> stripe.rulebook().roster().members(squad).stream())
        .filter(agent -> !returned.contains(agent));
  }

  private void send(int agent, Pass pass, List<LogBase> bases, List<EncodedBatch> batches) {
    pass.sentAtMs = stripe.nowMs();
    unansweredSinceMs = Math.min(unansweredSinceMs, pass.sentAtMs);
    ByteWriter out =
        new ByteWriter()
            .varint(agent)
            .list(bases, LogBase::write)
            .list(batches, EncodedBatch::writeRecord);
    stripe.peers().send(pass.member, parcels, out.toBytes());
  }

  private void onParcel(int node, ByteReader in) {
    int agent = in.index();
    List<LogBase> bases = in.list(LogBase::read);
    taker.takeIn(
        agent,
        in.list(EncodedBatch::read),
        answer ->
            answer.ifPresent(
                durable -> {
                  // What had expired in the backup can never arrive.
                  bases.stream()
                      .filter(
                          base ->
                              !logs.held(agent)
                                  .containsAll(
                                      new EntryRanges(base.expiredEvents(), base.expiredWindows())))
                      .forEach(base -> logs.store().expiry().adopt(List.of(base), () -> {}));
                  ByteWriter out = new ByteWriter().varint(agent);
                  durable.write(out);
                  stripe.peers().send(node, receipts, out.toBytes());
                }));
  }

  private void onReceipt(int node, ByteReader in) {
    int agent = in.index();
    unansweredSinceMs = Long.MAX_VALUE;
    EntryRanges lacked = logs.held(agent).minus(EntryRanges.read(in));
    Pass pass = passes.get(agent);
    if (pass == null) {
      return;
    }
    if (lacked.isEmpty()) {
      returned.add(agent);
      passes.remove(agent);
      return;
    }
    List<EncodedBatch> next = nextOf(agent, lacked, pass.sent);
    if (!next.isEmpty()) {
      pass.member = node;
      send(agent, pass, List.of(), next);
    }
  }

  private List<EncodedBatch> nextOf(int agent, EntryRanges lacked, EntryRanges sent) {
    List<EncodedBatch> batches = new ArrayList<>();
    for (LogKind log : LogKind.values()) {
      for (int room = log == LogKind.EVENTS ? 1 : MARKERS_PER_PARCEL; room > 0; room--) {
        RangeSet due = lacked.of(log).minus(sent.of(log)).minus(logs.expired(agent, log));
        EncodedBatch batch =
            due.isEmpty() ? null : logs.read(agent, log, due.first(0), due.last(0));
        if (batch == null) {
          break;
        }
        batches.add(batch);
        sent.of(log).addAll(batch.numbers());
      }
    }
    return batches;
  }
}
