package jigsaw.control.admin;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;

/**
 * What an order would do.
 *
 * @param changes one line for each thing that differs, for a person
 */
public record Outcome(Configuration next, List<String> changes) {
  private static final int MOST_AUDITED_CHANGES = 40;

  /** As many of the lines as the audit log keeps, and the count of the rest. */
  public static List<String> abridged(List<String> changes) {
    int more = changes.size() - MOST_AUDITED_CHANGES;
    return more <= 0
        ? changes
        : Stream.concat(
                changes.stream().limit(MOST_AUDITED_CHANGES), Stream.of("and " + more + " more"))
            .toList();
  }
}
