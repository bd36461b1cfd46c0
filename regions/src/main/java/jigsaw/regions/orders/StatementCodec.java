package jigsaw.regions.orders;

import com.google.protobuf.ByteString;
import jigsaw.core.region.HomeStatement;
import jigsaw.core.region.Intent;
import jigsaw.core.spec.MissionCodec;
import jigsaw.schema.orders.StoredIntent;
import jigsaw.schema.orders.StoredStatement;

/** The stored forms of intents and statements. */
final class StatementCodec {
  private StatementCodec() {}

  static StoredIntent write(Intent intent) {
    return StoredIntent.newBuilder()
        .setId(intent.id())
        .setFromMs(intent.fromMs())
        .setItems(ByteString.copyFrom(MissionCodec.encode(intent.items())))
        .build();
  }

  static StoredStatement.Builder write(HomeStatement statement) {
    return StoredStatement.newBuilder()
        .setRevision(statement.revision())
        .setInDoubt(statement.inDoubt())
        .addAllSites(statement.sites())
        .setSettled(ByteString.copyFrom(MissionCodec.encode(statement.settled())))
        .addAllIntents(statement.intents().stream().map(StatementCodec::write).toList());
  }

  static Intent read(StoredIntent stored) {
    return new Intent(
        stored.getId(), stored.getFromMs(), MissionCodec.decode(stored.getItems().toByteArray()));
  }

  static HomeStatement read(StoredStatement stored) {
    return new HomeStatement(
        stored.getRevision(),
        stored.getInDoubt(),
        MissionCodec.decode(stored.getSettled().toByteArray()),
        stored.getIntentsList().stream().map(StatementCodec::read).toList(),
        stored.getSitesList());
  }
}
