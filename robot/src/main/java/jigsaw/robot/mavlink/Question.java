package jigsaw.robot.mavlink;

/** What the agent asks of one of the vehicle's components. */
public record Question(int component, About about) {
  public enum About {
    /** What it can do, whether it records or streams, and how many pictures it has taken. */
    CAMERA,
    /** Whether its receiver has a fix. */
    GPS
  }
}
