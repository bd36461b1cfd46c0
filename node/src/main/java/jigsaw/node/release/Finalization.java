package jigsaw.node.release;

import java.util.List;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.TimedNews;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.bytes.Release;
import jigsaw.schema.release.NodeRelease;
import jigsaw.wire.Placement;

/**
 * The order that puts a format into use, once every node of every region has said that it reads it.
 */
record Finalization(int format, List<NodeRelease> nodes) implements Administration.Change {
  /**
   * The order for the newest format that any of the nodes has.
   *
   * @throws RefusedChangeException unless they all have it
   */
  static Finalization of(List<NodeRelease> nodes) {
    return of(
        nodes.stream()
            .mapToInt(NodeRelease::getNewestFormat)
            .reduce(Release.BASE_FORMAT, Math::max),
        nodes);
  }

  /** The same for that format. */
  static Finalization of(int format, List<NodeRelease> nodes) {
    String obstacles =
        nodes.stream()
            .filter(node -> node.getNewestFormat() < format)
            .map(
                node ->
                    node.getRelease().isEmpty()
                        ? node.getNode() + " does not answer, so start it or drain it"
                        : "%s still runs release %s".formatted(node.getNode(), node.getRelease()))
            .collect(Collectors.joining("; "));
    if (!obstacles.isEmpty()) {
      throw new RefusedChangeException(obstacles);
    }
    return new Finalization(format, nodes);
  }

  @Override
  public Outcome applyTo(Configuration current, long nowMs) {
    if (FormatSetting.of(current) >= format) {
      return new Outcome(
          current, List.of("format " + FormatSetting.of(current) + " is in use already"));
    }
    for (Placement.Node node : current.placement().nodes()) {
      if (!node.isRevoked()
          && nodes.stream().noneMatch(asked -> asked.getNode().equals(node.name()))) {
        throw new RefusedChangeException(
            node.name() + " has just been added; give the order again");
      }
    }
    return new Outcome(
        TimedNews.noted(current, FormatSetting.with(current, format), nowMs),
        List.of(
            "~ format: %d -> %d".formatted(FormatSetting.of(current), format),
            "no node can go back to a release that lacks it"));
  }
}
