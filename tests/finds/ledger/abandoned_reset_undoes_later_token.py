"""N2640. A `reset-operator-token` that was given up takes effect later, and ends a token that was confirmed since.

Promise (docs/reference/operations.md): a change "whose client hung up, may have been made. It is never made after a
change that you begin later, so give it again, or give another."

Trigger: the first reset, on a ledger machine that is cut off, gets Ctrl-C. With --control it runs until it fails."""

# Open: N2640
# Shows: by timing
import signal
import subprocess
import time

from harness import CONTROL, LEDGERS, NEW, main, need, wait


def scene(f):
    def answer_to(name):
        return f.ask("/v1/operator/tenants", token=(f.root / name).read_text().strip())[0]

    f.boot()
    leaders = {group["leader"] for group in f.status()["groups"]}
    lone = next(node for node in LEDGERS if node not in leaders)
    others = [node for node in LEDGERS if node != lone]
    f.cut([lone], others)
    f.cut([node for node in f.nodes if node != lone], [lone])
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job's children would ignore it.
    first = subprocess.Popen([NEW, "reset-operator-token", "first.token", "--data-dir", f.folder(lone)], cwd=f.root)
    time.sleep(5)
    if not CONTROL:
        first.send_signal(signal.SIGINT)
    assert first.wait(40) != 0
    f.on(others[0], "reset-operator-token", "second.token")
    need(lambda: answer_to("second.token") == 200, 20, "the second token")
    time.sleep(20)  # Longer than any request of the first is tried.
    f.mend()
    ended = wait(lambda: answer_to("second.token") == 401, 25)
    return ended, (
        f"expected the second, confirmed token to go on working; it gets {answer_to('second.token')},"
        f" and the abandoned one {answer_to('first.token')}"
    )


main(scene)
