package jigsaw.regions.takeover;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Lineage;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.api.region.RegionMap;
import jigsaw.consensus.Group;
import jigsaw.control.Substitutes;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.host.Disk;
import jigsaw.regions.image.DataImage;
import jigsaw.regions.mirror.RegionOrigin;
import jigsaw.regions.mirror.SealedFile;
import jigsaw.shard.ShardMember;

/**
 * Turns a lost node's image into the data of its stand-in. Each step can be repeated, and blocks.
 */
public record StandInData(DataImage image, Disk folder) {
  private static final String SUCCESSION = "succession";
  private static final String FITTED = "fitted";

  /**
   * The configuration that the stand-in starts from, once that is settled for the region's epoch,
   * or else the latest in its data.
   */
  Optional<Lineage> lineage(RegionMap.Region region) {
    image.freeze();
    Optional<Lineage> stored = succession();
    return stored
        .filter(lineage -> isSettled(lineage, region))
        .or(
            () ->
                stored
                    .map(Lineage::first)
                    .or(() -> RegionOrigin.firstIn(image.folder(RegionOrigin.FOLDER)))
                    .map(first -> Substitutes.lineageIn(image::folder, first)));
  }

  /** Has a stand-in start from a backup of its own data as that is. It is durable on return. */
  public static void markAsRestored(Disk folder, Lineage backedUp) {
    SealedFile.write(folder, SUCCESSION, backedUp.encode());
    folder.replace(FITTED, new byte[0]);
  }

  static boolean isSettled(Lineage lineage, RegionMap.Region region) {
    return epochOf(lineage) >= region.epoch();
  }

  /** {@code markAsOwn} makes the data's folders those of the stand-in of that name. */
  void fit(
      String name,
      RegionMap.Region region,
      Lineage succession,
      Consumer<Function<String, Disk>> markAsOwn) {
    if (folder.has(FITTED) && lineage(region).filter(own -> isSettled(own, region)).isPresent()) {
      return;
    }
    folder.delete(FITTED);
    folder.syncFolder();
    Configuration next = succession.latest();
    boolean founds = next.placement().indexOf(name) >= 0;
    if (!founds
        || lineage(region).flatMap(own -> Restores.misfit(own.latest(), next)).isPresent()) {
      // It is of a history that the region has given up.
      image.erase();
    }
    SealedFile.write(folder, SUCCESSION, succession.encode());
    if (founds) {
      succession.storeIn(image::folder);
      Group.restoreOnto(
          image::folder, ControlSettings.GROUP_NAME, next.placement().controlMembers());
      for (int shard = 0; shard < next.placement().shardCount(); shard++) {
        Group.restoreOnto(
            image::folder,
            ShardMember.groupName(shard),
            next.placement().shardMembers().get(shard));
      }
      markAsOwn.accept(image::folder);
      RestoreMark.put(image.folder(RestoreMark.FOLDER), Succession.markOf(epochOf(succession)));
    }
    folder.replace(FITTED, new byte[0]);
  }

  private Optional<Lineage> succession() {
    return SealedFile.read(folder, SUCCESSION).map(Lineage::decode);
  }

  private static long epochOf(Lineage lineage) {
    Configuration latest = lineage.latest();
    return latest.regionMap().region(latest.region()).map(RegionMap.Region::epoch).orElse(0L);
  }
}
