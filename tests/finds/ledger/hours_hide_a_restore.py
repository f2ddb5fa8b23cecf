"""H506. The hourly counts of a chain that was added again do not say that a restore lost its findings.

Promise (docs/backup.md, "What readers see"): "every other read whose period reaches back to the restore says `lost`
too: of incidents, of a removed chain, and from the start of a chain that was added later." And docs/api.md,
"Hours": verdicts "that a restore lost are one of its hour's `gaps`".

Trigger: a chain is added and tampered with after the backup, the backup is restored, and the chain is added again,
as the manual says. With --control there is no restore. """

# Open: H506
# Shows: by timing
import time

from harness import CONTROL, LEDGERS, chain, main, need, say, tampering


def scene(f):
    f.boot()
    f.operator("backup", "monday.cwb")
    (f.root / "shop.toml").write_text(chain("shop", 101, function=True))
    f.operator("chain", "apply", "shop.toml")
    f.harm = tampering(modify=0.05)
    f.traffic([101])

    def hours():
        return f.must("/v1/chains/shop/hours?since=2h")

    def found(answer):
        return sum(hour["found"]["modify"] for hour in answer["hours"])

    def gaps(answer):
        return sum(hour["total"]["gaps"] for hour in answer["hours"])

    need(lambda: found(hours()), 30, "a finding")
    f.harm, f.vnis = tampering(), []
    before = hours()
    if not CONTROL:
        f.stop(*LEDGERS, kill=True)
        f.change_over(f.restore("monday.cwb").bundles)
        need(lambda: f.operator("chain", "apply", "shop.toml", check=False).returncode == 0, 20, "the chain")
    time.sleep(4)
    f.vnis = [101]
    time.sleep(6)
    after = hours()
    verdicts, marks = f.listing("/v1/chains/shop/verdicts?since=2h", "verdicts")
    other_gaps = sum(v.get("range", [0, 0])[1] is None and v.get("reason") != "verdicts_lost" for v in verdicts)
    say("the verdicts say", marks, [(v.get("reason"), v.get("range")) for v in verdicts if v.get("reason")])
    say(f.operator("hours", "shop", "--since", "2h").said)
    told = after.get("lost") or gaps(after) > other_gaps
    return (
        found(after) < found(before) and not told,
        (
            f"expected the hours to hold the {found(before)} modified packets, or to say `lost`, or to count a gap for"
            f" the loss; they hold {found(after)}, `lost` is {after.get('lost')}, and {gaps(after) - other_gaps} gaps"
            " stand for it"
        ),
    )


main(scene)
