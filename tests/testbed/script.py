"""A script's own life: its namespaces, its waits and its exit code. See tests/bugs/README.md."""

import os
import subprocess
import sys
import threading
import time
import traceback

PROGRAM = os.environ["CHAINWITNESS"] = os.path.abspath(os.environ["CHAINWITNESS"])
CONTROL = "--control" in sys.argv


def isolate():
    """Starts the script again in network and mount namespaces of its own. Needs root."""
    if "TESTBED_ISOLATED" not in os.environ:
        os.environ["TESTBED_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def shell(*words, text=None):
    """Runs a program, which must succeed, with `text` as its input. Returns its output."""
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, input=text)
    assert done.returncode == 0, (words, done.stdout, done.stderr)
    return done.stdout


def outcome_of(job):
    """`job` returns whether the fault stands, alone or with what it saw. Returns the exit code."""
    try:
        result = job()
    except Exception:
        traceback.print_exc()
        print("the harness failed")
        return 2
    stands, seen = result if isinstance(result, tuple) else (result, "")
    print(("FAULT: " if stands else "ok: ") + str(seen))
    return int(bool(stands))


def wait(test, seconds, step=0.25):
    """Returns the first true result of test(), or its last."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(step)
    return result


def wait_for(test, seconds, what):
    result = wait(test, seconds, 0.1)
    assert result, f"waited in vain for {what}"
    return result


def paced(rate, seconds):
    """Yields 0, 1, 2 and so on, evenly."""
    start = time.monotonic()
    for serial in range(int(rate * seconds)):
        if (early := start + serial / rate - time.monotonic()) > 0:
            time.sleep(early)
        yield serial


def thread(job, *arguments):
    started = threading.Thread(target=job, args=arguments, daemon=True)
    started.start()
    return started
