package jigsaw.robot;

import java.util.List;

/** The part of a robot that reports to its agent. It awaits no reply. */
interface Software {
  /** What it reports of {@link RobotTruth#DEEDS}, if the roster allows that. */
  List<String> deeds();

  /** A run of the agent has begun. */
  void connect();

  /** The run has ended. Unless that was clean, it may have lost what it had not synced. */
  void disconnect(boolean cleanly);

  /** Reports what is due. It is called often, also while the agent is down. */
  void step();

  /** Does and reports that, if it can. The report may be late by so much. */
  void act(String deed, long lateMs);

  /** Ends any action that lasts. */
  void calm();

  /** Suffers some fault of its own. */
  void fail();

  /** Says off for so long, if it can. */
  void rest(long forMs);

  boolean isResting();

  /** Whether no report is on its way with a time that a change of the clock would make wrong. */
  boolean isSettled();

  /**
   * False if a clean stop would excuse, as the contract says, what the robot has done since an off.
   */
  boolean mayStopCleanly();

  /** The machine has, and the agent with it. */
  default void losePower() {}

  /** The robot's clock has been set. */
  default void clockChanged(long byMs) {}
}
