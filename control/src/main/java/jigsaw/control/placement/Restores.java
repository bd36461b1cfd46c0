package jigsaw.control.placement;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.spec.Mission;
import jigsaw.wire.HistoryStamp;

/**
 * What the configuration says of restores. Each begins a new history, whose number is also its
 * first revision and placement version, so that those outrank all that were lost. The number is the
 * time in milliseconds, or more: a count would be given out again after a restore from an older
 * backup.
 */
public final class Restores {
  /** Followed by a history's first revision. It holds the change number and placement before it. */
  private static final String HISTORY = "history/";

  /**
   * The same for a history that began because somebody knew more. It holds a time that was lost.
   */
  private static final String ROLLBACK = "rollback/";

  private static final String MARK = "restore-mark/";
  private static final String DOUBT = "restore-doubt-since";
  private static final String SUSPENDED = "access-suspended-before";

  private Restores() {}

  /**
   * Access that was granted before this time is suspended in this region, since a lost order may
   * have ended it. It is 0 if no history has been lost.
   */
  public static long accessSuspendedBeforeMs(Map<String, String> settings) {
    long storedMs = Long.parseLong(settings.getOrDefault(SUSPENDED, "0"));
    String doubt = settings.getOrDefault(DOUBT, "");
    long history = history(settings);
    // The doubt begins at the last order, which is the later time if the clocks were set back.
    return doubt.isEmpty() || history == 0
        ? storedMs
        : Math.max(storedMs, Math.max(history, Long.parseLong(doubt) + 1));
  }

