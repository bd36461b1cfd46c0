package jigsaw.api.configuration;

import java.util.Collection;
import java.util.List;
import jigsaw.core.change.MissionItem;
import jigsaw.schema.configuration.StoredItem;

/** The stored form of the names of a mission's items. */
public final class StoredItems {
  private StoredItems() {}

  public static List<StoredItem> write(Collection<MissionItem> items) {
    return items.stream()
        .map(
            item ->
                StoredItem.newBuilder()
                    .setKind(StoredItem.Kind.valueOf(item.kind().name()))
                    .setRule(item.rule())
                    .setName(item.name())
                    .build())
        .toList();
  }

  public static List<MissionItem> read(List<StoredItem> stored) {
    return stored.stream()
        .map(
            item ->
                new MissionItem(
                    MissionItem.Kind.valueOf(item.getKind().name()),
                    item.getRule(),
                    item.getName()))
        .toList();
  }
}
