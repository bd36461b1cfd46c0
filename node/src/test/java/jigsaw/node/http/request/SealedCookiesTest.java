package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.JWTClaimsSet;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealedCookiesTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_700_000_000);

  /** A stand-in's name has an at sign, which the web server refuses in a cookie's name. */
  @ParameterizedTest
  @ValueSource(strings = {"n1", "n1@n4"})
  void aNodeReadsBackTheCookieThatItHasSet(String node) throws Exception {
    Javalin server = serving(new SealedCookies(node, "secret")).start("127.0.0.1", 0);
    try (HttpClient browser = HttpClient.newHttpClient()) {
      HttpResponse<String> signedIn = get(browser, server, "/put", "other=1");
      assertThat(signedIn.statusCode()).isEqualTo(200);
      String cookie = signedIn.headers().firstValue("Set-Cookie").orElseThrow().split(";", 2)[0];

      assertThat(get(browser, server, "/get", cookie).body()).isEqualTo("ada");
    } finally {
      server.stop();
    }
  }

  private static Javalin serving(SealedCookies cookies) {
    JWTClaimsSet.Builder ada = new JWTClaimsSet.Builder().subject("ada");
    return Javalin.create(
        config -> {
          config.routes.get(
              "/put", request -> cookies.put(request, "session", ada, NOW.plusSeconds(60)));
          config.routes.get(
              "/get",
              request ->
                  request.result(cookies.get(request, "session", NOW).orElseThrow().getSubject()));
        });
  }

  private static HttpResponse<String> get(
      HttpClient browser, Javalin server, String path, String cookie)
      throws IOException, InterruptedException {
    URI address = URI.create("http://127.0.0.1:" + server.port() + path);
    return browser.send(
        HttpRequest.newBuilder(address).header("Cookie", cookie).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
