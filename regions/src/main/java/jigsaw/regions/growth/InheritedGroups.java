package jigsaw.regions.growth;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.proto.RegionMessages;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.placement.Growth;
import jigsaw.host.Disk;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.regions.image.DataImage;
import jigsaw.regions.image.ImageReceiver;
import jigsaw.schema.image.ImageStep;
import jigsaw.shard.MissionTier;
import jigsaw.shard.TrialStart;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a node of a region that is being added: takes the images of Raft members into the folders that
 * its own members will run on. Any thread may call it, and calls block.
 */
public final class InheritedGroups {
  private static final Logger LOG = LoggerFactory.getLogger(InheritedGroups.class);
  private static final String FOLDER = "inherited";

  /** Trial starts end with the first that is so quick, or after so many. */
  private static final long QUICK_START_NANOS = 500_000_000;

  private static final int MOST_TRIALS = 5;

  private final Host host;
  private final MissionTier shards;
  private final Loop worker;

  /** It has an empty file for each group whose folders are an image. */
  private final Disk register;

  private final Set<CopiedGroup> images = EnumSet.noneOf(CopiedGroup.class);
  private final Map<CopiedGroup, ImageReceiver> receivers = new EnumMap<>(CopiedGroup.class);
  private final Peers peers;
  private Configuration known;
  private @Nullable Group trialGroup;
  private int trialsLeft = MOST_TRIALS;
  private volatile BooleanSupplier ready = () -> true;

  /** Make it before any member has started. */
  public InheritedGroups(Host host, Peers peers, Control control, MissionTier shards, Loop worker) {
    this.shards = shards;
    this.worker = worker;
    this.host = host;
    this.peers = peers;
    register = host.disk(FOLDER);
    known = control.current();
    for (CopiedGroup group : CopiedGroup.values()) {
      if (register.has(group.group)) {
        images.add(group);
      }
      peers.listen(
          group.steps(),
          worker,
          (node, _, step) ->
              take(group, node, RegionMessages.parse(ImageStep.parser(), step), control.stored()));
    }
    control.prepareBy(this::prepareFor);
  }

  /** No split happens while this says that the node could not yet do a region's work. */
  public void holdSplitUnless(BooleanSupplier isReady) {
    ready = isReady;
  }

  private synchronized void take(
      CopiedGroup group, int node, ImageStep step, Configuration stored) {
    if (!group.heirOf(node, known).equals(Optional.of(peers.self()))) {
      return;
    }
    if (images.add(group)) {
      register.replace(group.group, new byte[0]);
    }
    if (trialGroup == null) {
      trialGroup = TrialGroup.start(host, peers, Growth.in(known).orElseThrow().members());
    }
    ImageReceiver receiver = receiverOf(group);
    // The split is worked out from the halted configuration, so that must be on this disk too.
    if (!step.hasCut()
        || (step.getCut().getRevision() <= stored.revision() && ready.getAsBoolean())) {
      byte[] reply = receiver.take(step).toByteArray();
      if (step.hasCut() && group == CopiedGroup.SHARD && trialsLeft > 0) {
        worker.execute(this::tryToStart);
      } else {
        peers.send(node, group.replies(), reply);
      }
    }
  }

  /** No cut is taken meanwhile, so the images do not keep up, and the shard is not halted. */
  private void tryToStart() {
    try {
      TrialStart trial = readTrial();
      while (trialsLeft-- > 0) {
        long beganNanos = worker.monotonicNanos();
        shards.run(trial, host.disk(FOLDER + "-trial"));
        long tookNanos = worker.monotonicNanos() - beganNanos;
        LOG.info("A trial start of the new region's shard took {} ms", tookNanos / 1_000_000);
        trialsLeft = tookNanos < QUICK_START_NANOS ? 0 : trialsLeft;
      }
    } catch (RuntimeException e) {
      trialsLeft = 0;
      LOG.warn("A trial start has failed, so the new region's first start is slower", e);
    }
  }

  private synchronized TrialStart readTrial() {
    return new TrialStart(host::disk);
  }

  /**
   * After the split, each image becomes this node's own member. If that was called off, it is
   * deleted.
   */
  private synchronized void prepareFor(Configuration next) {
    boolean split =
        next.placement().nodes().stream().filter(Placement.Node::hasDeparted).count()
            > known.placement().nodes().stream().filter(Placement.Node::hasDeparted).count();
    known = next;
    if (images.isEmpty() || Growth.newNodes(next).contains(peers.self())) {
      return;
    }
    Optional.ofNullable(trialGroup).ifPresent(Group::close);
    for (CopiedGroup group : images) {
      DataImage image = receiverOf(group).image();
      if (split) {
        image.freeze();
        Group.restoreOnto(image::folder, group.group, group.members(next.placement()));
      } else {
        image.erase();
      }
      register.delete(group.group);
    }
    register.syncFolder();
    images.clear();
  }

  private ImageReceiver receiverOf(CopiedGroup group) {
    String root = FOLDER + "-" + group.group;
    String data = root + "/" + DataImage.DATA + "/";
    Host inPlace =
        new Forwarding.ToHost(host) {
          @Override
          public Disk disk(String name) {
            return super.disk(name.startsWith(data) ? name.substring(data.length()) : name);
          }
        };
    return receivers.computeIfAbsent(
        group, _ -> new ImageReceiver(new DataImage(inPlace, root), host.newRandom()));
  }
}
