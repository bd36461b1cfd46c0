#!/usr/bin/env python3
"""A node that restarts takes a sign-on cookie that has been signed out.

Steps: Ada, an operator, signs in to the console by single sign-on, and signs out. Her cookie is refused. The node restarts, and the
same cookie gives an order.

Expected: it is still refused. --control leaves out the restart.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    rig.rule("crowding", "occupancy", {"yard": (None, square(0))}, at_most=1)
    rig.up()
    provider = Provider(rig)
    rig.give("north", "access-grant", name="shift", role="operator")
    session = provider.sign_in(rig, "north", "ada", "shift")

    def ask(route, body=None):
        link = rig.link("north")
        link.request("GET" if body is None else "POST", route, body and json.dumps(body), session)
        answer = link.getresponse()
        print(route, answer.status, answer.read()[:150])
        return answer.status

    if (
        ask("/v1/overview"),
        ask("/console/sign-out?session=" + session["Console-Session"], {}),
    ) != (200, 200) or ask("/v1/overview") == 200:
        raise SetupFailed("signing in and out did not work")
    if not CONTROL:
        rig.kill("n1")
        rig.start("n1")
        rig.await_ready("n1")
    read, order = (
        ask("/v1/overview"),
        ask(
            "/v1/admin/agent-stand-down", {"reason": "a trial", "agents": ["d-1"], "unheard": True}
        ),
    )
    return 200 in (
        read,
        order,
    ), f"the signed-out cookie gets {read} for the overview, and {order} for a stand-down"


main(trial, **ONE)
