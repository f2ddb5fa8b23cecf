"""A chain whose script plays each hop on whole frames, so that it can send copies and answers."""

import threading
import time

from harness import Chain, udp

FW_IN, FW_OUT, EXIT = ("fw", 1, "i"), ("fw", 1, "o"), ("exit", 1, "i")


class Played(Chain):
    """tagger > fw > exit. `play(chain, frame)` gets each frame that has passed the tagger."""

    def __init__(self, play, name="web", **keys):
        super().__init__(name, stages={"tagger": [1], "fw": [1], "exit": [1]}, keys=keys)
        self.play = play

    def after_tagger(self, line):
        while True:
            self.play(self, line.recv(2048))

    def take(self, frame, *points, after=0):
        if after:
            return threading.Timer(after, self.take, (frame, *points)).start()
        for point in points:
            self.sockets[self.device(*point)].send(frame)

    def run(self, long, steps):
        """Sends 40 queries a second, from port 30,000 on. A step is a time and a frame or a job. Returns its start."""
        queries = [(n / 40, udp(30000 + n, b"query %d" % n)) for n in range(int(40 * long))]
        start = time.time()
        for at, step in sorted(queries + steps, key=lambda each: each[0]):
            time.sleep(max(0, start + at - time.time()))
            step() if callable(step) else self.take(step, ("tagger", 1, "i"))
        return start


class BothWays(Played):
    """Every tap has a way back too, on the devices of number 2."""

    def toml(self):
        text = super().toml()
        for stage in self.stages:
            self.wire(stage, 2)
            for side in "io":
                forward = f'"{self.device(stage, 1, side)}:rx"'
                text = text.replace(forward, f'{forward}, "{self.device(stage, 2, side)}:rx back"')
        return text
