#!/usr/bin/env python3
"""`--token-file` silently keeps only a token's first 4,096 bytes, so a provider's token with some seventy groups is refused as wrong.

Steps: single sign-on. A person's JWT lists 80 groups by their UUIDs, as large directories do, and has 4,900 bytes. The API takes it as a
bearer token. `status --token-file` is given the same token.

Expected (docs/cluster/security.md: "A program sends the provider's own token as its bearer token, or by `--token-file`"): exit 0.
--control lists 20 groups.
"""

import uuid

from provider import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    provider = Provider(rig)
    groups = [str(uuid.uuid4()) for _ in range(20 if CONTROL else 80)]
    rig.give("north", "access-grant", name=groups[0], role="viewer")
    token = provider.token("ada", *groups)
    wait(lambda: rig.ask("north", "access", token=token)[0] == 200, "the API to take the token")
    (rig.folder / "ada.jwt").write_text(token + "\n")
    done = rig.command("status", "--token-file", rig.folder / "ada.jwt")
    return (
        done.returncode,
        f"the API takes the token of {len(token)} bytes; the command exits {done.returncode}: {done.stderr.strip()[:90]}",
    )


main(trial, plain=True)
