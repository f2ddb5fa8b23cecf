"""H505. A backup taken from a machine with a fast clock makes a signed export hide what the restore lost.

Promise (docs/backup.md, "What readers see"): "every other read whose period reaches back to the restore says `lost`
too: of incidents, of a removed chain, and from the start of a chain that was added later." And docs/export.md,
"Checking": "If the ledger itself may not have had the whole period, the summary ends with `INCOMPLETE`".

Trigger: `backup` runs on a machine whose clock is an hour ahead; all the cluster's clocks are right. A chain is
then added and tampered with, the backup is restored, and the chain is added again. The tenant exports the lost
period. With --control the backup's clock is right. """

# Open: H505
# Shows: by timing
import time

from harness import CONTROL, LEDGERS, chain, faked, main, need, say, tampering


def scene(f):
    def now():
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

    f.boot()
    f.operator("backup", "monday.cwb", env=faked(0 if CONTROL else 3600))
    time.sleep(1)
    since = now()
    (f.root / "shop.toml").write_text(chain("shop", 101, function=True))
    f.operator("chain", "apply", "shop.toml")
    f.harm = tampering(modify=0.05)
    f.traffic([101])
    need(lambda: any(v["findings"] for v in f.verdicts("shop")), 30, "a finding")
    time.sleep(1)
    until = now()
    f.vnis = []
    f.stop(*LEDGERS, kill=True)
    f.change_over(f.restore("monday.cwb").bundles)
    need(lambda: f.operator("chain", "apply", "shop.toml", check=False).returncode == 0, 20, "the chain")
    time.sleep(10)

    f.operator("export", "shop", "--since", since, "--until", until, "--out", "shop.jsonl")
    (f.root / "signer").write_text(f.operator("signer").stdout)
    done = f.run("check-export", "shop.jsonl", "--signer", "signer", check=False)
    assert done.returncode in (0, 3), done.said
    say(done.said[:260])
    (record,) = [v for v in f.verdicts() if v.get("reason") == "verdicts_lost"]
    say(
        f"it is {now()}; the record of the loss ends at {record['last_time']}; incidents since=2s say lost:",
        f.must("/v1/incidents?since=2s").get("lost", False),
    )
    return (
        done.returncode == 0,
        (
            "expected the export of a period whose findings the restore lost to be INCOMPLETE (exit 3); "
            f"check-export exits {done.returncode}"
        ),
    )


main(scene)
