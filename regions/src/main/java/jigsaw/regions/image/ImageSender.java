package jigsaw.regions.image;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jigsaw.host.Loop;
import jigsaw.schema.image.ImageOpening;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import org.jspecify.annotations.Nullable;

/**
 * Brings one keeper's image up to date with the data, cut after cut. A session begins by comparing
 * files, so neither end relies on what the other held before a restart. One worker owns it.
 */
public final class ImageSender {
  /** After so long a silence, changes are no longer noted, and the next session finds them. */
  private static final long FORGET_AFTER_MS = 120_000;

  /** How far a file that may lag falls behind, as a rule and at most. */
  private static final long LAG_MS = 30_000;

  private static final long MOST_LAG_MS = 120_000;

  /** The node whose data it is. */
  public interface Owner {
    /** Describes the data as it is now. */
    ImageStamp stamp();

    /**
     * Says, on the sender's worker, whether a node could start from a cut that began with this
     * stamp and has just ended.
     */
    void vouch(ImageStamp stamp, Consumer<Boolean> usable);

    /** The other nodes' images have all that a file written before this time may rely on. */
    long othersThroughMs();

    void send(ImageStep step);

    /** The keeper has synced another cut. */
    void onHeld(ImageStamp stamp);
  }

  private enum State {
    OPENING,
    COMPARING,
    SHIPPING,
    VOUCHING,
    RESTING
  }

  private final TrackedHost data;
  private final Loop worker;
  private final RandomGenerator random;
  private final Owner owner;
  private State state = State.OPENING;
  private @Nullable Session session;
  private long attempt;
  private long heardMs;
  private long caughtUpMs;
  private String refusal = "";
  private boolean keeperTakesZstd;
  private ImageStamp held = ImageStamp.getDefaultInstance();

  private record Session(StepWindow window, OwedBytes owed) {}

  public ImageSender(TrackedHost data, Loop worker, RandomGenerator random, Owner owner) {
    this.data = data;
    this.worker = worker;
    this.random = random;
    this.owner = owner;
    startAgain();
  }

  /** Ends the session, as is needed for another keeper. */
  public void startAgain() {
    data.track(false);
    state = State.OPENING;
    session = null;
    attempt = random.nextLong() | 1;
    held = ImageStamp.getDefaultInstance();
  }

  /** Why the keeper takes nothing, for a person; or empty. */
  public String refusal() {
    return refusal;
  }

  /** Begins the next cut if the last has arrived, and else repeats what may be lost. */
  public void tick() {
    if (session != null && nowMs() - heardMs > FORGET_AFTER_MS) {
      startAgain();
    }
    if (session == null) {
      owner.send(
          ImageStep.newBuilder()
              .setOpen(ImageOpening.newBuilder().setAttempt(attempt).setStamp(owner.stamp()))
              .build());
    } else if (state == State.RESTING && session.window.isEmpty()) {
      catchUpIfDue(session.owed);
      state = State.SHIPPING;
      ship(session);
    } else {
      session.window.probe();
    }
  }

  public void hear(ImageReply reply) {
    refusal = reply.getRefusal();
    heardMs = nowMs();
    if (session == null) {
      if (reply.getAttempt() == attempt) {
        session = new Session(new StepWindow(reply.getSession(), owner::send), new OwedBytes(data));
        state = State.COMPARING;
        caughtUpMs = heardMs;
        session.window.add(ImageStep.newBuilder().setList(true));
      }
    } else if (reply.getSession() != session.window.session()) {
      startAgain();
    } else if (session.window.hear(reply)) {
      goOn(session, reply);
    }
  }

  private void goOn(Session open, ImageReply reply) {
    keeperTakesZstd = reply.getTakesZstd();
    if (state == State.COMPARING) {
      reply.getListing().getFilesList().forEach(open.owed::credit);
      if (!reply.getListing().getLast()) {
        open.window.add(ImageStep.newBuilder().setList(true));
        return;
      }
      state = State.SHIPPING;
    }
    if (!reply.getHeld().equals(held)) {
      held = reply.getHeld();
      owner.onHeld(held);
    }
    ship(open);
  }

  private void catchUpIfDue(OwedBytes owed) {
    long lagMs = nowMs() - caughtUpMs;
    if (lagMs > LAG_MS
        && !owed.catchUpWith(
            lagMs > MOST_LAG_MS ? Long.MAX_VALUE : owner.othersThroughMs(), worker.wallMs())) {
      caughtUpMs = nowMs();
    }
  }

  private void ship(Session open) {
    while (state == State.SHIPPING && open.window.hasRoom()) {
      ImageStamp stamp = owner.stamp();
      OwedBytes.Part part = open.owed.read(worker.wallMs());
      if (part.changes().getChangesCount() > 0) {
        ImageStep.Builder step = ImageStep.newBuilder();
        open.window.add(
            part.packs()
                ? step.setPackedChanges(PackedChanges.pack(part.changes(), keeperTakesZstd))
                : step.setChanges(part.changes()));
      }
      if (part.endsCut()) {
        state = State.VOUCHING;
        owner.vouch(stamp, usable -> endCut(open, stamp, usable));
      }
    }
  }

  private void endCut(Session open, ImageStamp stamp, boolean usable) {
    if (open.equals(session)) {
      state = State.RESTING;
      if (usable) {
        open.window.add(ImageStep.newBuilder().setCut(stamp));
      }
    }
  }

  private long nowMs() {
    return worker.monotonicNanos() / 1_000_000;
  }
}
