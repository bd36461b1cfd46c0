package jigsaw.node.roles;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.control.Control;
import jigsaw.control.HistoryStamps;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.Plans;
import jigsaw.control.orders.ShardGrowth;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.SquadTier;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Disk;
import jigsaw.host.FarPeers;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;
import jigsaw.node.release.Upgrades;
import jigsaw.regions.growth.GrowthDriver;
import jigsaw.regions.growth.InheritedGroups;
import jigsaw.regions.growth.OwnSide;
import jigsaw.regions.image.TrackedHost;
import jigsaw.regions.orders.Neighbours;
import jigsaw.regions.takeover.AwaitedLogs;
import jigsaw.regions.takeover.RegionGuard;
import jigsaw.regions.takeover.StandInHost;
import jigsaw.shard.FencedAdministration;
import jigsaw.shard.MissionTier;
import jigsaw.shard.state.ShardConfig;
import jigsaw.wire.Placement;

/**
 * A node's roles, put together: control group, squad tier and mission tier. It touches the world
 * only through its {@link Host} and {@link Peers}, so it runs the same in a process and in a
 * simulation. It starts when it is made and runs until its host stops. Any thread may call it.
 */
public final class Node {
  private final Control control;
  private final HistoryStamps stamps;
  private final SquadTier squads;
  private final MissionTier missionTier;
  private final MoveDriver moves;
  private final RevocationSurvey revocations;
  private final Retention retention;
  private final Upgrades upgrades;
  private final int self;
  private final Host host;
  private final long clusterId;
  private final RegionalRoles regional;
  private final GrowthDriver growth;
  private final InheritedGroups inherited;
  private final RegionLinks regionLinks;
  private final RegionCalls regionCalls;

  private Rulebook rulebook;

  /**
   * Starts from the last configuration on this node's disk, or else from the first. That may be out
   * of date, so the squad tier waits until the control group has confirmed it, and never again.
   *
   * @param clusterId the same on every node of a cluster, and on no other
   * @throws ForeignDataException if the host's data is another node's or another cluster's
   */
  public Node(
      Host machine,
      Peers peers,
      long clusterId,
      Configuration first,
      ControlSettings settings,
      StoreSettings storeSettings) {
    this(machine, peers, FarPeers.NONE, clusterId, first, settings, storeSettings);
  }

  /** The same for a node of a regional cluster. Its peers are those of its own region. */
  public Node(
      Host machine,
      Peers peers,
      FarPeers far,
      long clusterId,
      Configuration first,
      ControlSettings settings,
      StoreSettings storeSettings) {
    this(
        machine,
        peers,
        far,
        clusterId,
        first,
        settings,
        storeSettings,
        _ -> Long.toString(clusterId));
  }

