#!/usr/bin/env python3
"""A picture that is lost in an outage of 0.6 s leaves no doubt, and its site is Clear.

A packet's number has eight bits. The agent takes it that they cannot come round within 1.5 s, which needs under 170 packets a second.
PX4 sends its computer over 400 by default. A loss of 255 or 256 packets is then unseen, though the positions' times show the hole.

1. A PX4 drone with `--camera 1:stills` hovers over a protected site, and sends 400 packets a second. No router renumbers them.
2. The link loses 255 in a row. The reports of its one picture are among them. The log is imported and checked.

Expected: that time is in doubt. No Clear follows the picture.
Control: it loses 254.
"""

from autopilot import *

TAKEN = 20


class LossyLog(Log):
    to_lose = 254 if CONTROL else 255

    def sendto(self, packet, address):
        if self.to_lose and self.ms >= self.STARTS + TAKEN * 1000 - 300:
            self.to_lose -= 1
        else:
            super().sendto(packet, address)


def trial(rig):
    log = LossyLog(rig)
    drone = log.sender()
    for ms, s in log.times(40, 20):
        drone.fix(ms, at())
        for _ in range(6):
            drone.attitude(ms)
        if s == TAKEN:
            drone.trigger(ms, 0)
            drone.captured(ms, at(), 0)
    log.judge(PHOTOS, "--camera", "1:stills")
    need("clear" in log.answers("photos", 14, TAKEN - 2), "no Clear came before the outage")
    answers = log.answers("photos", TAKEN, TAKEN + 10)
    return (
        "clear" in answers,
        f"{log.count('collect')} of 1 pictures and {log.count('blind')} doubts are imported, and the site is {brief(answers)}",
    )


main(trial)
