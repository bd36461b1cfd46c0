package jigsaw.wire.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Deltas;
import jigsaw.core.spec.Mission;

/**
 * The binary form of a key ring, for a reader that has an earlier one and the mission. A rotation
 * costs the new key and the old one's limits, however many keys the agent has had.
 */
public final class KeyRingDelta {
  private KeyRingDelta() {}

  public static void write(KeyRing before, KeyRing after, Mission mission, ByteWriter out) {
    Deltas.writeMap(
        before.changed(),
        after.changed(),
        out,
        (agent, to) -> to.varint(agent),
        (entry, to) ->
            writeKeys(
                before.of(mission, entry.getKey()).reversed(), entry.getValue().reversed(), to));
  }

  public static KeyRing read(KeyRing before, Mission mission, ByteReader in) {
    return new KeyRing(
        Deltas.readMap(
            before.changed(),
            in,
            from -> from.index(mission.agents().size()),
            agent -> List.copyOf(readKeys(before.of(mission, agent).reversed(), in).reversed())));
  }

  /** Both lists are oldest first. An empty text stands for the key that was in that position. */
  private static void writeKeys(List<KeyRing.Key> before, List<KeyRing.Key> after, ByteWriter out) {
    int kept = 0;
    while (kept < Math.min(before.size(), after.size())
        && before.get(kept).equals(after.get(kept))) {
      kept++;
    }
    out.varint(kept)
        .list(
            IntStream.range(kept, after.size()).boxed().toList(),
            (index, to) -> {
              KeyRing.Key key = after.get(index);
              boolean known =
                  index < before.size() && before.get(index).base64().equals(key.base64());
              to.text(known ? "" : key.base64());
              boolean limited = !key.equals(KeyRing.Key.unlimited(key.base64()));
              to.bool(limited);
              if (limited) {
                to.varint(key.linksUntilMs()).varint(key.markersUntilMs());
              }
            });
  }

  private static List<KeyRing.Key> readKeys(List<KeyRing.Key> before, ByteReader in) {
    List<KeyRing.Key> after = new ArrayList<>(before.subList(0, in.index(before.size() + 1)));
    for (int left = in.count(); left > 0; left--) {
      String text = in.text();
      String base64 =
          text.isEmpty() && after.size() < before.size() ? before.get(after.size()).base64() : text;
      after.add(
          in.bool()
              ? new KeyRing.Key(base64, in.varint(), in.varint())
              : KeyRing.Key.unlimited(base64));
    }
    return after;
  }
}
