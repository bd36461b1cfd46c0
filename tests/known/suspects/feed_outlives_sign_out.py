#!/usr/bin/env python3
"""A feed that was opened with a sign-on cookie goes on after that session has signed out.

Steps: Ada signs in to the console by single sign-on. A copy of her cookie opens `/v1/feed`. She signs out, and new requests with the
cookie are refused. Ten seconds later a robot breaks a rule.

Expected (signing out covers every node; as for other credentials): that feed has ended.
--control revokes her group instead.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    rig.rule("radio", "budget", {"yard": (None, square(0))}, under=100, within="2s")
    rig.up()
    robot = rig.fleet()["d-1"]
    provider = Provider(rig)
    rig.give("north", "access-grant", name="shift", role="operator")
    session = provider.sign_in(rig, "north", "ada", "shift")
    lines = follow(rig, "north", session)

    def ask(method, route):
        link = rig.link("north")
        link.request(method, route, headers=session)
        return link.getresponse().status

    if CONTROL:
        rig.order("access", "revoke", "--group", "shift")
    elif ask("POST", "/console/sign-out?session=" + session["Console-Session"]) != 200:
        raise SetupFailed("signing out did not work")
    time.sleep(10)
    robot.record("emit", amount=150)
    time.sleep(8)
    shown = [line for line in lines if line.get("answer") == "violation"]
    return (
        shown,
        f"a new request gets {ask('GET', '/v1/overview')}; the open feed has shown {len(shown)} records of a breach that came 10 s later",
    )


main(trial, **ONE)
