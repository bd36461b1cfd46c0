package jigsaw.wire.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.ReportedActions;
import jigsaw.core.report.PlaceNews;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.keys.SigningKey;
import jigsaw.wire.keys.VerifyingKey;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the examples of the two pages about the agent protocol to the code. */
class ProtocolExamplesTest {
  private static final long T = 1_799_128_800_000L;
  private static final long WINDOW = T / 10_000;
  private static final SigningKey KEY = new SigningKey(filled(1));
  private static final VerifyingKey PUBLIC = VerifyingKey.fromBase64(KEY.publicBase64());
  private static final byte[] BINDING = filled(2);
  private static final List<Event> EVENTS =
      List.of(
          Event.position(0, 539_921_000, -15_418_000).stamped(1, T + 50),
          Event.collect(0, 539_921_000, -15_418_000, "imagery", "site-412").stamped(2, T + 100),
          Event.emit(0, 539_921_000, -15_417_000, 12).stamped(3, T + 150));
  private static final ReportedActions REPORTED =
      ReportedActions.NONE
          .changedTo(Set.of("collect", "emit"), 0, 0)
          .changedTo(Set.of("collect"), T + 5000, T + 5000);
  private static final Marker MARKER =
      KEY.sign(
          "harrowgate", "d-17", new Marker(0, WINDOW, 3, digest(), true, REPORTED, new byte[0]));
  private static final FromAgent.Hello HELLO = KEY.hello("harrowgate", "d-17", T, BINDING);
  private static final Credit CREDIT = new Credit(65_536, 131_072);

  private static final FromAgent.Ask ASK = new FromAgent.Ask(0, 2048);

  private static final Map<String, FromAgent> FROM_AGENT =
      Map.of(
          "hello",
          HELLO,
          "ask",
          ASK,
          "inquiry",
          new FromAgent.Inquiry(),
          "polling",
          new FromAgent.Polling(true),
          "follow",
          new FromAgent.Follow(1, 0, 0, 300, 1500, true),
          "ping",
          new FromAgent.Ping(T),
          "events",
          new FromAgent.Events(Lane.LIVE, true, new EventBatch(0, EVENTS)),
          "markers",
          new FromAgent.Markers(Lane.REPLAY, List.of(MARKER)));
  private static final Map<String, ToAgent> TO_AGENT =
      Map.ofEntries(
          Map.entry("welcome", new ToAgent.Welcome(7, T, CREDIT)),
          Map.entry("upgrade", new ToAgent.Upgrade(7)),
          Map.entry("refused", new ToAgent.Refused(ToAgent.Refused.Cause.BUSY, "starting")),
          Map.entry("ack", new ToAgent.Ack(RangeSet.of(1, 3), RangeSet.of(WINDOW, WINDOW), CREDIT)),
          Map.entry(
              "reject",
              new ToAgent.Reject(
                  ToAgent.Reject.Cause.CONFLICT, RangeSet.of(2, 2), new RangeSet(), T)),
          Map.entry("hint", new ToAgent.Hint(0b100)),
          Map.entry("demanding hint", new ToAgent.Hint(0, Map.of(1, 3L))),
          Map.entry("ease", new ToAgent.Ease(0b111)),
          Map.entry("spread", new ToAgent.Spread(1000)),
          Map.entry("sighted", new ToAgent.Sighted(0, 0, "site-412", 1, T)),
          Map.entry(
              "moved",
              new ToAgent.Moved(
                  2,
                  List.of(
                      new ToAgent.Address(3, "n4", "d", 7400),
                      new ToAgent.Address(1, "n2", "b", 7400),
                      new ToAgent.Address(2, "n3", "c", 7400)))),
          Map.entry(
              "nodes", new ToAgent.Nodes(2, List.of(new ToAgent.Address(3, "n4", "d", 7400)))),
          Map.entry("page", new ToAgent.Page(2, ASK, 1, true, new byte[3])),
          Map.entry("holdings", new ToAgent.Holdings(RangeSet.of(1, 3), RangeSet.of(0, WINDOW))),
          Map.entry("expired", new ToAgent.Expired(RangeSet.of(1, 3), new RangeSet(), WINDOW)),
          Map.entry("stamp", new ToAgent.Stamp(new HistoryStamp(0, 7, 0, 0))),
          Map.entry("news", new ToAgent.News(0, 0, "site-412", 0, new PlaceNews().raise(1, T))),
          Map.entry("pace", new ToAgent.Pace(250, false)),
          Map.entry("nudge", new ToAgent.Nudge(2)),
          Map.entry("pong", new ToAgent.Pong(T)));

