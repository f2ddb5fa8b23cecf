"""N2841. A new retention time does not erase the older verdicts of an idle or removed chain.

Promise (docs/reference/operations.md): `retention 30d` "erases older verdicts at once".

Trigger: the time is set once the verdicts are twice that old. With --control it is set before they are saved."""

# Open: N2841
from harness import CONTROL, chain, main, need, say, time, wait


def scene(f):
    def kept():
        return {name: sum(v["packets"] > 0 for v in f.verdicts(name)) for name in ("idle", "gone")}

    f.chains = chain("idle", 100) + chain("gone", 101)
    f.boot()
    if CONTROL:
        f.operator("retention", "30s", "--yes")
    f.traffic((100, 101))
    need(lambda: min(kept().values()) >= 8, 30, "verdicts")
    f.vnis = []
    f.operator("chain", "remove", "gone")
    time.sleep(75)
    before = kept()
    f.operator("retention", "30s", "--yes")
    began = time.monotonic()
    wait(lambda: not any(kept().values()), 20)
    after = kept()
    if wait(lambda: not any(kept().values()), 30):
        say(f"none was left {time.monotonic() - began:.0f} s after the command")
    return any(after.values()), f"expected none of 75 s old under `retention 30s`; of {before}, {after} stayed"


main(scene)
