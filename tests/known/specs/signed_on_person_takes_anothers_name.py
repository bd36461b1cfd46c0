#!/usr/bin/env python3
"""Somebody who signs on gives orders under the name of another person's token, and the audit log cannot tell them apart.

OpenID Connect Core 5.1 and 5.7 say that `preferred_username` need not be unique, and that only `sub` identifies a person.

1. `access add ada` gives one person a token. `access add` would refuse that name to anybody else.
2. Another person, in a group that has a role, has `ada` as `preferred_username` at the provider.
3. Each gives the same order, with the same reason.

Expected: the second is refused, or the two entries of the audit log differ in whom they name.
Control: the second person's name is `eve`.
"""

from provider import *


def trial(rig):
    rig.up()
    provider = Provider(rig, "admin")
    tokens = [
        rig.order("access", "add", "ada", "--role", "admin").strip(),
        provider.token("eve" if CONTROL else "ada", sub="2002", email="eve@example.com"),
    ]
    for token in tokens:
        done = rig.run(
            "alerts",
            "add",
            "pager",
            f"http://127.0.0.1:{rig.spare + 1}/",
            "--cluster",
            rig.cluster,
            "--reason",
            "On call",
            "--token-file",
            rig.write("token", token),
            check=False,
        )
        if done.returncode:
            need(token != tokens[0] and done.returncode == 2, done.stderr)
            return False, "the second person is refused"
    entries = [
        {key: value for key, value in entry.items() if key not in ("at", "id", "revision")}
        for entry in rig.ask("audit")
        if entry.get("reason") == "On call"
    ]
    need(len(entries) == 2, f"the audit log has {entries}")
    return (
        entries[0] == entries[1],
        f"the audit log has two people's orders by {entries[0]['who']} and by {entries[1]['who']}: {entries[1]}",
    )


main(trial)
