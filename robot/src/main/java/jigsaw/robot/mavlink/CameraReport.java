package jigsaw.robot.mavlink;

/** What a message says that a camera is doing. */
sealed interface CameraReport {

  /** One series of picture numbers. */
  record Counter(int component, String name, int camera, int first) {
    /** PX4 numbers its triggers, and then reports the same pictures as captured. */
    static final String TRIGGERS = "seq";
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

  /** A picture is being taken now, and nothing tells it from another. */
  record Shutter() implements CameraReport {}

  /**
   * The sender says whether it records.
   *
   * @param forMs for how long it has, or 0
   */
  record Status(boolean recording, long forMs) implements CameraReport {}

  /** The sender has carried out an order to start or to stop recording. */
  record Obeyed(boolean recording) implements CameraReport {}

  /** The sender has done something that may have started a recording. */
  record MayRecord() implements CameraReport {}

  /**
   * A camera has been told to start or to stop, and may refuse.
   *
   * @param component 0 for all
   */
  record Ordered(int component, boolean mayStart) implements CameraReport {}

  /** A stream, which may only serve a pilot, is on or off until the same source says otherwise. */
  record Streaming(String source, boolean on) implements CameraReport {}

  /** The sender has told the state of its streams. */
  record StreamsTold() implements CameraReport {}

  /** What the sender's camera can do at all. */
  record Abilities(boolean records, boolean streams) implements CameraReport {}

  /** How many pictures a component has taken. */
  record Total(int pictures) implements CameraReport {}

  /** The camera takes a picture at this interval. */
  record Interval(long lengthMs) implements CameraReport {}
}
