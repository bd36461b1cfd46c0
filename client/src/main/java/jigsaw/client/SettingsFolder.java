package jigsaw.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FirstPlacement;
import jigsaw.api.region.RegionMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.text.InputException;
import jigsaw.host.Disk;
import jigsaw.net.ClusterTrust;
import jigsaw.net.FileDisk;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.RevokedKeys;
import org.jspecify.annotations.Nullable;

/** What a cluster's folder and a node's folder both hold. Errors name the file. */
public abstract sealed class SettingsFolder permits ClusterFolder, NodeFolder {
  static final String MISSION = "mission.bin";
  static final String PLACEMENT = "placement.bin";
  static final String LATEST_PLACEMENT = "latest-placement.bin";
  public static final String REGION_MAP = "atlas.bin";
  static final String LATEST_REGION_MAP = "latest-atlas.bin";
  static final String REVOKED_KEYS = "revoked-keys.bin";
  private static final String COPY = ".copy";
  private static final String LOCK = "latest-placement.lock";
  public static final String AUTHORITY = "ca.pem";
  static final String ADMIN_TOKEN = "secrets/admin.token";
  public static final String ADMIN_DIGEST = "secrets/admin.sha256";
  public static final String READ_TOKEN = "secrets/read.token";

  private final Path path;

  // Read within a turn, which must take no other lock. Two threads may both fill one.
  private volatile @Nullable Mission mission;
  private volatile @Nullable Placement placement;

