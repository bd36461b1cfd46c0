"""Replaces the scripts whose made-up agents greet with version 4. A right product passes.

Name one as the first argument, such as rules/order_of_arrival. It is played as it is, but each
Hello offers version 5, whose frames from an agent are the same. Other replacements import this.
"""

import runpy
import ssl
import sys
from pathlib import Path

send = ssl.SSLSocket.sendall


def send_with_version_5(link, data, *flags):
    """A link's first frame is its Hello: a length, the tag 1, and the version."""
    if not hasattr(link, "greeted"):
        link.greeted = True
        tag = 1 if data[0] < 128 else 2
        if data[tag : tag + 2] == b"\1\4":
            data = data[:tag] + b"\1\5" + data[tag + 2 :]
    return send(link, data, *flags)


ssl.SSLSocket.sendall = send_with_version_5

if __name__ == "__main__":
    script = Path(f"../shared/bugs/{sys.argv.pop(1)}.py").resolve()
    sys.path.insert(0, str(script.parent))
    runpy.run_path(str(script), run_name="__main__")
