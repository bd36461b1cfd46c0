package jigsaw.cli.mission;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import jigsaw.client.UnreachableException;
import tools.jackson.databind.JsonNode;

/** An order that ends a permit cannot take it out of the plans of a region that is away. */
final class UnreachedPlans {
  private UnreachedPlans() {}

  /** Fails if one of these answers says so. The orders have been carried out all the same. */
  static void requireNone(List<? extends JsonNode> answers) {
    describe(answers)
        .ifPresent(
            unreached -> {
              throw new UnreachableException(unreached);
            });
  }

  static Optional<String> describe(List<? extends JsonNode> answers) {
    String permits = joined(answers, "ended_permits");
    return permits.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("The change is in force, but has not reached %s, where a plan may still give a permit that it ends: %s."
                    + " Once the link is back, run 'jigsaw permit end' for each one that is to end there too.")
                .formatted(joined(answers, "unreached_regions"), permits));
  }

  private static String joined(List<? extends JsonNode> answers, String field) {
    return answers.stream()
        .flatMap(answer -> answer.path(field).valueStream())
        .map(JsonNode::asString)
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