  SettingsFolder(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  public Path path() {
    return path;
  }

  /** The mission that the cluster was made with, with every agent's public key. */
  public Mission mission() {
    Mission known = mission;
    if (known == null) {
      known = read(MISSION, MissionCodec::decode);
      mission = known;
    }
    return known;
  }

  /** The placement that the cluster was made with. */
  public Placement placement() {
    Placement known = placement;
    if (known == null) {
      known = read(PLACEMENT, bytes -> Placement.read(new ByteReader(bytes)));
      placement = known;
    }
    return known;
  }

  /** The regions that the cluster was made with. */
  public RegionMap regionMap() {
    return has(REGION_MAP) ? read(REGION_MAP, RegionMap::decode) : RegionMap.NONE;
  }

  /** The same, with the latest nodes and epochs that this folder has heard of. */
  public RegionMap latestRegionMap() {
    return has(LATEST_REGION_MAP) ? read(LATEST_REGION_MAP, RegionMap::decode) : regionMap();
  }

  /** The configuration that the cluster, or this region of it, was made with. */
  public Configuration firstConfiguration() {
    return read(PLACEMENT, FirstPlacement::decode)
        .configuration(mission())
        .withRegionMap(regionMap());
  }

  /** The last placement that was written here: where to find the nodes. */
  public Placement latestPlacement() {
    return has(LATEST_PLACEMENT)
        ? read(LATEST_PLACEMENT, bytes -> Placement.read(new ByteReader(bytes)))
        : placement();
  }

  /** Keeps a placement, if it is later than the one here. No node or revocation is forgotten. */
  public void remember(Placement later) {
    if (later.version() > latestPlacement().version()) {
      inTurn(
          () -> {
            Placement held = latestPlacement();
            if (later.version() > held.version()) {
              keep(later.knowing(held.nodes()));
            }
          });
    }
  }

  /** The placement comes last, because it marks the folder as complete. */
  public final void writeFirst(Configuration first) {
    if (first.regionMap().isRegional()) {
      write(REGION_MAP, first.regionMap().encode());
    }
    write(MISSION, MissionCodec.encode(first.mission()));
    write(PLACEMENT, FirstPlacement.of(first).encode());
  }

  void keep(Placement latest) {
    ByteWriter out = new ByteWriter();
    latest.write(out);
    write(LATEST_PLACEMENT, out.toBytes());
  }

  /** All that this folder has ever heard of. */
  public RevokedKeys revokedKeys() {
    return has(REVOKED_KEYS) ? read(REVOKED_KEYS, RevokedKeys::decode) : RevokedKeys.NONE;
  }

  public void remember(RegionMap told) {
    if (!latestRegionMap().knowing(told).equals(latestRegionMap())) {
      inTurn(() -> write(LATEST_REGION_MAP, latestRegionMap().knowing(told).encode()));
    }
  }

  public void remember(RevokedKeys revoked) {
    if (!revokedKeys().and(revoked).equals(revokedKeys())) {
      inTurn(() -> write(REVOKED_KEYS, revokedKeys().and(revoked).encode()));
    }
  }

  /** Processes and threads that write this folder take turns. A turn may not begin another. */
  final void inTurn(Runnable writing) {
    // A process may hold a file's lock only once.
    synchronized (SettingsFolder.class) {
      try (FileChannel file =
              FileChannel.open(
                  path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = file.lock()) {
        writing.run();
      } catch (IOException e) {
        throw InputException.of(path.toString(), e);
      }
    }
  }

  public ClusterTrust trust() {
    return readText(AUTHORITY, ClusterTrust::fromPem);
  }

  public String readToken() {
    return readText(READ_TOKEN, String::strip);
  }

  public Path fileOf(String name) {
    return path.resolve(name);
  }

  public final boolean has(String name) {
    return Files.exists(fileOf(name));
  }

  public final <T> T readText(String name, Function<String, T> parse) {
    return read(name, bytes -> parse.apply(new String(bytes, StandardCharsets.UTF_8)));
  }

  public final <T> T read(String name, Function<byte[], T> parse) {
    Path file = fileOf(name);
    try {
      return parse.apply(contentOf(name));
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    } catch (MalformedException e) {
      throw new InputException(file.toString(), 0, e.getMessage() + "; is the file damaged?");
    }
  }

  private byte[] contentOf(String name) throws IOException {
    byte[] held = Files.readAllBytes(fileOf(name));
    FileSeal seal = FileSeal.of(name).orElse(null);
    Optional<byte[]> content = seal == null ? Optional.of(held) : seal.open(held);
    if (seal == null || content.isPresent()) {
      return content.orElseThrow();
    }
    byte[] copy =
        keepsCopies() && has(name + COPY) ? Files.readAllBytes(fileOf(name + COPY)) : new byte[0];
    if (!seal.isOn(name, held) && !isRemnantOf(copy, held)) {
      return held;
    }
    return seal.open(copy)
        .orElseThrow(
            () ->
                new InputException(
                    fileOf(name).toString(),
                    0,
                    "the file is damaged; put in its place the one from another copy of this folder, or from another node of its region"));
  }

  /** Tells a file that has lost its seal from one that release 0.6.0 has written since. */
  private static boolean isRemnantOf(byte[] copy, byte[] held) {
    return copy.length > 0
        && (held.length == copy.length || Arrays.mismatch(held, copy) == held.length);
  }

  /**
   * Seals the files that an earlier release wrote, and mends those that have a whole copy. It
   * leaves a folder that is read-only as it is.
   *
   * @return the names of the files that it has written
   */
  public List<String> sealAndMend() {
    List<String> written = new ArrayList<>();
    if (Files.isWritable(path)) {
      inTurn(() -> sealedNames().filter(this::sealAndMend).forEach(written::add));
    }
    return written;
  }

  private boolean sealAndMend(String name) {
    try {
      byte[] content = contentOf(name);
      byte[] held = Files.readAllBytes(fileOf(name));
      boolean isWhole =
          FileSeal.of(name).flatMap(seal -> seal.open(held)).isPresent()
              && (!keepsCopies()
                  || (has(name + COPY) && Files.mismatch(fileOf(name), fileOf(name + COPY)) < 0));
      if (!isWhole) {
        write(name, content);
      }
      return !isWhole;
    } catch (IOException e) {
      throw InputException.of(fileOf(name).toString(), e);
    } catch (UncheckedIOException | MalformedException _) {
      // It cannot be written, or is no file of its kind. Whoever needs it will say so.
      return false;
    }
  }

  private Stream<String> sealedNames() {
    return Stream.concat(
            namesIn(Objects.requireNonNull(fileOf(PLACEMENT).getParent())),
            namesIn(path.resolve("secrets")).map(name -> "secrets/" + name))
        .filter(name -> FileSeal.of(name).isPresent() && has(name));
  }

  private static Stream<String> namesIn(Path folder) {
    return Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of).sorted();
  }

  /**
   * Whether each sealed file has a second copy beside it, since no person is at hand to bring one.
   */
  private boolean keepsCopies() {
    return this instanceof NodeFolder;
  }

  public final void write(String name, String text) {
    write(name, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Durable on return. What lies under {@code secrets/} is for the folder's owner alone. */
  public final void write(String name, byte[] content) {
    Optional<byte[]> sealed = FileSeal.of(name).map(seal -> seal.seal(name, content));
    if (sealed.isPresent() && keepsCopies()) {
      store(name + COPY, sealed.get());
    }
    store(name, sealed.orElse(content));
  }

  private void store(String name, byte[] content) {
    Path file = fileOf(name);
    Path parent = Objects.requireNonNull(file.getParent());
    Disk disk = new FileDisk(parent);
    boolean secret = name.startsWith("secrets/");
    try {
      if (secret) {
        Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));
      }
      disk.replace(file.getFileName().toString(), content);
      if (secret) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
