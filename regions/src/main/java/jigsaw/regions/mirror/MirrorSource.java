package jigsaw.regions.mirror;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.Restores;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.scope.Territory;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.regions.image.ImageSender;
import jigsaw.regions.image.TrackedHost;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import jigsaw.schema.image.MachineRoom;
import jigsaw.schema.mirror.MirrorWord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's image at the region's partner up to date, and works out from all nodes' words
 * how far the mirror has come. No part of the region waits for it.
 */
public final class MirrorSource {
  static final String STEPS = "mirror";
  static final String REPLIES = "mirror-replies";
  private static final String WORDS = "mirror-words";
  private static final long TICK_MICROS = 500_000;
  private static final long CONFIRM_MS = 1000;

  /** How long a partner that works takes to answer, at most. */
  private static final long SILENCE_NANOS = 1_500_000_000;

  private final Loop worker;
  private final Peers peers;
  private final RegionLinks links;
  private final Control control;
  private final Supplier<CompletableFuture<Boolean>> upToDate;
  private final TakeOverRoom.Meter meter;
  private final ImageSender sender;
  private final RegionOrigin origin;
  private final Map<Integer, MirrorWord> words = new TreeMap<>();
  private @Nullable Keeper keeper;
  private @Nullable MachineRoom keepersSpare;
  private boolean checking;

  /**
   * When this node last had all that its squads and groups had acknowledged, and when its image
   * had.
   */
  private long upToDateMs;

  private long heldMs;
  private volatile long trustedUntilNanos;
  private volatile MirrorStatus status = MirrorStatus.NONE;

  private record Keeper(String region, int node, String name) {}

  /**
   * {@code upToDate} finds out whether this node holds all that was acknowledged before the call.
   */
  public MirrorSource(
      TrackedHost data,
      Peers peers,
      RegionLinks links,
      Control control,
      Configuration first,
      Supplier<CompletableFuture<Boolean>> upToDate,
      TakeOverRoom.Meter meter) {
    this.meter = meter;
    this.peers = peers;
    this.links = links;
    this.control = control;
    this.upToDate = upToDate;
    worker = data.newBackgroundWorker("mirror-source");
    trustedUntilNanos = worker.monotonicNanos();
    origin = new RegionOrigin(data.disk(RegionOrigin.FOLDER), first, worker.wallMs());
    sender = new ImageSender(data, worker, data.newRandom(), new Data());
  }

  /** The first copy begins after that time. */
  public void start(long afterMs) {
    links.listen(REPLIES, worker, this::onReply);
    peers.listen(
        WORDS,
        worker,
        (node, _, word) -> onWord(node, RegionMessages.parse(MirrorWord.parser(), word)));
    worker.schedule(afterMs * 1000, this::tick);
  }

  /** Any thread may call this. */
  public MirrorStatus status() {
    return status;
  }

  /** Whether the partner has just answered as this node's mirror. Any thread may call this. */
  public boolean isHeard() {
    return trustedUntilNanos - worker.monotonicNanos() > 0;
  }

  private void tick() {
    worker.schedule(TICK_MICROS, this::tick);
    followPartner(control.current());
    tell();
    if (keeper != null && !checking) {
      checking = true;
      long askedMs = worker.wallMs();
      var _ = upToDate.get().thenAccept(whole -> worker.execute(() -> onChecked(whole, askedMs)));
    }
  }

  /** A disk that may be old or empty must not replace an image that may have what it lacks. */
  private void onChecked(boolean whole, long askedMs) {
    checking = false;
    upToDateMs = whole ? askedMs : upToDateMs;
    if (upToDateMs > 0) {
      sender.tick();
    }
  }

