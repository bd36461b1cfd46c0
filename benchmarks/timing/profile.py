"""Sums async-profiler's samples of the nodes by cause, and by what each thread was waiting for."""

import functools
import os
import platform
import re
import subprocess
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

PROFILER = "tools.profiler:async-profiler:4.3"
CPU_MS = 4
WALL_MS = 50

# Cause, thread and frame. The first that matches counts. They go by packages where they can, so
# that they outlast the classes.
CAUSES = [
    ("collector", r"^(Z[A-Z]|GC|G1|VM Thread|Shenandoah)", ""),
    ("collector", "", r"ZBarrier"),
    ("compiler", r"C[12] Comp", ""),
    ("signatures", r"signatures|hellos", ""),
    ("compaction", r"upkeep", ""),
    ("mirror", r"mirror", ""),
    ("mirror", "", r"regions\.mirror\."),
    ("checkpoints", r"checkpoints", ""),
    ("evidence syncs", r"journal", ""),
    ("evidence syncs", r"stripe", r"fdatasync|fsync|pwrite"),
    ("checkpoints", r"stripe", r"evidence\.checkpoint\.|evidence\.repair\."),
    ("fold", r"stripe", r"jigsaw\.summary\.|report\.Fold"),
    ("reports, hints", r"stripe", r"evidence\.report\."),
    ("peer messages", r"stripe", r"PeerChannel.*flush|TopicConnection.*(flush|send)"),
    ("intake, acks", r"stripe", r"evidence\.intake\."),
    ("replication", r"stripe", r"evidence\.(replication|store)\."),
    ("peer messages", r"stripe", r"evidence\.peer\.|TopicConnection"),
    ("agents' sockets", r"stripe", r"recv|send|[Ss]sl|SSL|Tls|net\.link\."),
    ("stripe loop", r"stripe", ""),
    ("queries", r"shard|^state", r"shard\.query\."),
    ("leader decides", "", r"commit\.(Draft|WindowStart)\."),
    ("members decide", r"shard|^state", r"ShardDecider\."),
    ("ledger, decoding", r"shard|^state|ledger", r"shard\.(ledger|state)\."),
    ("triage, hints", r"shard", r"shard\.commit\."),
    ("heartbeats", r"alive|control|pulse|peer-io|^node", ""),
    ("Raft", r"raft|shard", ""),
    ("ledger, decoding", r"^state", ""),
    ("incidents, feed", r"incidents|feed|alerts|deliveries", ""),
    ("queries", r"ForkJoin|pages|scans|queries|Poller|etty|roll-ups", ""),
    ("handshakes", r"door|handshake", ""),
    ("other", "", ""),
]

# What a thread was doing, by its innermost frames.
STATES = [
    ("disk", r"fdatasync|fsync|pwrite|pread|FileDispatcherImpl"),
    ("network", r"send|recv|writev|Socket.*\.(read|write)|FileDescriptor\.(read|write)"),
    ("lock", r"ObjectMonitor|monitorenter|ReentrantLock"),
    ("collector", r"Safepoint|ZPageAlloc.*stall"),
    ("idle", r"epoll|[pP]ark|futex|cond_"),
    ("computing", ""),
]
STATE_DEPTH = 4
LOOPS = {"stripes": r"^stripe-\d+$", "shard": r"^raft-shard-\d+$", "state": r"^state-\d+$"}


def jvm_option(folder: Path) -> str:
    """Fetches the profiler from Maven Central, and gives the option that starts it in a node."""
    copy = ["dependency:copy", f"-Dartifact={PROFILER}", f"-DoutputDirectory={folder}"]
    subprocess.run(["mvn", "-B", "-q", *copy], cwd=folder, check=True, capture_output=True)
    system = "linux-x64" if platform.machine() == "x86_64" else "linux-arm64"
    with zipfile.ZipFile(next(folder.glob("async-profiler*.jar"))) as jar:
        library = jar.extract(f"{system}/libasyncProfiler.so", folder)
    events = f"event=cpu,interval={CPU_MS}ms,wall={WALL_MS}ms,alloc=512k"
    return f"--jvm-option=-agentpath:{library}=start,{events},jfr,file={folder}/%p.jfr"


@functools.cache
def cause_of(thread: str, stack: str) -> str:
    return next(c for c, t, f in CAUSES if re.search(t, thread) and re.search(f, stack))


@functools.cache
def state_of(stack: str) -> str:
    # The kernel's frames are left out, since the call that entered it says more.
    frames = [frame for frame in stack.split(";") if not frame.endswith("_[k]")]
    innermost = ";".join(frames[-STATE_DEPTH:])
    return next(state for state, pattern in STATES if re.search(pattern, innermost))


def samples(folder: Path, from_ms: int, to_ms: int) -> Iterator[tuple[str, str, str, int, str]]:
    """Kind, process, thread, weight and stack. They are also kept in samples.tsv."""
    java = Path(os.environ["JAVA_HOME"], "bin", "java")
    reader = Path(__file__).with_name("Samples.java")
    with (folder / "samples.tsv").open("w+") as lines:
        recordings = map(str, folder.glob("*.jfr"))
        command = [str(java), str(reader), str(from_ms), str(to_ms), *recordings]
        subprocess.run(command, stdout=lines, check=True)
        lines.seek(0)
        for line in lines:
            kind, process, thread, weight, stack = line.rstrip("\n").split("\t")
            yield kind, process, thread, int(weight), stack


def profile_tables(folder: Path, from_ms: int, to_ms: int) -> Iterator[str]:
    seconds = (to_ms - from_ms) / 1000
    cpu: Counter[str] = Counter()
    garbage: Counter[str] = Counter()
    cpu_states: Counter[str] = Counter()
    states: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for kind, process, thread, weight, stack in samples(folder, from_ms, to_ms):
        if kind == "wall":
            for loop, pattern in LOOPS.items():
                if re.search(pattern, thread):
                    states[loop, process if loop == "shard" else ""][state_of(stack)] += weight
            continue
        for cause in cause_of(thread, stack), "all":
            (cpu if kind == "cpu" else garbage)[cause] += weight
        if kind == "cpu":
            cpu_states[state_of(stack)] += weight
    yield f"causes over {seconds:.0f} s: thousandths of a core; garbage, MB/s"
    for cause, count in cpu.most_common():
        yield f"  {cause:18}{count * CPU_MS / seconds:6.0f}{garbage[cause] / 1e6 / seconds:7.1f}"
    yield "the CPU went, %: " + shares(cpu_states)
    for (loop, _), counted in sorted(states.items(), key=lambda item: item[1]["idle"]):
        yield f"{loop} spent, % of the time: " + shares(counted)


def shares(counted: Counter[str]) -> str:
    return ", ".join(f"{s} {100 * n / counted.total():.1f}" for s, n in counted.most_common())
