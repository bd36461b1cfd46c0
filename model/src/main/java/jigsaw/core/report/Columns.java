package jigsaw.core.report;

/** The numbers that are alike from one item of a report to the next. One object serves one pass. */
public final class Columns {
  public final Column timeMs = new Column();
  public final Column second = new Column();

  /** An agent or a squad. */
  public final Column source = new Column();

  public final Column seq = new Column();
  final Column lat = new Column();
  final Column lon = new Column();
}
