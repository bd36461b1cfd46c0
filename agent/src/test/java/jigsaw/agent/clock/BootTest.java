package jigsaw.agent.clock;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.agent.RobotAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BootTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxTellsThatTimeAwakeIsNoSleep() throws InterruptedException {
    Boot boot = RobotAgent.boot();
    long beforeMs = boot.sleptMs().getAsLong();
    Thread.sleep(3 * RobotClock.SLACK_MS);

    assertThat(boot.id()).isNotEqualTo(Boot.UNNAMED);
    assertThat(Boot.stayedAwake(beforeMs, boot.sleptMs().getAsLong())).isTrue();
  }
}
