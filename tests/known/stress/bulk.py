"""Adds to rig.py: long back-dated logs, sent quickly, and a `jigsaw watch` whose lines are timed."""

from rig import *


def signed(n):
    return varint(2 * n if n >= 0 else -2 * n - 1)


class Log(Agent):
    """An agent that keeps no copy of its log. Each call sends events at once, in the replay lane unless `urgent`."""

    def __init__(self, rig, name, where):
        super().__init__(rig, name, where)
        self.count, self.open_window, self.open_bytes, self.last = 0, None, [], (0, 0, 0)
        self.waiting, self.sent_bytes, self.limit, self.marks_owed = [], [0, 0], [1, 1], 0

    def _step(self, e, before):
        here = e["t"], round(e.get("lat", 0) * 1e7), round(e.get("lon", 0) * 1e7)
        whole = encode([e])
        head = 1 + sum(len(signed(n)) for n in here)
        return whole[:1] + b"".join(signed(a - b) for a, b in zip(here, before)) + whole[
            head:
        ], here

    def _hash(self, window, first, rest, last):
        if window != self.open_window:
            self._close_window()
            self.open_window, self.last = window, (0, 0, 0)
        self.open_bytes += [self._step(first, self.last)[0], rest]
        self.last = last

    def _close_window(self):
        if self.open_bytes:
            self.digest = hashlib.sha256(self.digest + b"".join(self.open_bytes)).digest()
        self.open_bytes = []

    def event(self, type="position", t=None, where=None, **fields):
        self.where = where or self.where
        return {
            "t": now() if t is None else t,
            "type": type,
            "lat": self.where[0],
            "lon": self.where[1],
            **fields,
        }

    def add(self, *events, urgent=False):
        for e in events:
            self._hash(e["t"] // self.rig.window, e, b"", self._step(e, (0, 0, 0))[1])
        self._frame(6 if urgent else 5, len(events), encode(events))
        return self

    def repeat(self, pattern, start, end, gap):
        """From `start` to `end`, an event each `gap` ms, taking the events of `pattern` in turn. Whole windows only."""
        W, n = self.rig.window, len(pattern)
        each = W // gap
        assert start % W == 0 and end % W == 0 and W % gap == 0 and each % n == 0
        events = [{**pattern[i % n], "t": start + i * gap} for i in range(each + 1)]
        skip = len(encode(events[:1]))
        rest = encode(events[:each])[skip:]
        joint = encode(events)[skip + len(rest) :]
        head = encode([{**events[0], "t": 0}])
        first = lambda t: head[:1] + varint(2 * t) + head[2:]
        self._close_window()
        for t in range(start, end - W, W):
            self.digest = hashlib.sha256(self.digest + first(t) + rest).digest()
        self.open_window, self.open_bytes = end // W - 1, [first(end - W) + rest]
        self.last = self._step({**events[each - 1], "t": end - gap}, (0, 0, 0))[1]
        most = max(1, 12_000 // (len(rest) + len(joint)))
        for t in range(start, end, W * most):
            windows = min(most, (end - t) // W)
            self._frame(5, windows * each, first(t) + joint.join([rest] * windows))
        return self

    def seal(self, through):
        """Signs the window that ends then, which also seals all earlier ones."""
        self._close_window()
        marker = varint(through // self.rig.window - 1) + varint(self.count) + self.digest + b"\1"
        self.marks_owed += 1
        self._push(
            b"\x0c\1" + marker + self.key.sign(text("jigsaw marker 1") + self._identity + marker), 0
        )
        return self

    def _frame(self, tag, count, data):
        first, self.count = self.count + 1, self.count + count
        self.waiting.append(
            (first, self.count, bytes([tag]) + varint(first) + varint(count) + data)
        )
        self._push(self.waiting[-1][2], tag & 1)

    def _push(self, frame, lane):
        if frame[0] == 0x0C:
            self.marker = frame
        self._retrying(lambda: self._put(frame, lane), resends=True)

    def _put(self, frame, lane):
        while self.sent_bytes[lane] >= self.limit[lane]:
            self._hear()
        self.sent_bytes[lane] += len(frame)
        self._send(frame)

    def _retrying(self, step, resends=False):
        for _attempt in range(40):
            try:
                if self._link:
                    return step()
                self._connect()
                self._link.settimeout(self.patience)
                self.sent_bytes, self.limit = [0, 0], self.credit
                for _, _, frame in list(self.waiting):
                    self._put(frame, frame[0] & 1)
                if self.marks_owed:
                    self._put(self.marker, 0)
                return None if resends else step()
            except (OSError, IndexError) as e:
                cause = e
                self.hang_up()
                self.node = (self.node + 1) % len(self.rig.nodes)
                time.sleep(0.3)
        raise SetupFailed(f"{self.name} could not deliver: {cause!r}")

    patience = 25

    def _hear(self):
        frame = self._receive()
        if frame[0] == 0x14:
            raise SetupFailed(f"{self.name} was rejected: {frame.hex()}")
        if frame[0] == 0x13:
            body, spans = Reader(frame[1:]), [[], []]
            for ranges in spans:
                last = 0
                for _ in range(body.varint()):
                    first = last + body.varint()
                    last = first + body.varint()
                    ranges.append((first, last))
            self.waiting = [f for f in self.waiting if not any(a <= f[1] <= b for a, b in spans[0])]
            if spans[1]:
                self.marks_owed = 0
            self.limit = [max(held, body.varint()) for held in self.limit]

    def flush(self, hang_up=False):
        def step():
            self._send(b"\2")
            while self.waiting or self.marks_owed:
                self._hear()

        self._retrying(step)
        if hang_up:
            self.hang_up()
        return self


def each(items, work, threads=8):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


class Watch:
    """`jigsaw watch`, from now."""

    def __init__(self, rig, *words):
        self.lines = []
        self.process = rig.start(
            "watch",
            "--cluster",
            rig.cluster,
            "--json",
            *words,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        for line in self.process.stderr:
            if "Following the feed" in line:
                break
        else:
            raise SetupFailed("watch ended")
        threading.Thread(target=self._read, daemon=True).start()
        threading.Thread(target=self.process.stderr.read, daemon=True).start()

    def _read(self):
        for line in self.process.stdout:
            self.lines.append((now(), json.loads(line)))

    def seen(self, holds, seconds):
        """When the first such record came, or None."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for when, record in list(self.lines):
                if holds(record):
                    return when
            time.sleep(0.1)


def violation(rule, place):
    return lambda v: (v.get("rule"), v.get("place"), v.get("answer")) == (rule, place, "violation")


def timed(rig, *words):
    start = time.monotonic()
    done = rig.run(*words, "--cluster", rig.cluster, ok=None)
    return done, time.monotonic() - start


def last_words(rig, node):
    lines = [
        l.strip() for l in rig.log(node).splitlines() if "Exception" in l or "OutOfMemory" in l
    ]
    return lines[-1][:200] if lines else ""


def ledger_mb(rig, node="n1"):
    return (
        sum(
            f.stat().st_size
            for f in (rig.cluster / "nodes" / node).glob("data/ledger-*/verdicts.ledger")
        )
        / 1e6
    )
