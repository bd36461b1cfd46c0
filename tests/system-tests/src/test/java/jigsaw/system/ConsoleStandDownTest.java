package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A squad is stood down, and one of its agents resumed, from the console of a running cluster. */
@Tag("slow")
class ConsoleStandDownTest {
  @TempDir private Path temp;

  @Test
  void aSquadWithAnUnheardAgentIsStoodDownOnlyOnTheOperatorsWord() throws Exception {
    try (Chromium chromium = new Chromium();
        Shift shift = new Shift(temp)) {
      shift.start();
      shift.agents().stream().filter(one -> !one.name.equals("c3")).forEach(shift::seal);
      Page page = chromium.newPage(1280, 1400);
      page.navigate(shift.console(0) + "#token=" + shift.folder().adminToken() + "&squad=squad-0");
      Locator form = page.locator("#stints");

      form.getByLabel("Why").fill("End of shift");
      form.getByLabel("Your name").fill("night shift");
      form.getByText("Stand down").click();
      assertThat(form)
          .containsText(Pattern.compile("Nothing has changed: a marker is overdue from.*c3"));
      form.getByLabel("Even if unheard").check();
      form.getByText("Stand down").click();
      assertThat(form).containsText(Pattern.compile("a0: stood down from .*, and 9 others"));

      page.navigate(shift.console(0) + "#agent=c3");
      assertThat(page.locator("#detail")).containsText("Stood down");
      form.getByLabel("Why").fill("Moved by van");
      form.getByLabel("New base").fill("north");
      form.getByText("Resume").click();
      assertThat(form).containsText("give the base as");
      form.getByLabel("New base").fill("40.1, 1.0");
      form.getByText("Resume").click();
      assertThat(form).containsText("within 500 m of 40.1, 1.0");

      assertThat(Jigsaw.succeed("audit", "--cluster", shift.folder().path()))
          .contains("agent-stand-down by night shift: End of shift", "agent c3: resumed from");
    }
  }
}
