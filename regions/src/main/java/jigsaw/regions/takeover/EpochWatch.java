package jigsaw.regions.takeover;

import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.control.placement.Succession;
import jigsaw.core.scope.Territory;
import jigsaw.host.Disk;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.regions.mirror.Partners;
import jigsaw.regions.mirror.SealedFile;
import jigsaw.schema.mirror.EpochQuestion;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's region has been taken over without it. Other regions then no longer
 * hear it, so it asks on a topic of its own, whenever its partner is silent. One worker owns it.
 */
final class EpochWatch {
  private static final Logger LOG = LoggerFactory.getLogger(EpochWatch.class);
  private static final String QUESTIONS = "former-questions";
  private static final String ANSWERS = "former-answers";
  private static final String FILE = "successor";
  private static final long ASK_MICROS = 250_000;
  private static final int PROBES = 6;
  private static final long BEFORE_ALL_EPOCHS = -1;

  private final FarPeers far;
  private final Loop worker;
  private final Disk disk;
  private final Supplier<Configuration> current;
  private final int self;
  private final CompletableFuture<Void> superseded = new CompletableFuture<>();
  private volatile RegionMap.@Nullable Region successor;
  private int turn;

  /** The nodes of an epoch that only one machine has told of. The next tick asks them. */
  private List<Placement.Node> rumoured = List.of();

  /** By machine, the epoch that it has last told of. */
  private final Map<String, Long> witnesses = new HashMap<>();

  /** By node that has been asked what it knows of its own region, its answer. */
  private final Map<String, CompletableFuture<RegionMap>> probed = new HashMap<>();

  /** The disk outlives an emptying of the node's data. */
  EpochWatch(FarPeers far, Loop worker, Disk disk, Supplier<Configuration> current, int self) {
    this.far = far;
    this.worker = worker;
    this.disk = disk;
    this.current = current;
    this.self = self;
    SealedFile.read(disk, FILE)
        .flatMap(this::laterEntryIn)
        .filter(told -> !servesIn(told))
        .ifPresent(this::follow);
  }

  /**
   * {@code learn} takes an encoded region map, in which another region has a later epoch. {@code
   * rejoin} takes this region's entry, if this node serves in a later epoch than its backup knew.
   */
  void start(
      BooleanSupplier isMirrored,
      Function<byte[], CompletableFuture<?>> learn,
      Consumer<RegionMap.Region> rejoin) {
    far.listen(
        QUESTIONS,
        worker,
        (name, _, question) ->
            answer(name, RegionMessages.parse(EpochQuestion.parser(), question)));
    far.listen(
        ANSWERS,
        worker,
        (name, _, regionMap) -> {
          Optional.ofNullable(probed.remove(name))
              .ifPresent(probe -> probe.complete(RegionMap.decode(regionMap)));
          hear(name, regionMap, rejoin);
          if (formerSelf().filter(node -> node.name().equals(name)).isPresent()) {
            var _ = learn.apply(regionMap);
          }
        });
    worker.execute(() -> tick(isMirrored));
  }

  /** The region's entry in its later epoch, if it has one. Any thread may call this. */
  Optional<RegionMap.Region> successor() {
    return Optional.ofNullable(successor);
  }

  CompletableFuture<Void> superseded() {
    return superseded;
  }

  /** Whether that node of the region says that it has gone to another. Any thread may call this. */
  CompletableFuture<Boolean> hasDeparted(Placement.Node node, RegionMap.Region region) {
    return CompletableFuture.completedFuture(node.name())
        .thenComposeAsync(
            name -> {
              CompletableFuture<RegionMap> answer =
                  probed.computeIfAbsent(name, _ -> new CompletableFuture<>());
              probe(node, region.name(), answer, PROBES);
              return answer;
            },
            worker)
        .thenApply(
            told ->
                told.region(region.name())
                    .filter(entry -> entry.nodes().contains(node.departed()))
                    .isPresent());
  }

  private void probe(
      Placement.Node node, String region, CompletableFuture<RegionMap> answer, int left) {
    if (left == 0) {
      probed.remove(node.name(), answer);
      answer.complete(RegionMap.NONE);
    } else if (!answer.isDone()) {
      ask(node, region, BEFORE_ALL_EPOCHS);
      worker.schedule(ASK_MICROS, () -> probe(node, region, answer, left - 1));
    }
  }