  /** Since when orders may be missing, if nobody has yet said that they were given again. */
  public static OptionalLong doubtSinceMs(Configuration configuration) {
    String since = configuration.settings().getOrDefault(DOUBT, "");
    return since.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(since));
  }

  /** The number of the present history: about when it began, or 0 if there has been no restore. */
  public static long history(Configuration configuration) {
    return history(configuration.settings());
  }

  public static long history(Map<String, String> settings) {
    return lineage(settings).getLast();
  }

  /** When the present history began, or 0 if there has been no restore. */
  public static long lastBeganMs(Configuration configuration) {
    long history = history(configuration);
    return history == 0 ? 0 : configuration.entryAt(history).map(AuditEntry::atMs).orElse(history);
  }

  /** The histories that the present one continues, oldest first, and then itself. */
  public static List<Long> lineage(Configuration configuration) {
    return lineage(configuration.settings());
  }

  private static List<Long> lineage(Map<String, String> settings) {
    return Stream.concat(
            Stream.of(0L),
            settings.entrySet().stream()
                .filter(setting -> setting.getKey().startsWith(HISTORY))
                .map(Restores::firstRevisionOf)
                .sorted())
        .toList();
  }

  /**
   * Whether the stamp's state is part of this one, or a doubt has been raised since it was made.
   */
  public static boolean accountsFor(Configuration configuration, HistoryStamp stamp) {
    long history = history(configuration);
    if (stamp.equals(HistoryStamp.NONE) || stamp.history() != history) {
      return stamp.history() <= history;
    }
    return configuration
        .entryAt(stamp.revision())
        .filter(entry -> HistoryStamp.secondOf(entry.atMs()) == stamp.second())
        .isPresent();
  }

  /** The doubt for a person, with what ends it. */
  public static Optional<String> describeDoubt(Configuration configuration) {
    return doubtSinceMs(configuration).stream()
        .mapToObj(
            sinceMs ->
                ("the cluster was restored or has lost orders, and decides nothing since %s. Give the orders since"
                        + " then again, each with its --from, and run 'jigsaw cluster resume'")
                    .formatted(Instant.ofEpochMilli(sinceMs)))
        .findFirst();
  }

  /** The operator's word that the lost orders have been given again. */
  public static Administration.Change resume() {
    return (current, nowMs) -> {
      long sinceMs =
          doubtSinceMs(current)
              .orElseThrow(() -> new RefusedChangeException("no restore is in doubt"));
      Configuration next =
          current.withSetting(
              SUSPENDED, Long.toString(accessSuspendedBeforeMs(current.settings())));
      return new Outcome(
          Succession.resumed(next.withSetting(DOUBT, ""), nowMs),
          List.of("verdicts since " + Instant.ofEpochMilli(sinceMs) + " go by the present orders"));
    };
  }

  /** The doubt without a new history, for a region that is to decide no more. */
  public static Configuration doubting(Configuration current, long nowMs) {
    return current.withSetting(DOUBT, Long.toString(nowMs));
  }

  /** Whether a history has begun since the disk with this mark was restored. */
  public static boolean hasTakenUp(Configuration configuration, long mark) {
    return configuration.settings().containsKey(MARK + mark);
  }

  /**
   * The earliest time that is known to be of a lost history, among the rollbacks that were noticed
   * between those revisions; or {@link Mission#NO_END}.
   */
  public static long lostMomentMs(
      Configuration configuration, long afterRevision, long throughRevision) {
    return lineage(configuration).stream()
        .filter(history -> history > afterRevision && history <= throughRevision)
        .flatMap(history -> Stream.ofNullable(configuration.settings().get(ROLLBACK + history)))
        .mapToLong(Long::parseLong)
        .reduce(Mission.NO_END, Math::min);
  }

  /** A cluster that went back unawares may have taken orders since. */
  private static long lastOrderBeforeMs(Configuration last, long timeMs) {
    return last.audit().stream()
        .mapToLong(AuditEntry::atMs)
        .filter(atMs -> atMs <= timeMs)
        .reduce(last.mission().startsMs(), (_, later) -> later);
  }

  public static long lastOrderMs(Configuration last) {
    return last.audit().isEmpty() ? last.mission().startsMs() : last.audit().getLast().atMs();
  }

  /**
   * The first revision of a new history, after the last that is known of the old one.
   *
   * @param lost the latest state that somebody knows and the cluster lacks, if any
   */
  public static Configuration begin(
      Configuration last, Collection<Long> marks, LaterState lost, long nowMs) {
    long revision =
        LongStream.of(last.revision(), last.placement().version(), lost.stamp().revision())
            .map(used -> used + 1)
            .reduce(nowMs, Math::max);
    long sinceMs = doubtSinceMs(last).orElse(lastOrderBeforeMs(last, lost.momentMs()));
    Configuration next =
        last.withSetting(DOUBT, Long.toString(sinceMs))
            .withSetting(
                HISTORY + revision,
                last.mission().changeNumber() + " " + last.placement().version());
    if (lost.momentMs() != Mission.NO_END) {
      next = next.withSetting(ROLLBACK + revision, Long.toString(lost.momentMs()));
    }
    for (long mark : marks) {
      next = next.withSetting(MARK + mark, "");
    }
    AuditEntry entry =
        new AuditEntry(
            revision,
            nowMs,
            new Order(
                "restore " + revision,
                "the cluster",
                "restore",
                marks.isEmpty() ? lost.describe() : "it started from backups, or lost two disks"),
            List.of("orders since " + Instant.ofEpochMilli(sinceMs) + " may be lost"));
    return new Configuration(
        revision,
        next.mission(),
        next.placement().withVersion(revision),
        next.settings(),
        next.keys(),
        next.plans(),
        Stream.concat(last.audit().stream(), Stream.of(entry)).toList(),
        next.regionMap());
  }

  /**
   * Why a disk that has followed {@code own} cannot follow {@code later}, if it cannot. Evidence
   * and verdicts are stored by the indexes of agents and places, and replicas by their squads'
   * epochs, which another history gives out differently.
   */
  public static Optional<String> misfit(Configuration own, Configuration later) {
    return later.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(HISTORY))
        .map(setting -> Map.entry(firstRevisionOf(setting), setting.getValue().split(" ", -1)))
        .filter(history -> history.getKey() > own.revision())
        .min(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .filter(
            base ->
                own.mission().changeNumber() > Long.parseLong(base[0])
                    || own.placement().version() > Long.parseLong(base[1]))
        .map(
            _ ->
                ("its data has orders up to %s, and the cluster has since been restored without"
                        + " them. To keep them, restore the other nodes again and start all together."
                        + " Otherwise move its data/ aside, and start it again")
                    .formatted(Instant.ofEpochMilli(own.audit().getLast().atMs())));
  }

  private static long firstRevisionOf(Map.Entry<String, String> setting) {
    return Long.parseLong(setting.getKey().substring(HISTORY.length()));
  }
}
