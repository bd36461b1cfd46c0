package jigsaw.api.configuration;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jigsaw.core.change.MissionEdit;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.PlannedEdit;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.schema.configuration.StoredPlan;

/**
 * A change of the mission whose time has not come.
 *
 * @param id the revision of the order that made it
 * @param fromMs a window's edge
 * @param joining the logs that were enrolled for it, and serve from then
 * @param base the edit's items as its author found them; empty if it was made in a format that has
 *     no room for that
 * @param keptPermits those that it takes from this region's last place, but which another region
 *     still has then. They stay in later plans
 */
public record Plan(
    long id,
    long fromMs,
    MissionEdit edit,
    List<Integer> joining,
    Optional<Mission> base,
    Set<String> keptPermits) {
  /** That mission as files would state it after this. */
  public Mission statedAfter(Mission current) {
    return base.map(found -> PlannedEdit.on(current, edit, found, fromMs))
        .orElse(edit)
        .statedAfter(current);
  }

  public Plan withEdit(MissionEdit other) {
    return new Plan(id, fromMs, other, joining, base, keptPermits);
  }

  /** Tells it from other plans for its time, also once a restore has given it another number. */
  public String digest(Mission current) {
    MissionItems values = MissionItems.of(edit.values());
    Stream<String> items = edit.items().stream().map(item -> item + " " + values.digest(item));
    Stream<String> agents = joining.stream().map(log -> current.agents().get(log).name());
    CRC32C sum = new CRC32C();
    sum.update(
        Stream.concat(items, agents).sorted().toList().toString().getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(sum.getValue());
  }

  StoredPlan toStored() {
    return StoredPlan.newBuilder()
        .setId(id)
        .setFromMs(fromMs)
        .addAllItems(StoredItems.write(edit.items()))
        .setValues(ByteString.copyFrom(MissionCodec.encode(edit.values())))
        .addAllJoining(joining)
        .setBase(base.map(MissionCodec::encode).map(ByteString::copyFrom).orElse(ByteString.EMPTY))
        .addAllKeptPermits(new TreeSet<>(keptPermits))
        .build();
  }

  static Plan of(StoredPlan stored) {
    return new Plan(
        stored.getId(),
        stored.getFromMs(),
        new MissionEdit(
            StoredItems.read(stored.getItemsList()),
            MissionCodec.decode(stored.getValues().toByteArray())),
        List.copyOf(stored.getJoiningList()),
        Optional.of(stored.getBase().toByteArray())
            .filter(bytes -> bytes.length > 0)
            .map(MissionCodec::decode),
        Set.copyOf(stored.getKeptPermitsList()));
  }
}
