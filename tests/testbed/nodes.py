"""Nodes as processes of their own, so that a script can signal one."""

import pathlib
import signal
import subprocess

from .script import PROGRAM


class Nodes:
    """A subclass sets `root`, the folder for logs and commands, and says in `command` how a node is run."""

    def __init__(self):
        self.program, self.processes = PROGRAM, {}

    def execute(self, *words, check=True, timeout=60):
        """Runs one command of the program. The result has `said` too: all of its output, on one line."""
        words = [self.program, *map(str, words)]
        done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, cwd=self.root)
        done.said = " ".join((done.stdout + done.stderr).split())
        assert not check or done.returncode == 0, f"{words}: {done.said}"
        return done

    def launch(self, label, words, **options):
        with open(pathlib.Path(self.root, f"{label}.log"), "a") as log:
            words = list(map(str, words))
            self.processes[label] = subprocess.Popen(words, stdout=log, stderr=log, cwd=self.root, **options)

    def start(self, *nodes):
        for node in nodes:
            self.launch(node, self.command(node))

    def signal(self, number, *labels):
        for label in labels:
            self.processes[label].send_signal(number)

    def kill(self, *labels):
        self.signal(signal.SIGKILL, *labels)
        for label in labels:
            self.processes[label].wait()

    def pause(self, *labels):
        self.signal(signal.SIGSTOP, *labels)

    def resume(self, *labels):
        self.signal(signal.SIGCONT, *labels)

    def log(self, label):
        return pathlib.Path(self.root, f"{label}.log").read_text(errors="replace")
