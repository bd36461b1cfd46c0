package jigsaw.robot.mavlink;

import jigsaw.robot.mavlink.Camera.Activity;

/** What a message says that a camera is doing. */
sealed interface CameraReport {

  /** One series of picture numbers. */
  record Counter(int component, String name, int camera, int first) {
    /** PX4 numbers its triggers, and then reports the same pictures as captured. */
    static final String TRIGGERS = "seq";
  }

  /** What is said of an activity. */
  enum State {
    /** A status says that it goes on. */
    RUNNING,
    /** A status says that it does not. */
    IDLE,
    /** An order to start is accepted. */
    STARTED,
    /** An order to stop is accepted. */
    STOPPED,
    /** It may have begun, or its status cannot be read. */
    MAY_RUN,
    /** Nothing is said, or what was said no longer holds. */
    UNHEARD
  }

  /**
   * One picture. Equal reports are of the same one.
   *
   * @param index negative if it has none
   * @param bootMs its time since its sender's boot, or 0
   * @param unixMs its time in UTC, or 0
   * @param latE7 0 together with {@code lonE7} if it states no place
   */
  record Picture(
      Counter counter, long index, boolean taken, long bootMs, long unixMs, int latE7, int lonE7)
      implements CameraReport {}

  /**
   * A picture is being taken now, and nothing tells it from another.
   *
   * @param again whether it is an order that has been sent before
   */
  record Shutter(boolean again) implements CameraReport {
    Shutter() {
      this(false);
    }
  }

  /** An order for a picture is accepted. */
  record Accepted() implements CameraReport {}

  /**
   * The sender's word about one of its own activities.
   *
   * @param stream which of its streams, or {@link #WHOLE}
   */
  record Word(Activity activity, int stream, State state) implements CameraReport {
    static final int WHOLE = -1;

    Word(Activity activity, State state) {
      this(activity, WHOLE, state);
    }
  }

  /** The sender's recording has lasted this long. */
  record Recorded(long forMs) implements CameraReport {}

  /**
   * A camera has been told to start or to stop, and may refuse.
   *
   * @param component 0 for all
   */
  record Order(int component, Activity activity, boolean starts) implements CameraReport {}

  /** What the sender's camera can do at all. */
  record Abilities(boolean records, boolean streams) implements CameraReport {}

  /**
   * How many pictures the sender has taken.
   *
   * @param intervalMs between those of a series that goes on, or 0
   */
  record Total(int pictures, long intervalMs) implements CameraReport {}

  /** What a recording leaves behind: less room, and on some cameras its length. Each may be 0. */
  record Card(float freeMib, long recordedMs) implements CameraReport {}

  /** The sender's camera is out of order, or out of touch. */
  record Fault() implements CameraReport {}
}
