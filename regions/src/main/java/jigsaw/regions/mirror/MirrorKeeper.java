package jigsaw.regions.mirror;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.bytes.FormatChange;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.regions.image.DataImage;
import jigsaw.regions.image.ImageReceiver;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import jigsaw.wire.Placement;

/** Keeps the images that other regions' nodes send to this one. Its worker owns it. */
public final class MirrorKeeper {
  /** Within a node's data. Each image has a folder in it, by its node's name. */
  public static final String FOLDER = "mirrors";

  private static final long SWEEP_MICROS = 600_000_000;

  /** An image that now belongs elsewhere is kept so long, while the new keeper gets its copy. */
  private static final long OBSOLETE_AFTER_MS = 3 * 86_400_000L;

  private final Host host;
  private final Loop worker;
  private final RegionLinks links;
  private final TakeOverRoom.Meter meter;

  /** It has an empty file for each image, since a disk lists no folders. */
  private final Disk register;

  private static final String ENTRY = ".image";

  private final Map<String, ImageReceiver> receivers = new TreeMap<>();

  public MirrorKeeper(Host host, RegionLinks links, TakeOverRoom.Meter meter) {
    this.meter = meter;
    this.host = host;
    this.links = links;
    register = host.disk(FOLDER);
    worker = host.newBackgroundWorker("mirror-keeper");
    links.listen(MirrorSource.STEPS, worker, this::take);
    worker.schedule(SWEEP_MICROS, this::sweep);
  }

  public Loop worker() {
    return worker;
  }

  public static String folderOf(String node) {
    return FOLDER + "/" + node;
  }

  /** The region as the image's node last knew it. */
  public static RegionMap.Region regionOf(ImageStamp stamp) {
    return RegionMap.decode(stamp.getRegion().toByteArray()).regions().getFirst();
  }

  /** The whole images of that region's nodes, by their names, that no node runs on. */
  public Map<String, ImageStamp> imagesOf(String region) {
    Map<String, ImageStamp> stamps = new TreeMap<>();
    for (String node : nodes()) {
      image(node)
          .stamp()
          .filter(stamp -> !image(node).isFrozen() && regionOf(stamp).name().equals(region))
          .ifPresent(stamp -> stamps.put(node, stamp));
    }
    return stamps;
  }

  /** The nodes that have an image here, whole or not. */
  public List<String> nodes() {
    return register.list().stream()
        .filter(name -> name.endsWith(ENTRY))
        .map(name -> name.substring(0, name.length() - ENTRY.length()))
        .toList();
  }

  /** An empty one is made if there is none. */
  public DataImage image(String node) {
    return receiverOf(node).image();
  }

  public void erase(String node) {
    image(node).erase();
    forget(node);
  }

  /** Its folder is empty, or gone. */
  public void forget(String node) {
    receivers.remove(node);
    register.delete(node + ENTRY);
  }

  private ImageReceiver receiverOf(String node) {
    if (!receivers.containsKey(node)) {
      register.open(node + ENTRY).close();
      register.syncFolder();
    }
    return receivers.computeIfAbsent(
        node, _ -> new ImageReceiver(new DataImage(host, folderOf(node)), host.newRandom()));
  }

  private void take(RegionLinks.Sender from, byte[] message) {
    RegionMap.Region region = links.regionMap().region(from.region()).orElseThrow();
    if (from.epoch() == region.epoch() && from.node() < region.nodes().size()) {
      ImageReply.Builder reply =
          receiverOf(region.nodes().get(from.node()).name())
              .take(RegionMessages.parse(ImageStep.parser(), message))
              .toBuilder();
      if (FormatChange.PARTNERS_HEADROOM.isInUse()) {
        meter.latest().map(TakeOverRoom.Reading::spare).ifPresent(reply::setSpare);
      }
      links.send(from.region(), from.node(), MirrorSource.REPLIES, reply.build().toByteArray());
    }
  }

  private void sweep() {
    worker.schedule(SWEEP_MICROS, this::sweep);
    for (RegionMap.Region region : links.regionMap().regions()) {
      imagesOf(region.name())
          .forEach(
              (node, stamp) -> {
                if (!belongsHere(node, region)
                    && worker.wallMs() - stamp.getThroughMs() > OBSOLETE_AFTER_MS) {
                  erase(node);
                }
              });
    }
  }

  private boolean belongsHere(String node, RegionMap.Region region) {
    int index = region.nodes().stream().map(Placement.Node::name).toList().indexOf(node);
    return region.partner().equals(links.own())
        && Partners.keepers(region, links.regionMap().region(links.own()).orElseThrow())
                .getOrDefault(index, -1)
            == links.self();
  }
}
