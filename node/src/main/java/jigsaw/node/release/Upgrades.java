package jigsaw.node.release;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.bytes.Release;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.schema.release.NodeRelease;

/**
 * A node's part in upgrading the cluster. It keeps one rule: no program runs that cannot read the
 * format in use.
 *
 * <p>Finalizing therefore takes three steps. All nodes are asked for their releases. Then each
 * marks its data, which an earlier program refuses from then on. Only then does the order commit,
 * and each node that hears of it writes the format.
 */
public final class Upgrades {
  /** A node that is unconfirmed for so long may be unable to read the configuration. */
  private static final long UNCONFIRMED_MICROS = 10_000_000;

  private static final long ASK_AGAIN_MICROS = 250_000;

  private final Release release = Release.current();
  private final Loop loop;
  private final Control control;
  private final IntConsumer markData;
  private final ReleaseSurvey survey;
  private int markedFormat = Release.BASE_FORMAT;

  /**
   * {@code markData} durably marks the node's data as needing a format. It is called on the loop,
   * or at once.
   */
  public Upgrades(
      Host host,
      Loop loop,
      Peers peers,
      RegionCalls regions,
      Control control,
      IntConsumer markData) {
    this.loop = loop;
    this.control = control;
    this.markData = markData;
    follow(FormatSetting.of(control.current()));
    survey = new ReleaseSurvey(host, loop, peers, regions, control::current, this::answer);
    control.subscribe(loop, latest -> follow(FormatSetting.of(latest)));
    loop.execute(this::askIfUnconfirmed);
    if (predatesOldestWritten()) {
      loop.execute(this::stopBesideOlderNodes);
    }
  }

  /**
   * Takes the steps before the order, and gives that. It fails with {@link RefusedChangeException},
   * or if a region is away. Any thread may call it.
   *
   * @param dryRun leaves every node free to go back, so the order must not be committed
   */
  public CompletableFuture<Administration.Change> finalization(boolean dryRun) {
    return survey
        .ofCluster(0)
        .thenApply(Finalization::of)
        .thenCompose(
            order ->
                dryRun
                    ? CompletableFuture.completedFuture(order)
                    : survey
                        .ofCluster(order.format())
                        .thenApply(nodes -> Finalization.of(order.format(), nodes)));
  }

  /**
   * Gives the order {@code cluster resume}. A backup or a mirror may be from before the last {@code
   * finalize}, and a region that decided in the earlier format could contradict the verdicts that
   * it gave in the later. So the order is refused while a region that answers is ahead of this one.
   */
  public CompletableFuture<Administration.Change> resumption() {
    return survey
        .ofOtherRegions()
        .thenApply(nodes -> nodes.stream().mapToInt(NodeRelease::getFormatInUse).max().orElse(0))
        .thenApply(
            format ->
                (current, nowMs) -> {
                  Outcome resumed = Restores.resume().applyTo(current, nowMs);
                  if (Math.max(FormatSetting.of(current), Release.OLDEST_WRITTEN_FORMAT) < format) {
                    throw new RefusedChangeException(
                        "its data has format %d, and another region has been finalized at format %d. Run 'jigsaw cluster finalize', and then resume"
                            .formatted(FormatSetting.of(current), format));
                  }
                  return resumed;
                });
  }

  private NodeRelease.Builder answer(int bindToFormat) {
    if (bindToFormat <= release.newestFormat()) {
      mark(bindToFormat);
    }
    return NodeRelease.newBuilder()
        .setRelease(release.name())
        .setNewestFormat(release.newestFormat())
        .setFormatInUse(release.formatInUse());
  }

  private void follow(int format) {
    FormatSetting.misfit(format)
        .ifPresentOrElse(
            control.misfit()::complete,
            () -> {
              mark(Math.max(format, Release.OLDEST_WRITTEN_FORMAT));
              release.use(format);
            });
  }

  private void mark(int format) {
    if (format > markedFormat) {
      markData.accept(format);
      markedFormat = format;
    }
  }

  /**
   * Such a node could misread what this one tells it. The links may not be up at the first asking,
   * so it asks until every node has answered.
   */
  private void stopBesideOlderNodes() {
    List<CompletableFuture<List<NodeRelease>>> regions = survey.ofEachRegion(0).toList();
    for (var asked : regions) {
      var _ = asked.thenAccept(nodes -> nodes.forEach(this::stopBesideIfOlder));
    }
    var _ =
        ReleaseSurvey.joined(regions.stream())
            .whenCompleteAsync(
                (nodes, away) -> {
                  if (predatesOldestWritten()
                      && (away != null
                          || nodes.stream().anyMatch(one -> one.getRelease().isEmpty()))) {
                    loop.schedule(ASK_AGAIN_MICROS, this::stopBesideOlderNodes);
                  }
                },
                loop);
  }

  private boolean predatesOldestWritten() {
    return FormatSetting.of(control.current()) < Release.OLDEST_WRITTEN_FORMAT;
  }

  private void stopBesideIfOlder(NodeRelease node) {
    if (!node.getRelease().isEmpty() && node.getNewestFormat() < Release.OLDEST_WRITTEN_FORMAT) {
      control
          .misfit()
          .complete(
              "%s still runs release %s, beside which this one cannot run. Stop every node, and then start them all with this release"
                  .formatted(node.getNode(), node.getRelease()));
    }
  }

  /** A node that was added after the order has no mark to tell it. */
  private void askIfUnconfirmed() {
    loop.schedule(
        UNCONFIRMED_MICROS,
        () -> {
          if (!control.confirmed()) {
            var _ =
                survey
                    .ofRegion(0)
                    .thenAccept(nodes -> nodes.forEach(node -> follow(node.getFormatInUse())));
            askIfUnconfirmed();
          }
        });
  }
}
