package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.function.BooleanSupplier;
import jigsaw.client.admin.PersonalFolder;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.local.Layout;
import jigsaw.local.NewFolders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialTest {
  @TempDir private Path temp;

  @Test
  void aPersonsTokenIsSentAndNeverTakenForTheClusters() {
    Mission mission = Borderland.mission();
    ClusterFolder cluster =
        NewFolders.ofCluster(
            temp.resolve("c"),
            mission,
            Layout.of(
                mission,
                Collections.nCopies(3, new Layout.Machine("127.0.0.1", "local")),
                7400,
                1));
    ClusterFolder asAda = cluster.withToken(Credential.of("ada"));
    assertThat(asAda.forOrders().is("ada") && asAda.forReading().is("ada")).isTrue();
    assertThat(asAda.adminToken()).isEqualTo(cluster.adminToken());
    assertThat(asAda.readToken()).isEqualTo(cluster.readToken());

    PersonalFolder.write(cluster, temp.resolve("ada"), "ada");
    assertThatThrownBy(
            () ->
                ClusterFolder.open(temp.resolve("ada"))
                    .replaceTokens("a", "b", Json.MAPPER::createObjectNode))
        .hasMessageContaining("one person's folder");
  }

  @Test
  void aFileIsReadWholeAndFollowed() throws IOException {
    Path file = Files.writeString(temp.resolve("token"), "x".repeat(9000) + "\n");
    Credential credential = Credential.inFile(file);
    BooleanSupplier isRenewed = credential.watchForRenewal();
    assertThat(credential.is("x".repeat(9000))).isTrue();
    Files.writeString(file, "");
    assertThat(isRenewed.getAsBoolean()).isFalse();
    Files.writeString(file, "fresh");
    assertThat(isRenewed.getAsBoolean()).isTrue();
  }
}