  /** The same for a cluster with tokens. {@code secrets} is as for {@link HistoryStamps}. */
  public Node(
      Host machine,
      Peers peers,
      FarPeers far,
      long clusterId,
      Configuration first,
      ControlSettings settings,
      StoreSettings storeSettings,
      Function<Configuration, String> secrets) {
    Host disks = Forwarding.withDisks(machine, SalvagingDisk::new);
    TrackedHost mirrored = new TrackedHost(disks, Set.of(Control.WITNESS_FOLDER));
    GrowthDriver.Data host = GrowthDriver.Data.of(mirrored);
    this.host = host;
    this.clusterId = clusterId;
    host.clock().holdTo(WallClock.Bounds.UNHEARD);
    self = peers.self();
    List<Placement.Node> founders = first.placement().nodes();
    String name =
        peers.self() < founders.size()
            ? founders.get(peers.self()).name()
            : peers.nameOf(peers.self());
    Disk data = host.disk(DataIdentity.FOLDER);
    Disk outside = host.disk(Control.WITNESS_FOLDER);
    boolean ranBefore = DataIdentity.isClaimed(data) || DataIdentity.isClaimed(outside);
    boolean emptied = !DataIdentity.isClaimed(data) && DataIdentity.isClaimed(outside);
    DataIdentity identity = new DataIdentity(clusterId, name);
    identity.claim(data, false);
    identity.claim(outside, true);

    control = new Control(host, peers, first, settings, ranBefore, emptied);
    Configuration known = control.current();
    regionLinks =
        new RegionLinks(
            far, () -> control.current().region(), self, () -> control.current().regionMap());
    Rulebook original = new Rulebook(first.mission());
    rulebook = known.mission().changeNumber() == 0 ? original : new Rulebook(known.mission());
    Peers ownSide = new OwnSide(peers, control);
    squads =
        new SquadTier(
            host,
            ownSide,
            new ControlAuthority(control),
            rulebook,
            known.placement(),
            storeSettings);
    DataAge age = new DataAge(disks.disk(DataAge.FOLDER), outside);
    if (age.wentBack()) {
      squads.noteLostData();
    }
    age.start(host.newWorker("age"), squads::isRefilled);
    missionTier =
        new MissionTier(
            host,
            ownSide,
            original,
            first.placement(),
            known.placement(),
            clusterId,
            settings.group(),
            control,
            regionLinks,
            squads::isBehind);
    Loop follower = host.newWorker("placement");

    regionCalls =
        RegionCalls.overAnyLink(
            regionLinks, host.newLoop("regions"), new SplittableRandom(peers.incarnation()));
    upgrades =
        new Upgrades(
            host,
            follower,
            peers,
            regionCalls,
            control,
            format -> List.of(data, outside).forEach(disk -> identity.require(format, disk)));
    moves = new MoveDriver(follower, peers, control, squads);
    revocations =
        new RevocationSurvey(
            host, follower, peers, control::current, this::groupStatuses, squads::checkCopies);
    stamps = new HistoryStamps(control, missionTier, secrets);
    squads.stampBy(stamps);
    followMission(known);
    retention = new Retention(host, peers.self(), control, missionTier, squads, regionCalls);
    Administration fenced = new FencedAdministration(control, missionTier, stamps, follower);

    regional =
        new RegionalRoles(
            host,
            fenced,
            new RegionGuard.Parts(
                disks,
                mirrored,
                peers,
                far,
                regionCalls,
                control,
                missionTier,
                squads,
                leaver -> revocations.ask(leaver).thenApply(guard -> guard.revocation(false)),
                first,
                () -> checkListedCopies().thenApply(copies -> copies.lacks().isEmpty())));
    squads.mirrorBy(regional);
    Loop images = host.newWorker("growth");
    inherited = new InheritedGroups(host, peers, control, missionTier, images);
    growth = new GrowthDriver(host, peers, control, missionTier, regionCalls, images);
    control.subscribe(follower, this::follow);

    control.whenConfirmed(follower, squads::confirm);
    control.probeDiskWith(squads::probeDisk);
    control.hearAgentsOnce(squads::ready, stamps::agentsHeard);
    control.tellOfShards(missionTier::servedShards);
    control.start(
        () -> missionTier.groups().stream().allMatch(Group::serving), missionTier::isRenumbered);
    regional.follow();
    growth.start(regional::throughMs);
  }

  public Control control() {
    return control;
  }

  /** Takes operators' orders. Unlike {@link #control}, it may be given changes of the mission. */
  public Administration administration() {
    return regional;
  }

  /** Empty if the cluster has no regions. */
  public Optional<Neighbours> neighbours() {
    return regional.neighbours();
  }

  public RegionLinks regionLinks() {
    return regionLinks;
  }

  public RegionCalls regionCalls() {
    return regionCalls;
  }

  public AwaitedLogs awaitedLogs() {
    return new AwaitedLogs(administration()::current, missionTier::lostThroughMs, squads());
  }

  /** Its part in mirrors and take-overs, if the cluster has regions. */
  public Optional<RegionGuard> guard() {
    return Optional.ofNullable(regional.guard().getNow(null));
  }

  /** Runs the task once the cluster has regions: at once, or when the first is split off. */
  public void onceRegional(Consumer<RegionGuard> task) {
    var _ = regional.guard().thenAccept(task);
  }

  /** Lets this node take part in taking over another region. */
  public void runStandInsOn(StandInHost process) {
    onceRegional(
        regions ->
            regions.runStandInsOn(
                process,
                (name, folders) ->
                    new DataIdentity(clusterId, name).mark(folders.apply(DataIdentity.FOLDER))));
  }

