"""N2641. `chain check` says "no mistake was seen" of tampered packets, if the chain gets a new key while it watches.

Promise (docs/reference/trying-a-chain.md): it "waits for that time's verdicts. If some packets were not judged, as
just after a change, it watches again", and "exits 1 if it saw a problem".

Trigger: `chain rotate-key` during the check. --control leaves that out."""

# Open: N2641
# Shows: by timing
import concurrent.futures
import time

from harness import CONTROL, chain, main, need, tampering


def scene(f):
    def count(kind):
        return sum(verdict["verdict"] == kind for verdict in f.verdicts())

    f.chains = chain(function=True)
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 5, 30, "verdicts")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(f.operator, "chain", "check", "web", "--for", "15s", check=False)
        time.sleep(4)
        if not CONTROL:
            f.operator("chain", "rotate-key", "web")
        time.sleep(3)
        f.harm = tampering(modify=0.2)
        assert not running.done()
    check = running.result()
    assert check.returncode in (0, 1), check.said
    need(lambda: count("tampered"), 20, "a finding")
    return check.returncode == 0, (
        f"expected exit 1, with {count('tampered')} tampered blocks; got exit {check.returncode}: {check.said}"
    )


main(scene)
