"""H502. After a restore, `backup --since` leaves out verdicts that the earlier backup does not have.

Promise (docs/backup.md, "Taking a backup"): "The file holds every verdict and setting that was saved before the command
began", and "With `--since`, it leaves out the verdicts that an earlier backup has".

Trigger: retention erases a quiet chain's oldest verdicts between Monday's backup and Tuesday's. The operator gets them
back by restoring Monday's, and sets the retention to `forever`. The nightly job goes on: Wednesday's is taken
`--since` Tuesday's. With --control it is taken `--since` Monday's. Refusing that base would be right too.
"""

# Open: H502
# Shows: by timing
import time

from harness import CONTROL, LEDGERS, main, say, wait


def scene(f):
    f.boot()
    f.operator("retention", "30s", "--yes")
    # A window closes 30 s after its first verdict, and is erased 40 s after that. Two bursts make two windows.
    f.traffic()
    time.sleep(4)
    f.vnis = []
    time.sleep(33)
    f.vnis = [100]
    time.sleep(3)
    f.vnis = []
    time.sleep(4)
    f.operator("retention", "8s", "--yes")  # Closes the second window, some seconds before the first is due.
    time.sleep(6)
    f.operator("retention", "forever")
    monday = f.verdicts()
    assert monday and monday[0]["sequence"] == 0, "retention came too early"
    f.operator("backup", "monday.cwb")

    for seconds in range(14, 0, -2):  # Stands for a day's passing.
        f.operator("retention", f"{seconds}s", "--yes")
        if wait(lambda: f.must("/v1/chains/web/verdicts?limit=1").get("expired"), 20, 0.05):
            break
    f.operator("retention", "forever")
    tuesday = f.verdicts()
    assert 0 < len(tuesday) < len(monday), f"retention left {len(tuesday)} of {len(monday)}"
    f.operator("backup", "tuesday.cwb")
    say(f"Monday's backup has {len(monday)} verdicts, and Tuesday's the last {len(tuesday)} of them")

    f.stop(*LEDGERS)
    f.change_over(f.restore("monday.cwb").bundles)
    assert f.verdicts()[: len(monday)] == monday, "Monday's backup did not come back whole"
    base = "monday.cwb" if CONTROL else "tuesday.cwb"
    done = f.operator("backup", "wednesday.cwb", "--since", base, check=CONTROL)
    say(done.said)
    if done.returncode != 0:
        assert base in done.said, done.said
        return False, "expected a whole backup or a refusal of its base; it was refused"

    f.stop(*LEDGERS)
    f.change_over(f.restore("monday.cwb", "tuesday.cwb", "wednesday.cwb").bundles)
    wait(lambda: f.ask("/v1/chains/web/verdicts")[0] == 200, 8)
    code, body = f.ask("/v1/chains/web/verdicts?limit=10000")
    got = body.get("verdicts", [])
    return got[: len(monday)] != monday, (
        f"expected the {len(monday)} verdicts that were shown when Wednesday's backup was taken; the read gives"
        f" {code} with {sum(v in got for v in monday)} of them, and `expired` is {body.get('expired', False)} "
        + body.get("error", "")
    )


main(scene)
