package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The machine's Chromium. Without one, the test is skipped. */
final class Chromium implements AutoCloseable {
  private static final int PATIENCE_MS = 60_000;
  private static final List<String> QUIET =
      List.of(
          "--disable-gpu",
          "--disable-quic",
          "--disable-background-networking",
          "--disable-component-update");

  private final Playwright playwright;
  private final Browser browser;
  private final List<String> scriptErrors = new ArrayList<>();

  Chromium() {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(dir -> Path.of(dir, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), "chromium is not on the PATH");
    PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MS);
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    browser =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(program.orElseThrow())
                    .setArgs(QUIET));
  }

  /** A page that shares nothing with the others. */
  Page newPage(int width, int height) {
    BrowserContext context =
        browser.newContext(
            new Browser.NewContextOptions()
                .setIgnoreHTTPSErrors(true)
                .setViewportSize(width, height));
    context.setDefaultTimeout(PATIENCE_MS);
    context.onWebError(error -> scriptErrors.add(error.error()));
    return context.newPage();
  }

  /** Fails if a script of any of them has thrown. */
  void closePages() {
    browser.contexts().forEach(BrowserContext::close);
    List<String> errors = List.copyOf(scriptErrors);
    scriptErrors.clear();
    assertThat(errors).isEmpty();
  }

  @Override
  public void close() {
    try (playwright) {
      closePages();
    }
  }
}
