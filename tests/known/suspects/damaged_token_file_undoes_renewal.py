#!/usr/bin/env python3
"""One flipped bit in one node's `renewed.tokens` makes the cluster order the old tokens back after each renewal.

1. `key renew-tokens`. Stop n1, flip one bit of the generation in its `secrets/renewed.tokens`, and start it.
2. The admin token leaks, so `key renew-tokens` is given again. It exits 0.

Expected: the leaked token stops working at once, and the new one works. --control flips no bit.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    rig.rule("crowding", "occupancy", {"yard": (None, square(0))}, at_most=1)
    rig.up()
    rig.order("key", "renew-tokens")
    file = rig.cluster / "nodes" / "n1" / "secrets" / "renewed.tokens"
    wait(file.exists, "n1 to store the tokens")
    rig.kill("n1")
    content = bytearray(file.read_bytes())
    content[0] ^= 0 if CONTROL else 2
    rig.say("the generation is now", content.split()[0].decode())
    file.write_bytes(content)
    rig.start("n1")
    time.sleep(5)
    rig.await_ready("n1", "n2", "n3")
    time.sleep(3)
    leaked = rig.bearer("admin")["Authorization"][7:]
    if rig.order("key", "renew-tokens", ok=None).returncode:
        return True, "the renewal fails"
    time.sleep(8)
    new = rig.bearer("admin")["Authorization"][7:]
    old_gets, new_gets = (
        [rig.ask("north", "access", node=n, token=token)[0] for n in range(3)]
        for token in (leaked, new)
    )
    return 200 in old_gets or set(new_gets) != {
        200
    }, f"8 s after the renewal the leaked admin token gets {old_gets}, and the new one {new_gets}"


main(trial, **ONE)
