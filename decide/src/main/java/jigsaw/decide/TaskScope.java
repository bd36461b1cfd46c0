package jigsaw.decide;

/**
 * Which routine work to do now.
 *
 * @param settlesLatest if not, a place that has only the latest ended window to settle waits
 * @param announces if not, the Unknowns that are due are put off by a second, unless the mission is
 *     over
 */
public record TaskScope(boolean settlesLatest, boolean announces) {
  public static final TaskScope ALL = new TaskScope(true, true);
}
