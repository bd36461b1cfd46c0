"""A node that has taken over a revoked node's agent port stops accepting on its own port for good, after one crowd at the old one.

2,048 callers stall in their handshakes at the old port, as robots on a jammed radio do. Meanwhile one calls the node's own port.
All then hang up. --control has 2,000 callers, which is under the limit. --reverse swaps the two ports.
"""

import resource
import ssl

from common import *


def greeted(port, seconds=4):
    """The name in the certificate of the node that completes a handshake there, or None."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with (
        suppress(OSError),
        socket.create_connection(("127.0.0.1", port), seconds) as plain,
        context.wrap_socket(plain) as link,
    ):
        certificate = link.getpeercert(binary_form=True)
        return next(
            name
            for name in ("n1", "n2", "n3")
            if b"\x55\x04\x03\x0c\x02" + name.encode() in certificate
            or b"\x55\x04\x03\x13\x02" + name.encode() in certificate
        )


def case(rig):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(most > 2500, "it needs 2,500 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    cluster = rig.cluster(
        rig.mission(
            edge(now()),
            [row("d-1", at(0))],
            NO_ENTRY,
            features(zone={"type": "Polygon", "coordinates": [square(500, 50)]}),
        )
    )
    ports = {f"n{i + 1}": rig.base_port() + 3 * i for i in range(3)}
    rig.must("cluster", "revoke", "n3", "--cluster", cluster, "--reason", "Replaced")
    heir = wait_for(lambda: (name := greeted(ports["n3"])) != "n3" and name, 30)
    need(heir and greeted(ports[heir]) == heir, "no node took over the revoked one's port")
    crowded, quiet = (
        (ports[heir], ports["n3"]) if "--reverse" in sys.argv else (ports["n3"], ports[heir])
    )

    crowd = [
        socket.create_connection(("127.0.0.1", crowded), 5)
        for _ in range(2000 if CONTROL else 2048)
    ]
    time.sleep(2)
    need(greeted(quiet) == heir, "the one call in the crowd's time was not answered")
    time.sleep(1)
    for caller in crowd:
        caller.close()

    began = time.monotonic()
    answered = wait_for(lambda: greeted(quiet), 60)
    need(greeted(crowded) == heir, "the crowded port does not answer either")
    if not answered:
        context = ssl.create_default_context(cafile=cluster / "ca.pem")
        import urllib.request

        token = (cluster / "secrets" / "read.token").read_text().strip()
        request = urllib.request.Request(
            f"https://127.0.0.1:{ports[heir] + 2}/v1/health",
            headers={"Authorization": "Bearer " + token},
        )
        health = (
            urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            )
            .open(request, timeout=10)
            .status
        )
        which = "the port that it took over" if "--reverse" in sys.argv else "its own agent port"
        raise Wrong(
            f"{time.monotonic() - began:.0f} s after all callers left, {heir} still completes no handshake on {which}; /v1/health says {health}"
        )
    return f"{heir} answers on both ports {time.monotonic() - began:.1f} s after the callers left"


main(case)
