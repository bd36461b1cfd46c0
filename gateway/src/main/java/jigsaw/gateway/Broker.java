package jigsaw.gateway;

import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.lifecycle.MqttClientDisconnectedContext;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5DisconnectException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import com.hivemq.client.mqtt.mqtt5.lifecycle.Mqtt5ClientDisconnectedContext;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5Connect;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5ConnectBuilder;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import jigsaw.gateway.settings.BrokerAccess;
import jigsaw.gateway.settings.Subscription;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's session at its broker, in MQTT 5. The broker keeps the session, and each message of
 * QoS 1 or 2, until the gateway has acknowledged that message.
 */
final class Broker {
  private static final long SESSION_S = TimeUnit.DAYS.toSeconds(7);
  private static final int KEEP_ALIVE_S = 5;
  private static final long RETRY_MS = 500;

  /**
   * The most that MQTT allows. Mosquitto 2.0.11 sends more than a lower limit from a backlog, and
   * the client then hangs up, again and again. The {@link Inbox} keeps far below this by not
   * reading.
   */
  private static final int MOST_UNACKNOWLEDGED = 65_535;

  /**
   * The broker drops a longer message unseen. It is far above what is read, so that the gateway
   * still hears of a message that is too long, and can doubt it.
   */
  private static final int MAX_PACKET_BYTES = 64 << 20;

  /** Hears the session, on its own thread. */
  interface Listener {
    /** It may block. The message must be acknowledged. */
    void arrived(Mqtt5Publish message);

    /** The gateway's file is wrong, so trying again is of no use. */
    void refused(String cause);
  }

  private final BrokerAccess access;
  private final List<Subscription> subscriptions;
  private final Listener listener;
  private final Consumer<String> log;
  private final Mqtt5AsyncClient client;
  private final Mqtt5Connect connect;
  private volatile @Nullable String problem = "it has not connected yet";
  private volatile boolean everHeard;
  private volatile boolean closed;

  Broker(
      BrokerAccess access,
      String clientId,
      List<Subscription> subscriptions,
      Listener listener,
      Consumer<String> log) {
    this.access = access;
    this.subscriptions = subscriptions;
    this.listener = listener;
    this.log = log;
    Mqtt5ClientBuilder builder =
        MqttClient.builder()
            .useMqttVersion5()
            .identifier(clientId)
            .serverHost(access.address().getHost())
            .serverPort(access.port())
            .addConnectedListener(_ -> subscribe())
            .addDisconnectedListener(this::disconnected)
            .executorConfig()
            .nettyThreads(1)
            .applyExecutorConfig();
    client =
        (access.usesTls()
                ? builder.sslConfig().trustManagerFactory(access.trust()).applySslConfig()
                : builder)
            .buildAsync();
    connect = connectOf(access);
  }

  private static Mqtt5Connect connectOf(BrokerAccess access) {
    Mqtt5ConnectBuilder connect =
        Mqtt5Connect.builder()
            .cleanStart(false)
            .sessionExpiryInterval(SESSION_S)
            .keepAlive(KEEP_ALIVE_S)
            .restrictions()
            .receiveMaximum(MOST_UNACKNOWLEDGED)
            .maximumPacketSize(MAX_PACKET_BYTES)
            .applyRestrictions();
    String username = access.username();
    String password = access.password();
    if (username == null) {
      return connect.build();
    }
    var named = connect.simpleAuth().username(username);
    return (password == null ? named : named.password(password.getBytes(StandardCharsets.UTF_8)))
        .applySimpleAuth()
        .build();
  }

  /** Connects, and does so again whenever the connection ends. */
  void start() {
    // The session's messages follow the connection at once, before any subscription is answered.
    client.publishes(MqttGlobalPublishFilter.ALL, listener::arrived, Runnable::run, true);
    var _ = client.connect(connect);
  }

  /** Why the broker is not heard, or null if it is. */
  @Nullable String problem() {
    return problem;
  }

  /** The session stays at the broker. */
  void close() {
    closed = true;
    var _ =
        client
            .disconnect()
            .exceptionally(_ -> null)
            .completeOnTimeout(null, 2, TimeUnit.SECONDS)
            .join();
  }

  /** A broker that has restarted may have forgotten the session, and asking again does no harm. */
  private void subscribe() {
    var _ =
        CompletableFuture.allOf(
                subscriptions.stream().map(this::subscribeTo).toArray(CompletableFuture[]::new))
            .thenRun(
                () -> {
                  problem = null;
                  everHeard = true;
                  log.accept("Listening to " + access + ".");
                });
  }

  private CompletableFuture<?> subscribeTo(Subscription subscription) {
    return client
        .subscribeWith()
        .topicFilter(subscription.filter())
        .qos(MqttQos.AT_LEAST_ONCE)
        .retainHandling(Mqtt5RetainHandling.SEND_IF_SUBSCRIPTION_DOES_NOT_EXIST)
        .send()
        .whenComplete(
            (_, failure) -> {
              if (failure instanceof Mqtt5SubAckException refusal) {
                note(
                    "it refuses the topic %s: %s"
                        .formatted(
                            subscription.filter(), refusal.getMqttMessage().getReasonCodes()),
                    true);
              }
            });
  }

  private void disconnected(MqttClientDisconnectedContext context) {
    if (closed) {
      return;
    }
    Throwable cause = context.getCause();
    String refusal = refusalIn(cause);
    note(refusal != null ? refusal : describe(cause), refusal != null);
    ((Mqtt5ClientDisconnectedContext) context)
        .getReconnector()
        .reconnect(true)
        .connect(connect)
        .delay(RETRY_MS, TimeUnit.MILLISECONDS);
  }

  /** A broker that has once taken this file may take it again, so only a first refusal is final. */
  private void note(String cause, boolean isRefusal) {
    if (isRefusal && !everHeard) {
      listener.refused(cause);
    } else if (!cause.equals(problem)) {
      log.accept("Trying %s again: %s".formatted(access, cause));
    }
    problem = cause;
  }

  private static @Nullable String refusalIn(Throwable failure) {
    if (failure instanceof Mqtt5ConnAckException answer) {
      return switch (answer.getMqttMessage().getReasonCode()) {
        case BAD_USER_NAME_OR_PASSWORD, NOT_AUTHORIZED ->
            "it refuses the user name or the password; check 'username' and 'password_file'";
        case UNSUPPORTED_PROTOCOL_VERSION -> "it does not speak MQTT 5";
        default -> null;
      };
    }
    return causes(failure)
        .filter(
            cause ->
                cause instanceof CertificateException
                    || cause instanceof SSLPeerUnverifiedException)
        .findFirst()
        .map(
            cause ->
                "its certificate is not trusted; check 'ca_file' and the host's name (%s)"
                    .formatted(cause.getMessage()))
        .orElse(null);
  }

  private String describe(Throwable failure) {
    if (failure instanceof Mqtt5DisconnectException ended) {
      return "it has ended the connection: " + ended.getMqttMessage().getReasonCode();
    }
    Throwable root = causes(failure).toList().getLast();
    String cause = Objects.requireNonNullElse(root.getMessage(), root.toString());
    return everHeard || root instanceof ConnectException
        ? cause
        : cause
            + " (does that port take "
            + (access.usesTls() ? "mqtt" : "mqtts")
            + ":// instead?)";
  }

  private static Stream<Throwable> causes(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }
}
