package jigsaw.net;

import static jigsaw.net.Sockets.next;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NameLookupsTest {
  @AutoClose private final Sockets sockets = new Sockets();
  private final BlockingQueue<String> happened = new LinkedBlockingQueue<>();

  @Test
  void aSlowLookUpHoldsUpNoLoopAndIsSharedByAllWhoDial() throws Exception {
    Semaphore answer = new Semaphore(0);
    NettyHost host =
        sockets.newHost(
            name -> {
              happened.add("looking up " + name);
              answer.acquireUninterruptibly();
              throw new UnknownHostException(name);
            });
    Loop loop = host.newLoop("agent");
    TlsDialer dialer =
        new TlsDialer(
            sockets.authority.trust(), List.of(new Placement.Node("n1", "", "dead", 1, 0, 0)));
    Link.Handler handler =
        new Link.Handler() {
          @Override
          public void onFrame(byte[] frame) {}

          @Override
          public void onClose() {
            happened.add("closed");
          }
        };

    loop.execute(() -> dialer.dial(0, loop, _ -> {}, handler));
    assertThat(next(happened)).isEqualTo("looking up dead");
    loop.execute(() -> dialer.dial(0, loop, _ -> {}, handler));
    loop.execute(() -> happened.add("other work"));
    assertThat(next(happened)).isEqualTo("other work");

    answer.release();
    assertThat(List.of(next(happened), next(happened))).containsOnly("closed");
  }
}
