package jigsaw.gateway.vda5050;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.gateway.vda5050.State.Status;
import org.jspecify.annotations.Nullable;

/**
 * What the states so far have shown of one action.
 *
 * @param type empty if no state has given one
 * @param begun whether it has been counted, or doubt stands for its beginning
 * @param counted where and when it was counted, while that event still stands for all of it
 */
record ActionRun(String type, Status status, boolean begun, @Nullable Event counted) {
  /** What the next state means for the time since the last. */
  enum Meaning {
    NOTHING,
    /** The action has happened once. */
    COUNT,
    /** It may have happened, or gone on, in a way that no event shows. */
    DOUBT
  }

  /** The action after a further state, and what that state means. */
  record Step(ActionRun run, Meaning meaning) {}

  /** One that no state has listed. */
  static ActionRun unseen(String type) {
    return new ActionRun(type, Status.WAITING, false, null);
  }

  /**
   * @param fix of the state that gives it that status
   * @param mayCount whether that state could show the action's beginning
   */
  Step next(Status now, Event fix, boolean mayCount) {
    boolean waits = now == Status.WAITING || now == Status.INITIALIZING;
    if (waits) {
      return new Step(new ActionRun(type, now, false, null), endMeaning());
    }
    if (!begun) {
      boolean shown = now == Status.RUNNING || now == Status.FINISHED;
      if (shown && mayCount) {
        return new Step(new ActionRun(type, now, true, fix), Meaning.COUNT);
      }
      // One that is paused may have run already, and still counts when it is seen to run.
      boolean staysPaused = now == Status.PAUSED && status == Status.PAUSED;
      return new Step(
          new ActionRun(type, now, now != Status.PAUSED, null),
          staysPaused ? Meaning.NOTHING : Meaning.DOUBT);
    }
    if (now == status && now != Status.RUNNING) {
      return new Step(this, Meaning.NOTHING);
    }
    // One that has ended and changes again may have run a second time.
    Event stands = isUnderWay() ? counted : null;
    return new Step(
        new ActionRun(type, now, true, stands), stands == null ? Meaning.DOUBT : Meaning.NOTHING);
  }

  /** What it means that the action has left the list. One that was being prepared may have run. */
  Meaning leaveMeaning() {
    return status == Status.INITIALIZING || (status == Status.PAUSED && !begun)
        ? Meaning.DOUBT
        : endMeaning();
  }

  boolean isUnderWay() {
    return begun && (status == Status.RUNNING || status == Status.PAUSED);
  }

  /** The same, for which its counted event no longer stands. */
  ActionRun outgrown() {
    return new ActionRun(type, status, begun, null);
  }

  ActionRun typed(String newType) {
    return new ActionRun(newType, status, begun, counted);
  }

  private Meaning endMeaning() {
    return isUnderWay() && counted == null ? Meaning.DOUBT : Meaning.NOTHING;
  }

  void write(ByteWriter out) {
    out.text(type).choice(status).bool(begun).bool(counted != null);
    if (counted != null) {
      EventCodec.write(counted, EventCodec.ORIGIN, out);
    }
  }

  static ActionRun read(ByteReader in) {
    return new ActionRun(
        in.text(),
        in.choice(Status.values()),
        in.bool(),
        in.bool() ? EventCodec.read(0, EventCodec.ORIGIN, in) : null);
  }
}
