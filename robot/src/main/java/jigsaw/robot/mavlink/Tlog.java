package jigsaw.robot.mavlink;

import io.dronefleet.mavlink.protocol.MavlinkPacket;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.core.log.Event;
import jigsaw.files.text.Compression;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.Signing;
import org.jspecify.annotations.Nullable;

/**
 * A ground station's log: MAVLink packets, each after its time in Unix microseconds. Damage costs
 * only the packets in it, which then count as lost.
 */
public final class Tlog implements AutoCloseable {
  private static final int HEAD_BYTES = Long.BYTES + Frame.PREFIX_BYTES;
  private static final int LONGEST_ENTRY_BYTES = 512;

  /** A station's threads may write their packets this far out of order. */
  private static final long DISORDER_MS = 500;

  /** After damage, a time that is further from the last one is part of the damage. */
  private static final long LONGEST_GAP_MS = 366 * 86_400_000L;

  private static final long NO_DAMAGE = -1;

  /** By then a station that is there has lifted a rebooted vehicle's timestamps with its own. */
  private static final long LONGEST_STALE_MS = 10_000;

  /** Where in the log a sender's signed timestamps have gone back. */
  private record Setback(long offset, long timeMs) {}

  /** A frame, and when the station received it. */
  public record Entry(long timeMs, Frame frame) {}

  private final String name;
  private final InputStream in;
  private final Signing signing;
  private final Consumer<FileProblem> notes;
  private final Map<Integer, Setback> setbacks = new HashMap<>();
  private long offset;
  private long latestMs;

  public Tlog(Path file, Signing signing, Consumer<FileProblem> notes) {
    this.name = file.toString();
    this.signing = signing;
    this.notes = notes;
    try {
      // A torn gzip costs all of the read that meets its end, so reads are short.
      in =
          new BufferedInputStream(
              Compression.unpacked(Files.newInputStream(file)), LONGEST_ENTRY_BYTES);
    } catch (IOException e) {
      throw InputException.of(name, e);
    }
  }

  public static boolean isNamedAsOne(Path file) {
    return Compression.unpackedName(file).toLowerCase(Locale.ROOT).endsWith(".tlog");
  }

  /**
   * The events of each vehicle in the file, named {@code mav-} and its system id. It is read twice,
   * since a camera that is first heard late was there from the start.
   */
  public static Map<String, List<Event>> tracks(
      Path file,
      String kind,
      Set<Camera> named,
      Signing signing,
      Consumer<FileProblem> notes,
      LongConsumer progress)
      throws IOException {
    Map<Integer, LoggedVehicle.Survey> surveys = new TreeMap<>();
    try (Tlog log = new Tlog(file, signing, notes)) {
      for (Entry entry = log.next(); entry != null; entry = log.next()) {
        surveys
            .computeIfAbsent(entry.frame().system(), _ -> new LoggedVehicle.Survey(named))
            .hear(entry.frame());
      }
    }
    Map<Integer, LoggedVehicle> vehicles = new TreeMap<>();
    try (Tlog log = new Tlog(file, signing.afresh(), _ -> {})) {
      for (Entry entry = log.next(); entry != null; entry = log.next()) {
        long timeMs = entry.timeMs();
        progress.accept(timeMs);
        LoggedVehicle.Survey survey = surveys.get(entry.frame().system());
        if (survey != null && survey.isVehicle()) {
          vehicles
              .computeIfAbsent(entry.frame().system(), _ -> new LoggedVehicle(kind, survey, timeMs))
              .hear(entry.frame(), timeMs);
        }
      }
    }
    Map<String, List<Event>> tracks = new TreeMap<>();
    vehicles.forEach(
        (system, vehicle) -> {
          tracks.put("mav-" + system, vehicle.track());
          for (String note : vehicle.notes()) {
            notes.accept(new FileProblem(file.toString(), 0, "mav-" + system + ": " + note));
          }
        });
    return tracks;
  }

