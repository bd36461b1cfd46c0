"""Calls the Python client as it is told. program.py describes the commands."""

from __future__ import annotations

import contextlib
import os
import sys
import time
from typing import Any

from jigsaw_robot import NotRecordedError, Source, WouldBreakError

OWN_LOG: list[dict[str, Any]] = []


def say(text: str) -> None:
    print(text, flush=True)


def run(source: Source, command: str, words: list[str]) -> object:
    if command in ("record", "act", "unless", "note"):
        type, lat, lon, kind, amount, t, until, note, delay_ms = words
        event: dict[str, Any] = {"kind": kind, "amount": int(amount), "t": int(t)}
        event.update(lat=float(lat), lon=float(lon), until=int(until))
        event = {name: value for name, value in event.items() if value}
        event["note"] = bytes.fromhex(note).decode()

        def action() -> None:
            time.sleep(int(delay_ms) / 1000)
            say(f"did {note} {time.time_ns() // 1_000_000}")

        if command == "act":
            source.act(action, type, **event)
        elif command == "unless":
            try:
                source.act(action, type, unless_breach=True, **event)
            except WouldBreakError as breach:
                say(f"trouble would break {breach.rule} at {breach.place}")
                raise
        elif command == "note":
            OWN_LOG.append({"type": type, **event})
        else:
            source.record(type, **event)
    elif command == "recover":
        return "ok" if source.recover(OWN_LOG) else "error"
    elif command == "alive":
        source.alive()
    elif command == "idle":
        source.idle(int(words[0]) / 1000)
    elif command == "recovered":
        source.recovered(int(words[0]), int(words[1]))
    elif command == "crashed":
        return int(source.crashed)
    else:
        wait = {"flush": source.flush, "end": source.end}[command]
        return "ok" if wait(int(words[0]) / 1000) else "error"
    return "ok"


def answer(source: Source, command: str, words: list[str]) -> None:
    try:
        say(str(run(source, command, words)))
    except (NotRecordedError, OSError, ValueError):
        say("error")


def main() -> None:
    name, concerns, first, tolerance_ms, max_bytes, socket, folder = sys.argv[1:]

    def open_source() -> Source:
        return Source(
            name,
            socket=socket,
            folder=folder,
            concerns=concerns.split(),
            records_first=first == "1",
            tolerance_ms=int(tolerance_ms),
            max_bytes=int(max_bytes),
            on_trouble=lambda message: say(f"trouble {message}"),
        )

    try:
        source = open_source()
    except (OSError, ValueError):
        say("error")
        return
    parent = os.getpid()
    with source, contextlib.ExitStack() as reopened:
        say("ok")
        for line in sys.stdin:
            command, *words = line.rstrip("\n").split("\t")
            if command == "reopen":
                source.close()
                source = reopened.enter_context(open_source())
                say("ok")
            elif command not in ("fork", "orphan"):
                answer(source, command, words)
            elif not os.fork():
                while command == "orphan" and os.getppid() == parent:
                    time.sleep(0.005)
                answer(source, words[0], words[1:])
                os.close(sys.stdout.fileno())
                time.sleep(10)
                os._exit(0)
            elif command == "orphan":
                return


if __name__ == "__main__":
    main()
