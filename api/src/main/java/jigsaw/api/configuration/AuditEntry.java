package jigsaw.api.configuration;

import java.util.List;
import jigsaw.schema.configuration.StoredAuditEntry;

/**
 * One committed change.
 *
 * @param revision the configuration that it made
 * @param changes what it did, for a person
 */
public record AuditEntry(long revision, long atMs, Order order, List<String> changes) {
  StoredAuditEntry toStored() {
    return StoredAuditEntry.newBuilder()
        .setRevision(revision)
        .setAtMs(atMs)
        .setId(order.id())
        .setWho(order.who())
        .setAction(order.action())
        .setReason(order.reason())
        .setTerms(order.terms())
        .setAccount(order.account())
        .addAllChanges(changes)
        .addAllParties(order.parties())
        .build();
  }

  static AuditEntry of(StoredAuditEntry stored) {
    Order order =
        new Order(
            stored.getId(),
            stored.getWho(),
            stored.getAction(),
            stored.getReason(),
            stored.getTerms(),
            stored.getAccount(),
            List.copyOf(stored.getPartiesList()));
    return new AuditEntry(
        stored.getRevision(), stored.getAtMs(), order, List.copyOf(stored.getChangesList()));
  }
}
