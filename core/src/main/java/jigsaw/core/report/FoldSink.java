package jigsaw.core.report;

/** Takes what a squad's fold finds. Coverage must never overtake what was given before it. */
public interface FoldSink {
  void fact(Fact fact);

  void doubt(Doubt doubt);

  void breach(Breach breach);

  void coverage(Coverage coverage);
}