  /** A folder of this node's data, which its mirror then has too. */
  public Disk disk(String folder) {
    return host.disk(folder);
  }

  public InheritedGroups inherited() {
    return inherited;
  }

  public Upgrades upgrades() {
    return upgrades;
  }

  public Retention retention() {
    return retention;
  }

  public SquadTier squads() {
    return squads;
  }

  public MissionTier missionTier() {
    return missionTier;
  }

  /** This node's members of Raft groups. */
  public List<Group> groups() {
    return Stream.concat(control.member().stream(), missionTier.groups().stream()).toList();
  }

  /** What keeps this node from serving, for a person. It is empty once the node serves. */
  public List<String> awaited() {
    List<String> awaited = new ArrayList<>(missionTier.awaited());
    awaited.addAll(control.awaited());
    if (control.confirmed() && !squads.ready()) {
      awaited.add("the squad tier is reading its disk");
    }
    return awaited;
  }

  /**
   * Finds out whether this node holds all that was acknowledged or committed before this call, of
   * its squads and Raft groups. Whatever counts it as a copy goes by this.
   */
  public CompletableFuture<CopyCheck> checkCopies() {
    return checkCopies(true);
  }

  /**
   * The same. Unless {@code whole}, old evidence may be still unread, which can take hours. That is
   * enough to stop another node, and not to give up its disk.
   */
  public CompletableFuture<CopyCheck> checkCopies(boolean whole) {
    // In this order, so that damage which the first has just found shows in the second.
    return squads
        .checkOldEvidence(whole)
        .thenCompose(old -> checkListedCopies().thenApply(listed -> listed.plus(old)));
  }

  /** A mirror does not wait until old evidence is read, since it follows every repair. */
  private CompletableFuture<CopyCheck> checkListedCopies() {
    List<String> awaited = awaited();
    if (!awaited.isEmpty()) {
      return CompletableFuture.completedFuture(new CopyCheck(List.of(), awaited));
    }
    CompletableFuture<CopyCheck> all = squads.checkCopies();
    for (Group group : groups()) {
      CopyCheck behind =
          CopyCheck.lacking("it has not caught up with the leader of " + group.status().name());
      // A member that was removed while it was cut off never hears of that, or of a leader.
      if (group.status().voters().contains(self)
          && (isPlacedIn(group) || group.status().leader() != Leader.NONE)) {
        CompletableFuture<Boolean> read = new CompletableFuture<>();
        group.loop().execute(() -> group.read(read::complete));
        all = all.thenCombine(read, (some, current) -> current ? some : some.plus(behind));
      } else if (isPlacedIn(group)) {
        all = all.thenApply(some -> some.plus(behind));
      }
    }
    return all.thenApply(
        some ->
            missionTier.areLedgersVerified()
                ? some
                : some.plus(CopyCheck.lacking("it is still checking or repairing its ledger")));
  }

  private boolean isPlacedIn(Group group) {
    return PlacedGroups.of(control.current().placement())
        .getOrDefault(group.status().name(), List.of())
        .contains(self);
  }

  public RevocationSurvey revocations() {
    return revocations;
  }

  public List<GroupStatus> groupStatuses() {
    return groups().stream().map(Group::status).toList();
  }

  private void follow(Configuration latest) {
    regional.follow();
    followMission(latest);
    moves.follow(latest);
    growth.follow(latest);
  }

  private void followMission(Configuration latest) {
    stamps.follow(latest);
    missionTier.followHistories(
        Restores.lineage(latest), history -> ShardGrowth.shardsKeptSince(latest, history));
    if (latest.mission().changeNumber() != rulebook.mission().changeNumber()) {
      rulebook = new Rulebook(latest.mission());
    }
    missionTier.follow(
        new ShardConfig(
            latest.revision(),
            rulebook,
            latest.placement(),
            Restores.doubtSinceMs(latest).isPresent(),
            Plans.heldFromMs(latest),
            Succession.shownUntilMsByRegion(latest),
            Succession.othersLostUntilMs(latest),
            Growth.isHalted(latest)));
    squads.apply(latest.keys());
    squads.apply(rulebook, latest.placement());
  }
}
