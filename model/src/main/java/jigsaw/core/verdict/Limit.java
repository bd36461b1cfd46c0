package jigsaw.core.verdict;

/** Which of its own limits an agent broke. The order is part of the stored formats. */
public enum Limit {
  SPEED,
  AREA,
  SENSOR_RANGE,
  KIND,
  MAX_EMIT,
  CLOCK,
  TWO_ACCOUNTS,
  OFF,
  /** It acted after the time from which an operator had stated that it could do nothing more. */
  RETIRED,
  RANGE,
  /** It acted or flew while it was stood down. */
  STOOD_DOWN,
  /** It cannot have been within the radius in which it was said to resume. */
  RESUME_RADIUS,
  MAX_HEIGHT,
  /** It rose or sank faster than its top speed. */
  CLIMB
}
