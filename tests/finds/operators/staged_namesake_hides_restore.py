"""N2052. backup.md: "every other read whose period reaches back to the restore says `lost` too: of incidents, of a
removed chain".

Trigger: the backup has a removed chain, and a staged one of the same name. That goes live and has findings, which the
restore loses. --control: the backup is taken before the staging."""

# Open: N2052
# Shows: by timing
import json
import time

from harness import CONTROL, Sender, drop_on_wires, kernel_chain, main, make_wire, wait


def scene(f):
    make_wire("a")
    f.chains = kernel_chain()
    f.boot()
    f.run("chain", "remove", "web")
    assert wait(lambda: "closing" not in f.run("chain", "list", "--removed").stdout, 40, 1)
    steps = [lambda: f.apply(kernel_chain(staged=True), "--wait"), lambda: f.run("backup", "monday.cwb")]
    for step in reversed(steps) if CONTROL else steps:
        step()
    f.apply(kernel_chain(), "--wait")
    sender = Sender("a")
    time.sleep(2)
    drop_on_wires(2)
    sender.stop()
    assert wait(lambda: any(v["verdict"] == "tampered" for v in f.verdicts(token=f.token("acme"))), 15)
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()

    def read():
        code, body = f.http("/v1/chains/web/verdicts", token=f.token("acme"))
        return code == 200 and json.loads(body)

    assert wait(read, 40)
    time.sleep(3)
    answer = wait(read, 10)
    del answer["verdicts"]
    return not answer.get("lost"), f"expected `lost`, since the tenant's findings on web are gone; came {answer}"


main(scene)
