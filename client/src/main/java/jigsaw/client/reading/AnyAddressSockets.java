package jigsaw.client.reading;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import javax.net.ssl.SSLSocketFactory;

/**
 * Lets the JDK's client reach a node at any of its name's addresses, where it would try only the
 * first. That client connects the socket of {@link #createSocket()}, and then has TLS laid over it.
 */
public final class AnyAddressSockets extends SSLSocketFactory {
  public interface Resolver {
    InetAddress[] resolve(String name) throws UnknownHostException;
  }

  private final SSLSocketFactory tls;
  private final Resolver resolver;

  public AnyAddressSockets(SSLSocketFactory tls, Resolver resolver) {
    this.tls = tls;
    this.resolver = resolver;
  }

  @Override
  public Socket createSocket() {
    return new Socket(Proxy.NO_PROXY) {
      @Override
      public void connect(SocketAddress named, int timeoutMs) throws IOException {
        super.connect(listening((InetSocketAddress) named, timeoutMs), timeoutMs);
      }
    };
  }

  /** A socket can try only once, so others go ahead to all but the last address. */
  private InetSocketAddress listening(InetSocketAddress named, int timeoutMs) throws IOException {
    InetAddress[] all = resolver.resolve(named.getHostString());
    int next = 0;
    while (next < all.length - 1 && !accepts(all[next], named.getPort(), timeoutMs)) {
      next++;
    }
    return new InetSocketAddress(all[next], named.getPort());
  }

  private static boolean accepts(InetAddress address, int port, int timeoutMs) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(new InetSocketAddress(address, port), timeoutMs);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public Socket createSocket(Socket under, String host, int port, boolean autoClose)
      throws IOException {
    return tls.createSocket(under, host, port, autoClose);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return tls.createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort)
      throws IOException {
    return tls.createSocket(host, port, local, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return tls.createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
      throws IOException {
    return tls.createSocket(host, port, local, localPort);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return tls.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return tls.getSupportedCipherSuites();
  }
}
