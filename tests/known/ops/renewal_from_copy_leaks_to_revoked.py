"""Tokens that are renewed from a second administrator's copy of the folder lose the mark of the revoked node,
and commands then send them to it. Control: they are renewed from the folder that gave the revocation."""

from opslib import *


def script(t):
    write_mission(t.dir / "m", [("d-1", "s1", 54.0, -1.5)])
    t.create(t.dir / "m" / "mission.yaml")
    t.ask("cluster", "ready")
    copy = t.dir / "copy"
    shutil.copytree(t.c, copy, ignore=shutil.ignore_patterns("nodes"))

    def hand_out(source, target):
        for name in "admin.token", "read.token":
            shutil.copy(source / "secrets" / name, target / "secrets")

    # "A stolen node", to the letter.
    t.order("cluster", "revoke", "n2")
    t.order("key", "renew-tokens")
    hand_out(t.c, copy)
    t.kill("n2")
    at_n2 = Listener(t, "n2")
    t.ask("status", folder=copy)
    if at_n2.tokens:
        raise SetUp("n2 was called already")

    # Later an operator leaves, and the second administrator renews the tokens.
    source, target = (t.c, copy) if CONTROL else (copy, t.c)
    t.order("key", "renew-tokens", folder=source)
    hand_out(source, target)
    t.ask("status", folder=copy)
    leaked = [name for name in ("read", "admin") if t.token(name) in at_n2.tokens]
    return leaked, f"tokens in force that `status` sent to the revoked n2: {leaked or 'none'}"


main(script)
