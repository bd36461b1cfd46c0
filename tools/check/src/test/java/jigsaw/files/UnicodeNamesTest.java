package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.Names;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnicodeNamesTest {
  private static final String SITE =
      """
      {"id":"%s","geometry":{"type":"Point","coordinates":[2,1]}}""";

  @ParameterizedTest
  @ValueSource(strings = {"vidéo", "영상", "ビデオ", "й"})
  void aNameIsOneInEitherFormInEveryFile(String composed, @TempDir Path folder) throws IOException {
    List<String> forms = List.of(composed, Normalizer.normalize(composed, Normalizer.Form.NFD));
    for (int choice = 0; choice < 8; choice++) {
      String inRule = forms.get(choice & 1);
      String inRoster = forms.get((choice >> 1) & 1);
      String inTrace = forms.get(choice >> 2);
      Mission mission =
          new Checked(folder)
              .mission(
                  "name: r, type: collection, within: 1h, kinds: [" + inRule + "]",
                  Checked.HEADER + "%1$s,s,r,1,2,10,%1$s,100\n".formatted(inRoster),
                  SITE.formatted(inRule),
                  _ -> {});
      String line =
          """
          {"agent":"%1$s","t":5000,"type":"collect","kind":"%1$s","site":"%1$s"}"""
              .formatted(inTrace);

      assertThat(Checked.broken(mission, line)).containsExactly("r");
      assertThat(new Names(mission).placeNamed(0, inTrace)).isZero();
      assertThat(mission.agents().getFirst().name()).as("kept as written").isEqualTo(inRoster);
    }
  }

  @Test
  void twoFormsAreOneSquadAndADuplicateAgent(@TempDir Path folder) throws IOException {
    assertThat(new Roster(mission(folder, "a,\u00e9,r,,,1,v,1\nb,e\u0301,r,,,1,v,1")).squadCount())
        .isOne();
    assertThatThrownBy(() -> mission(folder, "\u00e9,s,r,,,1,v,1\ne\u0301,s,r,,,1,v,1"))
        .hasMessageContaining("is already on line 2");
  }

  @Test
  void anAddedOrMovedAgentJoinsTheSquadAndRegionInTheirOtherForm(@TempDir Path folder)
      throws IOException {
    Mission current =
        mission(folder, "a,\u00e9,\u00fc,,,1,v,1\nb,s,r,,,1,v,1").endingAt(Mission.NO_END);
    Mission files =
        mission(
            folder,
            "a,e\u0301,u\u0308,,,1,v,1\nb,e\u0301,u\u0308,,,1,v,1\nc,e\u0301,u\u0308,,,1,v,1");
    Mission stated =
        files
            .withAgents(files.agents().stream().map(row -> row.withKey(row.name())).toList())
            .endingAt(Mission.NO_END);

    Mission changed = Amendment.apply(current, stated, 10_000).mission();

    assertThat(changed.agents()).hasSize(3).extracting(AgentSpec::region).containsOnly("\u00fc");
    assertThat(changed.agents()).extracting(AgentSpec::squad).containsOnly("\u00e9");
    assertThatThrownBy(() -> Amendment.apply(changed, stated, 20_000))
        .hasMessageContaining("already says all that");
  }

  private static Mission mission(Path folder, String rows) throws IOException {
    return new Checked(folder)
        .mission(
            "name: r, type: collection, within: 1h, kinds: [v]",
            Checked.HEADER + rows,
            SITE.formatted("p"),
            _ -> {});
  }
}