  /**
   * The next entry, or null at the end.
   *
   * @throws InputException if it is no log, or if the station's clock or a sender's signed
   *     timestamps go back
   */
  public @Nullable Entry next() throws IOException {
    long damagedAt = NO_DAMAGE;
    boolean aligned = true;
    while (true) {
      in.mark(LONGEST_ENTRY_BYTES);
      byte[] head = read(HEAD_BYTES);
      if (head.length < HEAD_BYTES) {
        if (damagedAt != NO_DAMAGE || head.length > 0) {
          note("its end, from byte " + (damagedAt == NO_DAMAGE ? offset : damagedAt) + ", is");
        }
        return null;
      }
      long timeMs = ByteBuffer.wrap(head).getLong() / 1000;
      boolean timely = aligned || Math.abs(timeMs - latestMs) <= LONGEST_GAP_MS;
      byte[] packet = timely && timeMs >= 0 && timeMs <= Event.MAX_TIME_MS ? packet(head) : null;
      if (packet == null && offset == 0) {
        throw new InputException(
            name, 0, "it does not begin with a time and a MAVLink packet, so it is not a .tlog");
      }
      Optional<Frame> frame =
          packet == null
              ? Optional.empty()
              : Frame.decode(packet, aligned, whole -> accepts(whole, timeMs));
      if (packet == null || (frame.isEmpty() && !aligned)) {
        damagedAt = damagedAt == NO_DAMAGE ? offset : damagedAt;
        aligned = false;
        in.reset();
        in.skipNBytes(1);
        offset++;
      } else if (frame.isEmpty()) {
        // One that is only not signed has a note of its own.
        if (damagedAt == NO_DAMAGE && Frame.decode(packet, true, _ -> true).isEmpty()) {
          damagedAt = offset;
        }
        offset += Long.BYTES + packet.length;
      } else {
        if (damagedAt != NO_DAMAGE) {
          note("bytes " + damagedAt + " to " + offset + " are");
        }
        requireOrder(timeMs);
        offset += Long.BYTES + packet.length;
        return new Entry(timeMs, frame.get());
      }
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  /** The packet that begins in that head, if it is whole. */
  private byte @Nullable [] packet(byte[] head) throws IOException {
    int length = Frame.packetBytes(head, Long.BYTES);
    byte[] rest = read(Math.max(0, length - Frame.PREFIX_BYTES));
    if (rest.length != length - Frame.PREFIX_BYTES) {
      return null;
    }
    byte[] packet = Arrays.copyOfRange(head, Long.BYTES, Long.BYTES + length);
    System.arraycopy(rest, 0, packet, Frame.PREFIX_BYTES, rest.length);
    return packet;
  }

  /** A gzipped file that is cut short ends with an exception, here taken for one torn byte. */
  private byte[] read(int count) throws IOException {
    try {
      return in.readNBytes(count);
    } catch (EOFException _) {
      return new byte[1];
    }
  }

  /** Nothing in the log tells a second flight after a reboot from a replay of an older one. */
  private boolean accepts(MavlinkPacket packet, long timeMs) {
    Signing.Finding finding = signing.judge(packet);
    int sender = (packet.getSystemId() << 8) | packet.getComponentId();
    if (finding == Signing.Finding.NEW) {
      setbacks.remove(sender);
    } else if (finding == Signing.Finding.STALE) {
      Setback since = setbacks.computeIfAbsent(sender, _ -> new Setback(offset, timeMs));
      if (timeMs - since.timeMs > LONGEST_STALE_MS) {
        throw new InputException(
            name,
            0,
            "the signed timestamps of MAVLink system %s go back at %s, as after a reboot of PX4 or in a replay. %s"
                .formatted(packet.getSystemId(), Times.format(since.timeMs), cutAt(since.offset)));
      }
    }
    return finding == Signing.Finding.NEW;
  }

  private static String cutAt(long offset) {
    return "Import the first %s bytes (head -c) and the rest (tail -c +%s) apart"
        .formatted(offset, offset + 1);
  }

  /** Nothing in the log says on which side of the step the clock was right. */
  private void requireOrder(long timeMs) {
    if (timeMs < latestMs - DISORDER_MS) {
      throw new InputException(
          name,
          0,
          "the station's clock goes back by %s after %s, so the times on one side are wrong. %s"
              .formatted(
                  Durations.format(latestMs - timeMs), Times.format(latestMs), cutAt(offset)));
    }
    latestMs = Math.max(latestMs, timeMs);
  }

  private void note(String what) {
    notes.accept(new FileProblem(name, 0, what + " damaged or cut short, and left out"));
  }
}
