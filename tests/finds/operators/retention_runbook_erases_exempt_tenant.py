"""N2047. operations.md: a tenant's own retention time may be "longer or shorter". runbooks.md, "A ledger disk is
filling", gives `retention 30d` and then `retention 400d --tenant acme`.

Trigger: the runbook's two commands, in its order, with a ledger's tick between them. One second stands for 30 days.
--control: the tenant's time comes first."""

# Open: N2047
# Shows: by timing
import pathlib
import re
import time

from harness import CONTROL, Receiver, Sender, main

RUNBOOKS = pathlib.Path(__file__).resolve().parents[3] / "docs" / "runbooks.md"


def scene(f):
    lines = re.findall(r"^ +chainwitness retention (\d+d.*)$", RUNBOOKS.read_text(), re.MULTILINE)
    steps = [("400d", "--tenant", "acme") if "--tenant" in line else ("1s", "--yes") for line in lines]
    assert len(set(steps)) == 2, lines
    f.boot()
    Receiver()
    f.run("retention", "20s", "--yes")  # The tick at 30 s closes the verdicts' window, as an hour's age would.
    Sender().stop(after=3)
    time.sleep(32)
    f.run("retention", "forever")
    shown = f.verdicts()
    assert shown and shown[0]["sequence"] == 0
    first, second = sorted(steps, reverse=True) if CONTROL else steps
    f.run("retention", *first)
    time.sleep(30)
    f.run("retention", *second)
    kept = f.verdicts()
    gone = [verdict for verdict in shown if verdict not in kept]
    return gone, f"expected acme's {len(shown)} verdicts to be kept for 400 days; {len(gone)} were erased"


main(scene)
