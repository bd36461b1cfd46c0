package jigsaw.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.api.configuration.ConfigurationId;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Spreads configurations from node to node. A node says which it has, and whoever has a later one
 * answers with the difference, in chunks. Only committed ones get here, so this needs no leader.
 * One loop owns it.
 */
final class Gossip {
  private static final String TOPIC = ControlSettings.GROUP_NAME + "-gossip";
  private static final int FORMAT = 3;
  private static final int CHUNK_BYTES = 1 << 20;

  /** The first chunk answers every question, so it must not fill a slow link. */
  private static final int FIRST_CHUNK_BYTES = 8 << 10;

  /** A node that is further behind gets all that has changed since the first configuration. */
  private static final int RECENT = 8;

  private static final long STALLED_NANOS = 2_000_000_000L;

  private enum Kind {
    HAVE,
    CHUNK,
    MORE
  }

  private record Transfer(ConfigurationId base, ConfigurationId result, int id, byte[] delta) {}

  private record Arriving(int id, ByteWriter bytes, long heardNanos) {}

  private final Peers peers;
  private final Loop loop;
  private final Consumer<Configuration> learn;

  /** The latest first, and the cluster's first configuration last. */
  private final List<Configuration> known = new ArrayList<>();

  private final Map<Integer, Transfer> leaving = new HashMap<>();

  /** By sender. One that seems stalled is kept, since its next chunk may only be slow. */
  private final Map<Integer, Arriving> arriving = new HashMap<>();

  private @Nullable Transfer lastEncoded;

  Gossip(
      Peers peers,
      Loop loop,
      Configuration first,
      Configuration current,
      Consumer<Configuration> learn) {
    this.peers = peers;
    this.loop = loop;
    this.learn = learn;
    known.addAll(List.of(current, first));
  }

  void start() {
    peers.listen(TOPIC, loop, (node, _, message) -> receive(node, new ByteReader(message)));
  }

  /** This node has moved on to a later configuration. */
  void follow(Configuration next) {
    known.addFirst(next);
    if (known.size() > RECENT + 1) {
      known.remove(RECENT);
    }
    lastEncoded = null;
    arriving.clear();
  }

  /** Has the node send what this one lacks, unless that is on its way. */
  void ask(int node) {
    if (!isReceiving()) {
      peers.send(
          node, TOPIC, ConfigurationId.of(known.getFirst()).write(message(Kind.HAVE)).toBytes());
    }
  }

  /** Sends the latest change unasked. */
  void push(int node) {
    if (node != peers.self() && !leaving.containsKey(node)) {
      begin(node, known.get(1));
    }
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "a message about the configuration");
    switch (in.choice(Kind.values())) {
      case HAVE -> onHave(node, ConfigurationId.read(in));
      case CHUNK -> onChunk(node, in);
      case MORE -> {
        Transfer transfer = leaving.get(node);
        if (transfer != null && transfer.id == in.int32()) {
          send(node, transfer, in.index(transfer.delta.length));
        }
      }
    }
  }

  private void onHave(int node, ConfigurationId theirs) {
    long revision = known.getFirst().revision();
    Transfer begun = leaving.remove(node);
    if (begun != null && begun.base.equals(theirs)) {
      send(node, begun, 0);
    } else if (theirs.revision() < revision) {
      begin(node, theirs.among(known).orElse(known.getLast()));
    } else if (theirs.revision() > revision) {
      // A new node may know of no node that still runs, so it asks whoever calls.
      ask(node);
    }
  }

  private void begin(int node, Configuration base) {
    Transfer transfer = lastEncoded;
    if (transfer == null || !transfer.base.equals(ConfigurationId.of(base))) {
      byte[] delta = ConfigurationDelta.between(base, known.getFirst());
      transfer =
          new Transfer(
              ConfigurationId.of(base),
              ConfigurationId.of(known.getFirst()),
              Arrays.hashCode(delta),
              delta);
      lastEncoded = transfer;
    }
    send(node, transfer, 0);
  }

  private void send(int node, Transfer transfer, int offset) {
    int length =
        Math.min(offset == 0 ? FIRST_CHUNK_BYTES : CHUNK_BYTES, transfer.delta.length - offset);
    boolean last = offset + length == transfer.delta.length;
    if (last) {
      leaving.remove(node);
    } else {
      leaving.put(node, transfer);
    }
    ByteWriter out = message(Kind.CHUNK).varint(transfer.result.revision()).int32(transfer.id);
    peers.send(
        node, TOPIC, out.varint(offset).bool(last).raw(transfer.delta, offset, length).toBytes());
  }

  private void onChunk(int node, ByteReader in) {
    if (in.varint() <= known.getFirst().revision()) {
      return;
    }
    int id = in.int32();
    int offset = in.index();
    boolean last = in.bool();
    Arriving begun = arriving.get(node);
    boolean goesOn = begun != null && begun.id == id;
    if (begun != null && goesOn && offset != begun.bytes.size()) {
      // This answers a question that was asked after the stall, so the awaited chunk is lost.
      if (isStalled(begun)) {
        askForMore(node, id, begun.bytes);
      } else {
        arriving.put(node, new Arriving(id, begun.bytes, loop.monotonicNanos()));
      }
      return;
    }
    if (!goesOn && (offset > 0 || isReceiving())) {
      return;
    }
    ByteWriter bytes = begun != null && goesOn ? begun.bytes : new ByteWriter();
    bytes.raw(in.raw(in.remaining()));
    if (last) {
      arriving.remove(node);
      ConfigurationDelta.read(known, new ByteReader(bytes.array(), 0, bytes.size()))
          .ifPresentOrElse(learn, () -> ask(node));
    } else {
      askForMore(node, id, bytes);
    }
  }

  private void askForMore(int node, int id, ByteWriter bytes) {
    arriving.put(node, new Arriving(id, bytes, loop.monotonicNanos()));
    peers.send(node, TOPIC, message(Kind.MORE).int32(id).varint(bytes.size()).toBytes());
  }

  private boolean isReceiving() {
    return !arriving.values().stream().allMatch(this::isStalled);
  }

  private boolean isStalled(Arriving one) {
    return loop.monotonicNanos() - one.heardNanos > STALLED_NANOS;
  }

  private static ByteWriter message(Kind kind) {
    return new ByteWriter().u8(FORMAT).choice(kind);
  }
}
