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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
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
  private final boolean trustsAll;
  private final List<String> scriptErrors = new ArrayList<>();

  /** It accepts any certificate. */
  Chromium() {
    this(System.getenv(), true);
  }

  /** It has a home folder of its own, with that authority imported, and checks certificates. */
  static Chromium trusting(Path authority, Path home) throws IOException, InterruptedException {
    String certutil = onPath("certutil").toString();
    String store = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
    for (List<String> command :
        List.of(
            List.of(certutil, "-d", store, "-N", "--empty-password"),
            List.of(
                certutil, "-d", store, "-A", "-n", "c", "-t", "C,,", "-i", authority.toString()))) {
      assertThat(new ProcessBuilder(command).start().waitFor()).as("%s", command).isZero();
    }
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("HOME", home.toString());
    return new Chromium(environment, false);
  }

  private static Path onPath(String name) {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(dir -> Path.of(dir, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on the PATH");
    return program.orElseThrow();
  }

  private Chromium(Map<String, String> environment, boolean trustsAll) {
    this.trustsAll = trustsAll;
    Path program = onPath("chromium");
    PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MS);
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    browser =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(program)
                    .setEnv(environment)
                    .setArgs(QUIET));
  }

  /** A page that shares nothing with the others. */
  Page newPage(int width, int height) {
    BrowserContext context =
        browser.newContext(
            new Browser.NewContextOptions()
                .setIgnoreHTTPSErrors(trustsAll)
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
