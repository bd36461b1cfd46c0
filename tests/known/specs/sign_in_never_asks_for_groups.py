#!/usr/bin/env python3
"""Nobody can sign in to the console through a provider that gives `groups` only under the scope of that name.

1. The provider lists `groups` in `scopes_supported`. As Dex documents, it puts that claim into a token only if the scope is asked for.
2. `access oidc` and `access grant --group shift` are given as docs/cluster/security.md says.
3. A member of that group signs in.

Expected: she is signed in.
Control: the provider gives the claim whatever is asked for.
"""

from provider import *


def trial(rig):
    rig.up()
    scopes, status, text = Provider(rig).sign_in(
        lambda scopes: {} if CONTROL or "groups" in scopes else {"groups": None}
    )
    return (
        status != 302,
        f"the node asked for '{' '.join(scopes)}', and the sign-in ended with {status} {text[:200]}",
    )


main(trial)
