"""Adds to rig.py: long back-dated logs, sent quickly, and a far robot whose Violations are timed."""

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
        for attempt in range(40):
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


def timed(rig, *words):
    start = time.monotonic()
    try:
        done = rig.run(*words, "--cluster", rig.cluster, ok=None)
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(words, None, "", "it had not ended")
    return done, round(time.monotonic() - start, 1)


def log_of(rig, node):
    return (rig.cluster / "nodes" / node / "log").read_text(errors="replace")


def last_words(rig, node):
    lines = [
        l.strip() for l in log_of(rig, node).splitlines() if "Exception" in l or "OutOfMemory" in l
    ]
    return lines[-1][:200] if lines else ""


def alive(rig, node):
    try:
        return str(rig.cluster) in Path(f"/proc/{rig.pid(node)}/cmdline").read_text()
    except (OSError, ValueError):
        return False


def dead(rig):
    return {node: last_words(rig, node) for node in rig.nodes if not alive(rig, node)}


def resident_mb(rig, node):
    try:
        return int(Path(f"/proc/{rig.pid(node)}/statm").read_text().split()[1]) * 4096 // 10**6
    except (OSError, ValueError):
        return 0


def data_mb(rig, pattern="**/*", node="n1"):
    total = 0
    for f in (rig.cluster / "nodes" / node / "data").glob(pattern):
        try:
            total += f.stat().st_blocks * 512
        except OSError:
            pass
    return round(total / 1e6, 1)


def restart(rig, probe):
    """Prints what a restart of all nodes brings."""
    for node in rig.nodes:
        if alive(rig, node):
            os.kill(rig.pid(node), signal.SIGKILL)
    time.sleep(1)
    print(
        "    cluster up exits",
        rig.run("cluster", "up", rig.cluster, ok=None).returncode,
        flush=True,
    )
    for _ in range(4):
        print(
            f"    after the restart a Violation took {probe.wait(30)} s; nodes that ended: {dead(rig)}",
            flush=True,
        )


class Probe:
    """A robot of its own squad, beside a cell that may hold nobody, 20 km from all else."""

    def __init__(self, rig):
        self.rig = rig
        rig.row("probe", at(20_070), range=500, squad="far")
        rig.rule("keep-out", "occupancy", {"cell": square(20_000)}, at_most=0)

    def start(self):
        rig = self.rig
        end = now() // rig.window * rig.window
        self.robot = Log(rig, "probe", at(20_070))
        self.robot.add(self.robot.event("off", t=rig.starts))
        if end > rig.starts:
            self.robot.seal(end)
        self.robot.flush(hang_up=True)
        self.last = 0
        return self

    def wait(self, patience=40):
        """Enters the cell. Returns the seconds until the Violation showed, or `patience`."""
        rig, robot = self.rig, self.robot
        sleep_until(self.last // rig.window * rig.window + rig.window + 100)
        t, start, seen = now(), time.monotonic(), threading.Event()
        self.last = t + 1

        def work():
            try:
                with robot.lock:
                    robot.add(
                        robot.event(t=t, where=at(20_047)),
                        robot.event("off", t=t + 1, where=at(20_053)),
                        urgent=True,
                    )
                    robot.flush(hang_up=True)
            except SetupFailed:
                return
            while not rig.closing and time.monotonic() < start + patience:
                try:
                    if rig.verdict("keep-out", "cell", t).get("answer") == "violation":
                        return seen.set()
                except (SetupFailed, OSError):
                    pass
                time.sleep(0.1)

        threading.Thread(target=work, daemon=True).start()
        seen.wait(patience)
        return round(time.monotonic() - start, 1)


def post(rig, action, body, patience=60):
    """Sends an order once. Returns the status, or None if no answer came, the answer and the seconds."""
    token = (rig.cluster / "secrets" / "admin.token").read_text().strip()
    tls = ssl.create_default_context(cafile=rig.cluster / "ca.pem")
    link, start = (
        HTTPSConnection("127.0.0.1", rig.port + 2, timeout=patience, context=tls),
        time.monotonic(),
    )
    try:
        order = json.dumps({"who": "dispatch", "reason": "a trial", **body})
        link.request("POST", "/v1/admin/" + action, order, {"Authorization": "Bearer " + token})
        answer = link.getresponse()
        status, said = answer.status, answer.read().decode().strip()
    except (OSError, HTTPException) as e:
        status, said = None, repr(e)
    finally:
        link.close()
    return status, said, round(time.monotonic() - start, 1)


def open_maps(rig, readers):
    """Asks n1 for the map, as that many consoles do when they open. Returns each one's status and megabytes."""
    token = (rig.cluster / "secrets" / "read.token").read_text().strip()
    tls = ssl.create_default_context(cafile=rig.cluster / "ca.pem")

    def read(_):
        link = HTTPSConnection("127.0.0.1", rig.port + 2, timeout=90, context=tls)
        try:
            link.request(
                "GET", "/v1/map?unconfirmed=true", headers={"Authorization": "Bearer " + token}
            )
            answer, size, until = link.getresponse(), 0, time.monotonic() + 120
            while time.monotonic() < until and (part := answer.read1(1 << 20)):
                size += len(part)
            return answer.status, round(size / 1e6, 1)
        except (OSError, HTTPException):
            return None, 0
        finally:
            link.close()

    return each(range(readers), read, readers)


def more_and_more_maps(rig):
    """Returns whether a node ended, and what was seen."""
    for readers in 1, 3, 6, 12, 24:
        answers = open_maps(rig, readers)
        time.sleep(2)
        seen = f"with {readers} consoles the statuses and megabytes were {sorted(set(answers), key=str)}; nodes that ended: {dead(rig)}"
        print("   ", seen, flush=True)
        if dead(rig):
            return True, seen
    return False, seen
