package jigsaw.regions.image;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Host;
import jigsaw.schema.image.ImageChange;
import jigsaw.schema.image.ImageChanges;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.StoredImage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another node's data as of one instant, in folders from which a node could start. What arrives is
 * staged: a new file under another name, and a change to an old one in a {@link RedoLog}. Only a
 * whole cut is put in place, and after a crash that is finished. Calls block; one worker owns it.
 */
public final class DataImage {
  private static final Logger LOG = LoggerFactory.getLogger(DataImage.class);

  /** The folder of the data, within the image's own. */
  public static final String DATA = "data";

  private static final String STATE = "image";
  private static final String STAGED = ".staged";

  private final Host host;
  private final String root;
  private final Disk own;
  private final RedoLog redo;
  private StoredImage state;

  /**
   * The folders that may have staged files. Listing the others would cost more as the mission ages.
   */
  private final Set<String> renamedIn = new TreeSet<>();

  public DataImage(Host host, String root) {
    this.host = host;
    this.root = root;
    own = host.disk(root);
    redo = new RedoLog(own);
    state = readState(own);
    renamedIn.addAll(state.getFoldersList());
    if (state.getApplying()) {
      // What a killed process had written may not be on the disk yet.
      save(state.toBuilder());
      apply();
    }
  }

  /** Empty until a cut is whole. */
  public Optional<ImageStamp> stamp() {
    return state.hasStamp() ? Optional.of(state.getStamp()) : Optional.empty();
  }

  public boolean isFrozen() {
    return state.getFrozen();
  }

  public Disk folder(String name) {
    return host.disk(root + "/" + DATA + "/" + name);
  }

  /** Leaves the last whole cut, or else nothing, for a node to start from. It is for good. */
  public void freeze() {
    if (!isFrozen()) {
      deleteFiles(name -> name.endsWith(STAGED) || !state.hasStamp());
      save(state.toBuilder().setFrozen(true));
    }
  }

  /** Frees its space. */
  public void erase() {
    save(state.toBuilder().clearStamp());
    deleteFiles(_ -> true);
    redo.clear();
  }

  long freeBytes() {
    return own.freeBytes();
  }

  /**
   * Forgets staged changes to old files. New files stay, so that a long copy is not begun again.
   */
  List<DataFile> beginSession() {
    redo.clear();
    Set<DataFile> files = new TreeSet<>();
    for (String folder : state.getFoldersList()) {
      for (String name : folder(folder).list()) {
        if (name.endsWith(STAGED)) {
          try (DiskFile file = folder(folder).open(name)) {
            file.sync();
          }
        }
        files.add(new DataFile(folder, unstaged(name)));
      }
    }
    return files.stream().filter(DataFile::isNeeded).toList();
  }

  boolean isStaged(DataFile file) {
    return folder(file.folder()).has(file.name() + STAGED);
  }

  /** The file as the next cut would have it, at the start of a session. */
  DiskFile open(DataFile file) {
    return folder(file.folder()).open(isStaged(file) ? file.name() + STAGED : file.name());
  }

  void stage(ImageChanges changes) {
    ImageChanges.Builder toNew = ImageChanges.newBuilder();
    ImageChanges.Builder toOld = ImageChanges.newBuilder();
    for (ImageChange change : changes.getChangesList()) {
      DataFile file = DataFile.checked(change.getFolder(), change.getName());
      if (!state.getFoldersList().contains(file.folder())) {
        save(state.toBuilder().addFolders(file.folder()));
      }
      if (!change.hasWrite()) {
        folder(file.folder()).delete(file.name() + STAGED);
        renamedIn.add(file.folder());
      }
      if (change.getBegin()) {
        folder(file.folder()).open(file.name() + STAGED).close();
        folder(file.folder()).syncFolder();
      } else if (isStaged(file)) {
        toNew.addChanges(change.toBuilder().setName(file.name() + STAGED));
      } else {
        toOld.addChanges(change);
      }
    }
    make(toNew.build());
    if (toOld.getChangesCount() > 0) {
      redo.append(toOld.build());
    }
  }

  /** What is staged completes a cut. It is durable on return. */
  void commit(ImageStamp stamp) {
    renamedIn.forEach(folder -> folder(folder).syncFolder());
    save(state.toBuilder().setStamp(stamp).setApplying(true));
    apply();
  }

  /** The log is cleared before any new file takes an old one's name, so it may be run again. */
  private void apply() {
    if (!redo.replay(this::make)) {
      LOG.warn("The image in {} is damaged, and counts as none until it has been compared", root);
      save(state.toBuilder().clearStamp());
    }
    redo.clear();
    for (String name : renamedIn) {
      Disk folder = folder(name);
      folder.list().stream()
          .filter(file -> file.endsWith(STAGED))
          .forEach(file -> folder.rename(file, unstaged(file)));
      folder.syncFolder();
    }
    renamedIn.clear();
    save(state.toBuilder().setApplying(false));
  }

  private void make(ImageChanges changes) {
    for (ImageChange change : changes.getChangesList()) {
      Disk folder = folder(change.getFolder());
      boolean namesChange = change.getDelete() || !folder.has(change.getName());
      if (change.getDelete()) {
        folder.delete(change.getName());
      } else {
        try (DiskFile file = folder.open(change.getName())) {
          file.write(change.getOffset(), change.getWrite().asReadOnlyByteBuffer());
          file.sync();
        }
      }
      if (namesChange) {
        folder.syncFolder();
      }
    }
  }

  private void deleteFiles(Predicate<String> unwanted) {
    for (String name : state.getFoldersList()) {
      Disk folder = folder(name);
      folder.list().stream().filter(unwanted).forEach(folder::delete);
      folder.syncFolder();
    }
  }

  private void save(StoredImage.Builder next) {
    state = next.build();
    own.replace(STATE, Checksums.seal(new ByteWriter().blob(state.toByteArray()), 0).toBytes());
  }

  private static StoredImage readState(Disk disk) {
    ByteReader stored = Checksums.open(disk.readAll(STATE));
    try {
      return StoredImage.parseFrom(stored == null ? new byte[0] : stored.blob());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("an image's state: " + e.getMessage());
    }
  }

  private static String unstaged(String name) {
    return name.endsWith(STAGED) ? name.substring(0, name.length() - STAGED.length()) : name;
  }
}
