package jigsaw.robot.mavlink;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.core.log.Event;
import jigsaw.files.text.Compression;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import org.jspecify.annotations.Nullable;

/** A ground station's log: MAVLink packets, each after its time in Unix microseconds. */
public final class Tlog implements AutoCloseable {
  private static final int HEAD_BYTES = Long.BYTES + Frame.PREFIX_BYTES;

  /** A frame, and when the station received it. */
  public record Entry(long timeMs, Frame frame) {}

  private final String name;
  private final InputStream in;
  private final Consumer<FileProblem> notes;
  private long offset;

  public Tlog(Path file, Consumer<FileProblem> notes) {
    this.name = file.toString();
    this.notes = notes;
    try {
      in = new BufferedInputStream(Compression.unpacked(Files.newInputStream(file)));
    } catch (IOException e) {
      throw InputException.of(name, e);
    }
  }

  /** The events of each vehicle in the file, named {@code mav-} and its system id. */
  public static Map<String, List<Event>> tracks(
      Path file, String kind, Consumer<FileProblem> notes, LongConsumer progress)
      throws IOException {
    Map<String, List<Event>> tracks = new TreeMap<>();
    Map<Integer, LoggedVehicle> vehicles = new TreeMap<>();
    Set<Integer> seenAsVehicles = new HashSet<>();
    try (Tlog log = new Tlog(file, notes)) {
      for (Entry entry = log.next(); entry != null; entry = log.next()) {
        long timeMs = entry.timeMs();
        progress.accept(timeMs);
        if (entry.frame().isOfVehicle()) {
          seenAsVehicles.add(entry.frame().system());
        }
        vehicles
            .computeIfAbsent(entry.frame().system(), _ -> new LoggedVehicle(kind, timeMs))
            .hear(entry.frame(), timeMs);
      }
    }
    // A station also logs what it sends.
    vehicles.keySet().retainAll(seenAsVehicles);
    vehicles.forEach((system, vehicle) -> tracks.put("mav-" + system, vehicle.track()));
    return tracks;
  }

  /** The next entry, or null at the end. */
  public @Nullable Entry next() throws IOException {
    while (true) {
      byte[] head = in.readNBytes(HEAD_BYTES);
      if (head.length < HEAD_BYTES) {
        return head.length == 0 ? null : cutShort();
      }
      int length = Frame.packetBytes(head, Long.BYTES);
      long timeMs = ByteBuffer.wrap(head).getLong() / 1000;
      if (length == 0 || timeMs < 0 || timeMs > Event.MAX_TIME_MS) {
        throw new InputException(
            name,
            0,
            "byte "
                + offset
                + " is not a time and a MAVLink packet; the file is damaged, or not a .tlog");
      }
      byte[] packet = Arrays.copyOfRange(head, Long.BYTES, Long.BYTES + length);
      int rest = length - Frame.PREFIX_BYTES;
      if (in.readNBytes(packet, Frame.PREFIX_BYTES, rest) < rest) {
        return cutShort();
      }
      offset += Long.BYTES + length;
      Optional<Frame> frame = Frame.decode(packet, true);
      if (frame.isPresent()) {
        return new Entry(timeMs, frame.get());
      }
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private @Nullable Entry cutShort() {
    notes.accept(new FileProblem(name, 0, "its last packet, at byte " + offset + ", is cut short"));
    return null;
  }
}