  @Test
  void framesAreAsDocumented() throws IOException {
    Map<String, byte[]> examples = examples();
    FROM_AGENT.forEach(
        (name, message) -> {
          byte[] frame = message.encode();
          assertThat(frame).as(name).isEqualTo(examples.get(name));
          assertThat(FromAgent.decode(0, frame)).usingRecursiveComparison().isEqualTo(message);
        });
    TO_AGENT.forEach(
        (name, message) -> {
          assertThat(message.encode()).as(name).isEqualTo(examples.get(name));
          assertThat(ToAgent.decode(message.encode()))
              .usingRecursiveComparison()
              .isEqualTo(message);
        });
  }

  @Test
  void theDocumentedInputsGiveTheDigestAndSignaturesInAnotherImplementation()
      throws IOException, GeneralSecurityException {
    Map<String, byte[]> examples = examples();
    assertThat(MessageDigest.getInstance("SHA-256").digest(examples.get("digest input")))
        .isEqualTo(MARKER.digest());
    assertThat(jdkVerifies(examples.get("hello statement"), HELLO.signature())).isTrue();
    assertThat(jdkVerifies(examples.get("marker statement"), MARKER.signature())).isTrue();
  }

  @Test
  void aSignatureHoldsForOneMissionAgentLinkAndAccount() {
    assertThat(PUBLIC.signed(HELLO, BINDING)).isTrue();
    assertThat(PUBLIC.signed(HELLO, filled(3))).isFalse();
    assertThat(
            PUBLIC.signed(
                new FromAgent.Hello(2, "harrowgate", "d-18", T, HELLO.signature()), BINDING))
        .isFalse();
    assertThat(PUBLIC.signed("harrowgate", "d-17", MARKER)).isTrue();
    assertThat(PUBLIC.signed("other", "d-17", MARKER)).isFalse();
    assertThat(PUBLIC.signed("harrowgated", "-17", MARKER)).isFalse();
    Marker shortened = new Marker(0, WINDOW, 2, digest(), true, REPORTED, MARKER.signature());
    assertThat(PUBLIC.signed("harrowgate", "d-17", shortened)).isFalse();
    Marker unlisted = new Marker(0, WINDOW, 3, digest(), true, MARKER.signature());
    assertThat(PUBLIC.signed("harrowgate", "d-17", unlisted)).isFalse();
    assertThatThrownBy(() -> VerifyingKey.fromBase64("AAAA")).hasMessageContaining("3 bytes");
  }

  @Test
  void aFrameThatIsCutShortOrTooLongIsMalformed() {
    FROM_AGENT.values().forEach(m -> refusesOtherLengths(m.encode(), f -> FromAgent.decode(0, f)));
    TO_AGENT.values().forEach(m -> refusesOtherLengths(m.encode(), ToAgent::decode));
  }

  private static void refusesOtherLengths(byte[] frame, Consumer<byte[]> decode) {
    IntStream.rangeClosed(0, frame.length + 1)
        .filter(length -> length != frame.length)
        .forEach(
            length ->
                assertThatThrownBy(() -> decode.accept(Arrays.copyOf(frame, length)))
                    .isInstanceOf(MalformedException.class));
  }

  private static boolean jdkVerifies(byte @Nullable [] statement, byte[] signature)
      throws GeneralSecurityException {
    byte[] encoded =
        new ByteWriter()
            .raw(HexFormat.of().parseHex("302a300506032b6570032100"))
            .raw(Base64.getDecoder().decode(KEY.publicBase64()))
            .toBytes();
    Signature verifier = Signature.getInstance("Ed25519");
    verifier.initVerify(
        KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
    verifier.update(statement);
    return verifier.verify(signature);
  }

  /** Each block that opens with {@code ```hex NAME}, without its comments. */
  private static Map<String, byte[]> examples() throws IOException {
    Matcher blocks =
        Pattern.compile("```hex ([a-z ]+)\n(.*?)```", Pattern.DOTALL)
            .matcher(
                Files.readString(Path.of("../../docs/robot/wire-protocol.md"))
                    + Files.readString(Path.of("../../docs/internals/optional-frames.md")));
    Map<String, byte[]> examples = new HashMap<>();
    while (blocks.find()) {
      examples.put(
          blocks.group(1), HexFormat.of().parseHex(blocks.group(2).replaceAll("#.*|\\s", "")));
    }
    return examples;
  }

  private static byte[] digest() {
    DigestChain chain = new DigestChain(10_000);
    EVENTS.forEach(chain::add);
    return chain.close();
  }

  private static byte[] filled(int value) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
