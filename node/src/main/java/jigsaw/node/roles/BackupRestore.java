package jigsaw.node.roles;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.NodeFolder;
import jigsaw.client.admin.NodeBackup;
import jigsaw.control.Substitutes;
import jigsaw.control.placement.Duties;
import jigsaw.files.text.InputException;
import jigsaw.host.Disk;
import jigsaw.net.FileDisk;
import jigsaw.regions.image.DataImage;
import jigsaw.regions.mirror.MirrorKeeper;
import jigsaw.regions.mirror.RegionOrigin;
import jigsaw.regions.takeover.StandInData;

/** Makes a backup the data of a stopped node, or of a stand-in that its process runs. */
public final class BackupRestore {
  private BackupRestore() {}

  /** Returns what a person should know of it. */
  public static List<String> onto(NodeFolder node, Path backup) throws IOException {
    String owner =
        NodeBackup.peek(backup, DataIdentity.FOLDER).flatMap(DataIdentity::nodeOf).orElse("");
    List<String> notes = new ArrayList<>();
    if (owner.endsWith("@" + node.name())) {
      String lost = owner.substring(0, owner.lastIndexOf('@'));
      Path folder = node.data().resolve(MirrorKeeper.folderOf(lost));
      NodeBackup.restore(
          backup,
          node,
          folder.resolve(DataImage.DATA),
          copy -> fitStandIn(owner, node, folder, copy));
    } else {
      NodeBackup.restore(backup, node, copy -> notes.addAll(fitOwn(node, copy)));
    }
    return notes;
  }

  private static List<String> fitOwn(NodeFolder node, Function<String, Disk> copy) {
    Configuration first = node.firstConfiguration();
    String region = RegionOrigin.firstIn(copy.apply(RegionOrigin.FOLDER)).orElse(first).region();
    if (!region.equals(first.region())) {
      throw new InputException(
          node.name(),
          0,
          "cannot take a backup of region "
              + region
              + ", unless it is of a stand-in that this node runs");
    }
    List<String> notes =
        new ArrayList<>(
            new RestoredData(copy, node.trust().clusterId(), first)
                .fitTo(node.latestPlacement(), node.name()));
    for (Duties.StandIn standIn :
        Duties.of(node.name(), Substitutes.lineageIn(copy, first).latest()).standIns()) {
      notes.add(
          "It runs %s for region %s. Restore that backup to this folder too."
              .formatted(standIn.name(), standIn.region()));
    }
    return notes;
  }

  private static void fitStandIn(
      String name, NodeFolder host, Path folder, Function<String, Disk> copy) {
    Configuration first =
        RegionOrigin.firstIn(copy.apply(RegionOrigin.FOLDER))
            .filter(
                _ ->
                    new DataIdentity(host.trust().clusterId(), name)
                        .owns(copy.apply(DataIdentity.FOLDER)))
            .orElseThrow(
                () ->
                    new InputException(
                        host.name(), 0, "cannot take the backup of another cluster's " + name));
    StandInData.markAsRestored(new FileDisk(folder), Substitutes.lineageIn(copy, first));
  }
}
