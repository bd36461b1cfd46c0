package jigsaw.regions.merge;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Each region answers for its own latest window, and that may change between their answers. */
public final class OneWindow {
  private OneWindow() {}

  /**
   * The overviews, with those of an earlier window than another's asked for once more. It blocks.
   */
  public static List<RegionPart> of(
      List<RegionPart> overviews, Function<String, CompletableFuture<RegionPart>> askAgain) {
    Instant latest =
        overviews.stream()
            .filter(part -> !part.away())
            .map(OneWindow::endOf)
            .max(Comparator.naturalOrder())
            .orElse(Instant.MIN);
    List<CompletableFuture<RegionPart>> answers =
        overviews.stream()
            .map(
                part ->
                    part.away() || endOf(part).equals(latest)
                        ? CompletableFuture.completedFuture(part)
                        : askAgain.apply(part.region()).exceptionally(_ -> part))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static Instant endOf(RegionPart overview) {
    return Instant.parse(overview.document().path("to").asString());
  }
}
