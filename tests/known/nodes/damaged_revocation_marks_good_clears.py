#!/usr/bin/env python3
"""One flipped bit in one node's revoked-keys.bin moves a theft back, and good Clears are marked for good on every node.

1. Three nodes serve a small fleet for 20 s. A robot's key is revoked as stolen just now.
2. n1 is killed. One bit of the theft's time in its revoked-keys.bin is cleared. It is started again.

Expected (a damaged file is logged, and fetched or rebuilt): the Clears from before the theft stay unmarked.
n1 may as well refuse to start. Control: n1 restarts with its file whole.
"""

from rig import *


def clear_a_bit(path):
    """The time is a six-byte varint after the key's text. In any other format, any bit will do."""
    content = bytearray(path.read_bytes())
    for at in range(len(content) - 6):
        time_ms = sum((byte & 127) << 7 * i for i, byte in enumerate(content[at : at + 6]))
        if abs(time_ms - now()) < 600_000:
            bit = next(bit for bit in range(15, 41) if time_ms >> bit & 1)
            content[at + bit // 7] ^= 1 << bit % 7
            break
    else:
        content[len(content) // 2] ^= 1
    path.write_bytes(content)


def body(folder, closers):
    fleet = Fleet(folder, 200, squads=3)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    cluster.ready()
    end = fleet.starts + 12_000

    def marked():
        """Of zone-0's Clears in the first 12 s, how many runs are in question, and how many there are."""
        records = cluster.whole("n2", f"verdicts?rule=radio&place=zone-0&to={end}") or []
        clears = [record for record in records if record["answer"] == "clear"]
        is_decided = records and all(
            record["answer"] != "unknown" or record["evidence"] == "lost" for record in records
        )
        return is_decided and (sum(record["evidence"] == "lost" for record in clears), len(clears))

    sleep_until(end + 8000)
    until(marked, 60, "the first verdicts")
    time.sleep(6)
    cluster.order("key", "revoke", "d0a", "--stolen", "now")
    until((cluster.home("n1") / "revoked-keys.bin").exists, 20, "n1 to note the revocation")
    time.sleep(3)
    before = until(marked, 20, "the verdicts")
    if before[0] or not before[1]:
        raise SetUp(f"marked and all Clears before the damage: {before}")

    cluster.kill("n1")
    if not CONTROL:
        clear_a_bit(cluster.home("n1") / "revoked-keys.bin")
    cluster.start("n1")
    until(lambda: cluster.is_ready("n1") or cluster.children["n1"].poll() is not None, 40)
    time.sleep(8)
    after = until(marked, 20, "the verdicts")
    orders = [
        entry
        for entry in map(json.loads, cluster.cli("audit", "--json").stdout.splitlines())
        if entry["action"] == "key-revoke"
    ]
    return after[0] > 0 or len(orders) > 1, (
        f"{after[0]} of {after[1]} runs of Clears from before the theft are now in question;"
        f" keys were revoked by {[entry['who'] for entry in orders]}"
    )


run(body)
