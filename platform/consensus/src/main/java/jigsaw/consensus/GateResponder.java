package jigsaw.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.GateAnswer;
import jigsaw.consensus.log.Standing;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.host.Loop;

/** Answers other members' gates from what this member holds, even while it is gated itself. */
final class GateResponder {
  private static final long KEEP_OFFER_MICROS = 30_000_000;

  /** A history that is being fetched. It stays as it was while the live one moves on. */
  private record Offer(long fetch, byte[] bytes, int checksum) {}

  private final Channel channel;
  private final Loop loop;
  private final HistoryStore store;
  private final Supplier<GateAnswer> nothing;
  private final IntFunction<Standing> standing;
  private final Map<Integer, Offer> offers = new HashMap<>();

  /** An offer lasts for as long as it is asked for. */
  private final Map<Integer, Loop.Timer> expiries = new HashMap<>();

  GateResponder(
      Channel channel,
      Loop loop,
      HistoryStore store,
      Supplier<GateAnswer> nothing,
      IntFunction<Standing> standing) {
    this.standing = standing;
    this.channel = channel;
    this.loop = loop;
    this.store = store;
    this.nothing = nothing;
  }

  void start() {
    channel.on(
        Channel.Kind.PROBE,
        (node, probe) -> channel.send(node, Channel.Kind.SUMMARY, out -> answer(node, out)));
    channel.on(Channel.Kind.FETCH, this::sendChunk);
  }

  private void answer(int asker, ByteWriter out) {
    standing(asker).write(out);
    summary().write(out);
  }

  Standing standing(int asker) {
    return standing.apply(asker);
  }

  GateAnswer summary() {
    RaftHistory history = store.history();
    return history == null ? nothing.get() : history.summary();
  }

  private void sendChunk(int node, ByteReader request) {
    long fetch = request.int64();
    RaftHistory history = store.history();
    Offer kept = offers.get(node);
    if (history == null) {
      return;
    }
    long knownIndex = request.varint();
    int knownTerm = request.index();
    Offer offer =
        kept != null && kept.fetch == fetch
            ? kept
            : offer(node, fetch, history, knownIndex, knownTerm);
    int offset = Math.min(request.index(), offer.bytes.length);
    int length = Math.min(request.index(Channel.CHUNK_BYTES + 1), offer.bytes.length - offset);
    Loop.Timer earlier =
        expiries.put(node, loop.schedule(KEEP_OFFER_MICROS, () -> offers.remove(node)));
    if (earlier != null) {
      earlier.cancel();
    }
    channel.send(
        node,
        Channel.Kind.HISTORY,
        out ->
            out.int64(fetch)
                .int32(offer.checksum)
                .varint(offer.bytes.length)
                .varint(offset)
                .raw(offer.bytes, offset, length));
  }

  private Offer offer(int node, long fetch, RaftHistory history, long knownIndex, int knownTerm) {
    ByteWriter out = new ByteWriter();
    history.writeFor(knownIndex, knownTerm, out);
    Offer offer = new Offer(fetch, out.toBytes(), Checksums.of(out));
    offers.put(node, offer);
    return offer;
  }
}
