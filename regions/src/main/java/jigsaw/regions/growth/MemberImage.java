package jigsaw.regions.growth;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.proto.RegionMessages;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.placement.Growth;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.regions.image.ImageSender;
import jigsaw.regions.image.TrackedHost;
import jigsaw.schema.growth.ImageProgress;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import jigsaw.shard.MissionTier;

/**
 * Keeps a new node's image of one of this node's Raft members up to date. A cut that begins after
 * the member has applied a halt is stamped with it. One worker owns it.
 */
final class MemberImage implements ImageSender.Owner {
  private static final long CONFIRM_MS = 1000;
  private static final long KEEPS_UP_MS = 1000;

  private final CopiedGroup group;
  private final Peers peers;
  private final Control control;
  private final MissionTier shards;
  private final Loop worker;
  private final ImageSender sender;
  private Optional<Integer> heir = Optional.empty();
  private ImageStamp held = ImageStamp.getDefaultInstance();
  private long appliedHalt;
  private long position;

  MemberImage(
      CopiedGroup group,
      TrackedHost data,
      Peers peers,
      Control control,
      MissionTier shards,
      Loop worker) {
    this.group = group;
    this.peers = peers;
    this.control = control;
    this.shards = shards;
    this.worker = worker;
    sender = new ImageSender(data, worker, new SplittableRandom(peers.incarnation()), this);
    peers.listen(
        group.replies(),
        worker,
        (node, _, reply) -> {
          if (heir.equals(Optional.of(node))) {
            sender.hear(RegionMessages.parse(ImageReply.parser(), reply));
          }
        });
  }

  void tick(Configuration current) {
    Optional<Integer> next = group.heirOf(peers.self(), current).filter(_ -> isServing());
    if (!next.equals(heir)) {
      heir = next;
      held = ImageStamp.getDefaultInstance();
      sender.startAgain();
    }
    if (heir.isEmpty()) {
      return;
    }
    if (Growth.isHalted(current) && appliedHalt < current.revision()) {
      var _ =
          whenApplied(current.revision())
              .thenAcceptAsync(
                  at -> at.ifPresent(records -> onApplied(current.revision(), records)), worker);
    }
    sender.tick();
    tell();
  }

  private boolean isServing() {
    return (group == CopiedGroup.SHARD ? shards.groups().stream() : control.member().stream())
        .anyMatch(Group::serving);
  }

  /** The node may have heard of the halt before its member of the control group has. */
  private CompletableFuture<OptionalLong> whenApplied(long halt) {
    if (group == CopiedGroup.SHARD) {
      return shards.positionAtHalt(halt);
    }
    CompletableFuture<OptionalLong> applied = new CompletableFuture<>();
    control
        .member()
        .ifPresent(
            member ->
                member
                    .loop()
                    .execute(
                        () ->
                            member.read(
                                fresh ->
                                    applied.complete(
                                        fresh ? OptionalLong.of(0) : OptionalLong.empty()))));
    return applied;
  }

  private void onApplied(long halt, long records) {
    if (halt > appliedHalt) {
      appliedHalt = halt;
      position = records;
      sender.tick();
    }
  }

  private void tell() {
    byte[] progress =
        ImageProgress.newBuilder()
            .setGroup(group.group)
            .setKeepsUp(worker.wallMs() - held.getThroughMs() < KEEPS_UP_MS)
            .setSealedAt(held.getHalt() == appliedHalt ? appliedHalt : 0)
            .setPosition(position)
            .build()
            .toByteArray();
    control
        .current()
        .placement()
        .controlMembers()
        .forEach(node -> peers.send(node, GrowthDriver.PROGRESS, progress));
  }

  @Override
  public ImageStamp stamp() {
    return ImageStamp.newBuilder()
        .setThroughMs(worker.wallMs())
        .setRevision(control.current().revision())
        .setHalt(appliedHalt)
        .build();
  }

  /**
   * A member may follow the split before its node has heard of it, and no cut may hold any of that.
   */
  @Override
  public void vouch(ImageStamp stamp, Consumer<Boolean> usable) {
    var _ =
        control
            .confirm(CONFIRM_MS)
            .handle((revision, failure) -> failure == null && revision <= stamp.getRevision())
            .thenAcceptAsync(usable, worker);
  }

  @Override
  public long othersThroughMs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void send(ImageStep step) {
    heir.ifPresent(node -> peers.send(node, group.steps(), step.toByteArray()));
  }

  @Override
  public void onHeld(ImageStamp stamp) {
    held = stamp;
    tell();
  }
}
