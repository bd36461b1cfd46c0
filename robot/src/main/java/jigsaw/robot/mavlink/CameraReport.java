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
   * Moving pictures are on or off, until the same source says otherwise.
   *
   * @param kept false for a stream, which may only serve a pilot
   * @param forMs how long it has been on, or 0
   */
  record Video(String source, boolean kept, boolean on, long forMs) implements CameraReport {}

  /** How many pictures a component has taken. */
  record Total(int pictures) implements CameraReport {}

  /** The camera takes a picture at this interval. */
  record Interval(long lengthMs) implements CameraReport {}
}
