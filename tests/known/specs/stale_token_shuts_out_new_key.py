#!/usr/bin/env python3
"""After the provider changes its key, good tokens are called wrong if any caller still sends a token of a retired key.

1. A forgotten program asks each node twice a second with a token of a key that the provider no longer publishes. It is refused.
2. The provider adds a key and signs with it at once, as OpenID Connect Core 10.1.1 lets it.
3. `status --token-file` is run with a fresh token.

Expected: it answers, or says that no node can answer now (exit 4). It does not call the token wrong (401, exit 2).
Control: there is no forgotten program.
"""

from provider import *


def trial(rig):
    rig.up()
    provider, new_key = Provider(rig), Key()
    stale = provider.token(key=Key())
    for node in range(3):
        need(
            wait_for(lambda: rig.http("/v1/cursor", provider.token(), node)[0] == 200, 20),
            "a good token is not taken",
        )

    def retry():
        while not CONTROL:
            for node in range(3):
                rig.http("/v1/cursor", stale, node)
            time.sleep(0.5)

    threading.Thread(target=retry, daemon=True).start()
    time.sleep(2)
    provider.keys.append(new_key)
    began, fresh = now(), provider.token()
    done = rig.run(
        "status", "--cluster", rig.cluster, "--token-file", rig.write("token", fresh), check=False
    )
    need(
        wait_for(lambda: rig.http("/v1/cursor", fresh)[0] == 200, 70),
        "the fresh token is never taken",
    )
    return done.returncode == 2, (
        f"`status` exited {done.returncode} ({done.stderr.strip()[:60]}), "
        f"and the same token was taken after {(now() - began) // 1000} s"
    )


main(trial)