  private void tick(BooleanSupplier isMirrored) {
    worker.schedule(ASK_MICROS, () -> tick(isMirrored));
    Configuration known = current.get();
    RegionMap.Region own = Partners.own(known);
    List<RegionMap.Region> others =
        known.regionMap().regions().stream()
            .filter(other -> !other.name().equals(own.name()))
            .toList();
    if (others.isEmpty() || self >= own.nodes().size()) {
      return;
    }
    // Each is asked several times in a row, since the first questions only open the link.
    int round = turn++ / 4;
    RegionMap.Region other = others.get(round % others.size());
    formerSelf().ifPresent(former -> ask(former, other));
    rumoured.forEach(node -> ask(node, own));
    rumoured = List.of();
    if (!isMirrored.getAsBoolean()) {
      for (int first : List.of(self, self + 1)) {
        known
            .regionMap()
            .region(own.partner())
            .ifPresent(partner -> ask(nodeOf(partner, first + round), own));
        ask(nodeOf(other, first + round / others.size()), own);
      }
    }
  }

  /**
   * The node that this one stands in for, while that is trusted. If it was only cut off, its side
   * may have taken other regions over, of which nobody on this side would ever hear.
   */
  private Optional<Placement.Node> formerSelf() {
    List<Placement.Node> nodes = Succession.formerNodes(current.get());
    String name = self < nodes.size() ? nodes.get(self).standsInFor() : "";
    return nodes.stream().filter(node -> !node.isRevoked() && node.name().equals(name)).findFirst();
  }

  private static Placement.Node nodeOf(RegionMap.Region region, int round) {
    List<Placement.Node> nodes = Partners.inService(region).toList();
    return nodes.get(round % nodes.size());
  }

  /** Whether it knows of a later epoch of that region. */
  private void ask(Placement.Node node, RegionMap.Region about) {
    ask(node, about.name(), about.epoch());
  }

  private void ask(Placement.Node node, String region, long epoch) {
    Placement.Node own = Partners.own(current.get()).nodes().get(self);
    far.send(
        new FarPeers.Address(node.name(), node.host(), node.peerPort()),
        QUESTIONS,
        EpochQuestion.newBuilder()
            .setRegion(region)
            .setEpoch(epoch)
            .setHost(own.host())
            .setPort(own.peerPort())
            .build()
            .toByteArray());
  }

  private void answer(String name, EpochQuestion question) {
    current
        .get()
        .regionMap()
        .region(question.getRegion())
        .filter(region -> region.epoch() > question.getEpoch())
        .ifPresent(
            region ->
                far.send(
                    new FarPeers.Address(name, question.getHost(), question.getPort()),
                    ANSWERS,
                    new RegionMap(List.of(region), Territory.NONE).encode()));
  }

  private void hear(String name, byte[] regionMap, Consumer<RegionMap.Region> rejoin) {
    RegionMap.Region told = laterEntryIn(regionMap).orElse(null);
    if (told == null || !isConfirmedBy(name, told)) {
      return;
    }
    if (!servesIn(told)) {
      SealedFile.write(disk, FILE, regionMap);
      follow(told);
    } else if (!told.nodes().get(self).isStandIn()) {
      rejoin.accept(told);
    }
  }

  /**
   * One stolen key must not stop a region, so two machines must tell of an epoch. The first must be
   * known here. The second may have joined since, and is sought among the epoch's own nodes too.
   */
  private boolean isConfirmedBy(String name, RegionMap.Region told) {
    String machine = Placement.Node.certifiedAs(name);
    List<Placement.Node> known =
        Partners.regionMapOf(current.get()).regions().stream()
            .flatMap(region -> region.nodes().stream())
            .filter(node -> node.name().equals(name) || node.name().equals(machine))
            .toList();
    if (known.stream().anyMatch(Placement.Node::isRevoked)
        || (known.isEmpty() && !witnesses.containsValue(told.epoch()))) {
      return false;
    }
    witnesses.put(machine, told.epoch());
    if (Collections.frequency(witnesses.values(), told.epoch()) > 1) {
      return true;
    }
    rumoured = Partners.inService(told).toList();
    return false;
  }

  private Optional<RegionMap.Region> laterEntryIn(byte[] regionMap) {
    RegionMap.Region own = Partners.own(current.get());
    return RegionMap.decode(regionMap)
        .region(own.name())
        .filter(told -> told.epoch() > own.epoch() && told.isAfter(successor().orElse(own)));
  }

  /** A take-over keeps only a stand-in, or a node that has joined after one. */
  private boolean servesIn(RegionMap.Region entry) {
    List<Placement.Node> nodes = current.get().placement().nodes();
    return self < nodes.size()
        && nodes.subList(0, self + 1).stream().anyMatch(Placement.Node::isStandIn)
        && Partners.inService(entry).anyMatch(nodes.get(self)::equals);
  }

  private void follow(RegionMap.Region later) {
    successor = later;
    if (superseded.complete(null)) {
      LOG.warn(
          "Region {} was taken over at {}. This node serves no more, and hands over what it has shown",
          later.name(),
          Instant.ofEpochMilli(later.epoch()));
    }
  }
}
