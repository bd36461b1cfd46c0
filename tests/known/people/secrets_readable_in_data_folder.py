#!/usr/bin/env python3
"""The renewed read token, and each route's password and signing secret, lie in files of a node that every user of its machine can read.

Steps: nodes run with the usual umask, 022. A route with a password and a `--secret-file` is added, and `key renew-tokens` is given.
The node's folder is searched for files that others may read, under folders that they may enter.

Expected (the manual keeps that token in a `secrets/` of mode 700): none holds a secret. A backup's folder is private.
--control gives neither order.
"""

from rig import *

SECRET, PASSWORD = "a-signing-secret-of-some-length", "a-password-of-the-pager"


def trial(rig):
    os.umask(0o022)
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="5m",
    )
    rig.up()
    if not CONTROL:
        rig.give(
            "north",
            "alerts-add",
            name="pager",
            url=rig.pager().replace("//", f"//user:{PASSWORD}@") + "/all",
            secret=SECRET,
        )
        rig.order("key", "renew-tokens")
    time.sleep(3)
    secrets = {
        "read token": (rig.cluster / "secrets/read.token").read_text().strip(),
        "signing secret": SECRET,
        "password": PASSWORD,
    }
    node, found = rig.cluster / "nodes/n1", {}
    for path in node.rglob("*"):
        with suppress(OSError):
            within = [folder for folder in path.parents if folder.is_relative_to(node)]
            if (
                path.is_file()
                and path.stat().st_mode & 0o004
                and all(folder.stat().st_mode & 0o001 for folder in within)
            ):
                if held := [
                    name for name, secret in secrets.items() if secret.encode() in path.read_bytes()
                ]:
                    found[str(path.relative_to(node))] = held
    return found, f"anybody can read {found}"


main(trial, plain=True)
