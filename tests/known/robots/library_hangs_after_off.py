"""With a full disk, the library call that ends an `off` never returns.

Writes are made to fail by a file size limit of 0. Control: there was no `off`, and the calls throw NotRecordedException.
"""

import resource

from library import *


def trial(rig):
    rig.up([PHOTOS], kinds="imagery", lead=0)
    robot = embed(rig)
    for _ in range(8):
        robot.say(do="position")
        time.sleep(0.5)
    print(robot.say(do="position" if CONTROL else "off"))
    time.sleep(3)
    resource.prlimit(robot.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    try:
        for _ in range(6):
            reply = robot.say(do="position")
            time.sleep(0.5)
    except queue.Empty:
        resource.prlimit(robot.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        time.sleep(10)
        if robot.process.poll() is None and robot.replies.empty():
            return (
                True,
                "position() has not returned after 50 s, the last 10 of them with room on the disk again",
            )
        raise
    return False, f"position() gave {reply}"


main(trial)