  private void followPartner(Configuration current) {
    RegionMap.Region own = Partners.own(current);
    Keeper next =
        current
            .regionMap()
            .region(own.partner())
            .filter(partner -> partner.name().equals(Partners.fitFor(own, current.regionMap())))
            .flatMap(partner -> keeperAt(partner, own))
            .orElse(null);
    if (!Objects.equals(next, keeper)) {
      keeper = next;
      keepersSpare = null;
      heldMs = 0;
      sender.startAgain();
    }
    if (!Partners.proper(current).equals(own)
        && control.member().filter(Group::leading).isPresent()) {
      Order order =
          new Order(
              "partner " + current.revision(),
              "the cluster",
              "region-partner",
              "a region has been taken over or handed back");
      var _ = control.commit(order, (latest, _) -> Partners.rename(latest));
    }
  }

  private Optional<Keeper> keeperAt(RegionMap.Region partner, RegionMap.Region own) {
    return Optional.ofNullable(Partners.keepers(own, partner).get(peers.self()))
        .map(node -> new Keeper(partner.name(), node, partner.nodes().get(node).name()));
  }

  private void onReply(RegionLinks.Sender from, byte[] message) {
    if (keeper != null && keeper.region.equals(from.region()) && keeper.node == from.node()) {
      ImageReply reply = RegionMessages.parse(ImageReply.parser(), message);
      keepersSpare = reply.hasSpare() ? reply.getSpare() : null;
      sender.hear(reply);
      if (sender.refusal().isEmpty()) {
        trustedUntilNanos = worker.monotonicNanos() + SILENCE_NANOS;
      }
    }
  }

  private void tell() {
    MirrorWord.Builder word =
        MirrorWord.newBuilder().setThroughMs(heldMs).setFoundedMs(origin.foundedMs());
    if (keeper != null) {
      word.setKeeper(keeper.name)
          .setShortage(shortageOf(keeper))
          .setRefusal(
              sender.refusal().isEmpty()
                  ? ""
                  : keeper.name + " takes nothing, as " + sender.refusal());
    }
    byte[] message = word.build().toByteArray();
    IntStream.range(0, control.current().placement().nodes().size())
        .forEach(node -> peers.send(node, WORDS, message));
  }

  private String shortageOf(Keeper host) {
    MachineRoom spare = keepersSpare;
    String name = control.current().placement().nodes().get(peers.self()).name();
    return meter
        .latest()
        .map(own -> spare == null ? "" : TakeOverRoom.shortage(host.name, spare, name, own.used()))
        .orElse("");
  }

  private void onWord(int node, MirrorWord word) {
    origin.hear(word.getFoundedMs());
    words.put(node, word);
    Configuration current = control.current();
    status =
        current
            .regionMap()
            .region(Partners.own(current).partner())
            .map(partner -> MirrorStatus.of(current.placement(), partner, words))
            .orElse(MirrorStatus.NONE);
  }

  private final class Data implements ImageSender.Owner {
    @Override
    public ImageStamp stamp() {
      Configuration stored = control.stored();
      return ImageStamp.newBuilder()
          .setThroughMs(upToDateMs)
          .setRevision(stored.revision())
          .setHistory(Restores.history(stored))
          .setInDoubt(Restores.doubtSinceMs(stored).isPresent())
          .setFoundedMs(origin.foundedMs())
          .setLeaving(
              Growth.in(stored).filter(growth -> !growth.split()).map(Growth::region).orElse(""))
          .setRegion(
              ByteString.copyFrom(
                  new RegionMap(List.of(Partners.own(stored)), Territory.NONE).encode()))
          .build();
    }

    /**
     * Evidence and shards' logs may follow an order before the node has stored the order itself.
     */
    @Override
    public void vouch(ImageStamp stamp, Consumer<Boolean> usable) {
      var _ =
          control
              .confirm(CONFIRM_MS)
              .handle((revision, failure) -> failure == null && revision <= stamp.getRevision())
              .thenAccept(stored -> worker.execute(() -> usable.accept(stored)));
    }

    @Override
    public long othersThroughMs() {
      return status.throughMs();
    }

    @Override
    public void send(ImageStep step) {
      if (keeper != null) {
        links.send(keeper.region, keeper.node, STEPS, step.toByteArray());
      }
    }

    @Override
    public void onHeld(ImageStamp stamp) {
      heldMs = stamp.getThroughMs();
      tell();
    }
  }
}
