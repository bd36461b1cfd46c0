"""K14: a MAVLink camera reports a picture 9 s late. Control: it reports after 1 s."""

from mav import *


def trial(rig):
    rig.up([PHOTOS], kinds="imagery", lead=0)
    port = rig.port + 15
    rig.agent("--udp", f"127.0.0.1:{port}", "--camera", "100")
    vehicle = Vehicle(port)
    vehicle.fly(cameras=[100])
    rig.await_clear("jigsaw", recent=10_000)
    taken = (now() // WINDOW + 1) * WINDOW + 1000
    until(taken + (1000 if CONTROL else 9000))
    vehicle.picture(100, taken)
    until(taken + 22_000)
    answers = rig.answers("jigsaw", taken, taken + 14_000)
    return not rig.shows_breach(
        "jigsaw", "collect", taken, taken + 14_000
    ), f"from the picture's window on the site is {brief(answers)}"


main(trial)
