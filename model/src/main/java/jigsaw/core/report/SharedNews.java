package jigsaw.core.report;

import java.util.Set;

/** The news of a shard's places, as its leader shares it with other regions. */
public interface SharedNews {
  /** What this leader has published. It keeps that up for a few seconds after each call. */
  NewsBoard board();

  /** Agents at these places may ask before they act, for the next few seconds. */
  void expectQuestions(Set<Long> places);

  /** Takes the news of a foreign place from its owner. */
  void learn(NewsUpdate update);

  /** It is 0 unless agents follow this leader's news, and changes when it drops what it has. */
  long edition();
}
