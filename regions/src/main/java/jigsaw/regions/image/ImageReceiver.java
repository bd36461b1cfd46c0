package jigsaw.regions.image;

import java.util.Objects;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.MalformedException;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import org.jspecify.annotations.Nullable;

/** Takes one node's steps into its image. Calls block; one worker owns it. */
public final class ImageReceiver {
  /** Above what the keeper's own evidence needs, so that an image never makes it refuse agents. */
  public static final long RESERVE_BYTES = 512L << 20;

  private final DataImage image;
  private final RandomGenerator random;
  private ImageReply.Builder reply = ImageReply.newBuilder();
  private @Nullable ImageLister lister;

  public ImageReceiver(DataImage image, RandomGenerator random) {
    this.image = image;
    this.random = random;
  }

  public DataImage image() {
    return image;
  }

  public ImageReply take(ImageStep step) {
    String refusal = refusalOf(step);
    if (!refusal.isEmpty()) {
      reply = ImageReply.newBuilder().setRefusal(refusal);
    } else if (step.hasOpen() && step.getOpen().getAttempt() != reply.getAttempt()) {
      // The keeper numbers the session, so that no late copy of an old one's steps can count.
      reply =
          ImageReply.newBuilder()
              .setAttempt(step.getOpen().getAttempt())
              .setSession(random.nextLong() | 1);
      lister = new ImageLister(image);
    } else if (reply.getSession() != 0
        && step.getSession() == reply.getSession()
        && step.getNumber() == reply.getTaken() + 1) {
      act(step);
    }
    image.stamp().ifPresent(reply::setHeld);
    return reply.setSerial(step.getSerial()).setTakesZstd(PackedChanges.usesZstd()).build();
  }

  private void act(ImageStep step) {
    ImageReply.Builder next = reply.clearListing().setTaken(step.getNumber());
    // A step that turns out malformed, or a cut that is damaged, ends the session.
    reply = ImageReply.newBuilder();
    switch (step.getActionCase()) {
      case LIST -> next.setListing(Objects.requireNonNull(lister).next());
      case CHANGES -> image.stage(step.getChanges());
      case PACKED_CHANGES -> image.stage(PackedChanges.unpack(step.getPackedChanges()));
      case CUT -> image.commit(step.getCut());
      case OPEN, ACTION_NOT_SET -> throw new MalformedException("an image's step does nothing");
    }
    if (!step.hasCut() || image.stamp().isPresent()) {
      reply = next;
    }
  }

  private String refusalOf(ImageStep step) {
    if (image.isFrozen()) {
      return "the region has been taken over";
    } else if (image.freeBytes() < RESERVE_BYTES) {
      return "its disk is full";
    }
    return step.hasOpen()
        ? image.stamp().map(held -> refusalOf(step.getOpen().getStamp(), held)).orElse("")
        : "";
  }

  /** After a region has lost its disks, the image may be all that is left of them. */
  private static String refusalOf(ImageStamp offered, ImageStamp held) {
    boolean continues =
        offered.getHistory() == held.getHistory()
            ? offered.getFoundedMs() <= held.getFoundedMs()
                && offered.getRevision() >= held.getRevision()
            : offered.getHistory() > held.getHistory() && !offered.getInDoubt();
    return continues
        ? ""
        : "it holds data that the region may have lost. To go on from that, stop the region's nodes and run"
            + " 'jigsaw cluster take-over'. After a restore, 'jigsaw cluster resume' overwrites it";
  }
}
