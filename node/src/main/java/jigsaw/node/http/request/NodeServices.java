package jigsaw.node.http.request;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.control.admin.Administration;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Disk;
import jigsaw.host.WallClock;
import jigsaw.node.roles.RevocationGuard;
import jigsaw.regions.takeover.AwaitedLogs;
import jigsaw.regions.takeover.RegionGuard;
import jigsaw.shard.answer.MissionQueries;

/**
 * What the API asks of its node. Any thread may call each of them.
 *
 * @param copies see {@link jigsaw.node.roles.Node#checkCopies(boolean)}
 * @param rewriteJournals see {@link jigsaw.evidence.SquadTier#rewriteJournals}
 * @param readThrough reads its segments and ledgers again, and says whether they were whole
 * @param revocations asks the other nodes whether they can do without the one of that name
 * @param finalization see {@link jigsaw.node.release.Upgrades#finalization}
 * @param resumption see {@link jigsaw.node.release.Upgrades#resumption}
 * @param awaited what the node lacks before it serves, for a person; empty once it does
 */
public record NodeServices(
    MissionQueries queries,
    Supplier<CompletableFuture<TierStatus>> squads,
    EvidencePages evidence,
    TimeIndex times,
    MarkerPages markers,
    WholeLogs logs,
    IntFunction<CompletableFuture<Optional<LogBase>>> bases,
    Supplier<OptionalLong> neededFromMs,
    LongSupplier expiredThroughMs,
    Supplier<List<String>> awaited,
    Supplier<List<Group>> groups,
    Supplier<List<GroupStatus>> groupStatuses,
    Function<Boolean, CompletableFuture<CopyCheck>> copies,
    Supplier<CompletableFuture<Boolean>> rewriteJournals,
    Supplier<CompletableFuture<Boolean>> readThrough,
    Function<String, CompletableFuture<RevocationGuard>> revocations,
    Function<Boolean, CompletableFuture<Administration.Change>> finalization,
    Supplier<CompletableFuture<Administration.Change>> resumption,
    Administration administration,
    Supplier<Optional<RegionGuard>> guard,
    Function<String, Disk> disks,
    WallClock clock) {
  public LongSupplier clusterTimeMs() {
    return clock::nowMs;
  }

  /** Reads an agent's durable events. */
  public interface EvidencePages {
    CompletableFuture<EvidencePage> from(int agent, long seq);
  }

  /** Finds events that need not be read for a period. A log may be in any order of time. */
  public interface TimeIndex {
    CompletableFuture<RangeSet> eventsOutside(int agent, long fromMs, long toMs);
  }

  /** See {@link AwaitedLogs}. */
  public interface WholeLogs {
    CompletableFuture<AwaitedLogs.State> stateOf(
        int agent, long fromSeq, long toSeq, long fromMs, long toMs);
  }

  /** Reads an agent's durable markers. */
  public interface MarkerPages {
    CompletableFuture<List<Marker>> from(int agent, long window, long throughWindow);
  }
}
