#!/usr/bin/env python3
"""`watch` ends when its first sign-on token expires, although `--token-file` has long held a fresh one.

1. A program's token lasts 30 s here (Keycloak's last five minutes). The file is replaced with a fresh one every 5 s.
2. `watch --token-file` follows the feed, and is looked at 15 s after its first token has expired.

Expected: it still runs. docs/reference/commands.md lets only `key renew-tokens` and `cluster revoke` end it.
Control: each token lasts an hour.
"""

from provider import *


def trial(rig):
    rig.up()
    provider, file, said = Provider(rig), rig.folder / "token", rig.folder / "said"

    def renew():
        rig.write("token.new", provider.token(seconds=3600 if CONTROL else 30)).replace(file)

    renew()
    began = now()
    watch = rig.start(
        JIGSAW,
        "watch",
        "--cluster",
        rig.cluster,
        "--token-file",
        file,
        stdout=subprocess.DEVNULL,
        stderr=said.open("w"),
    )
    need(
        wait_for(lambda: "Following the feed" in said.read_text(), 25),
        "`watch` did not begin: " + said.read_text(),
    )
    while now() < began + 45_000 and watch.poll() is None:
        renew()
        time.sleep(5)
    need(rig.http("/v1/cursor", file.read_text())[0] == 200, "the file's token is not good")
    if watch.poll() is None:
        return False, "`watch` still runs"
    return (
        True,
        f"`watch` exited {watch.returncode} while the file's token was good: {said.read_text().strip().splitlines()[-1][:110]}",
    )


main(trial)
