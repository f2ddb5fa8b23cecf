"""N2646. The time from a restore until a lost chain is added again has no record, and its export checks as whole.

Promise (docs/reference/export.md): "If the ledger itself may not have had the whole period, the summary ends with
`INCOMPLETE`". The requirements: what passes unlogged gets an `unverifiable` record.

Trigger: the chain was added after the backup. With --control it was only changed after it."""

# Open: N2646
# Shows: by timing
import json
import time

from harness import CONTROL, Sender, drop_on_wires, kernel_chain, main, make_wire, wait


def now():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def scene(f):
    make_wire("a")
    f.chains = kernel_chain(mac_bits=64) if CONTROL else ""
    f.boot()
    Sender("a")
    f.run("backup", "monday.cwb")
    f.apply(kernel_chain(), "--wait")
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()
    assert wait(lambda: "acme/web" in str(f.status().get("problems")), 40)
    time.sleep(8)
    since = now()
    drop_on_wires(3)
    until = now()
    time.sleep(6)
    f.apply(kernel_chain(), "--wait")
    time.sleep(5)
    assert f.healthy()
    (f.root / "signer").write_text(f.run("signer").stdout)
    f.run("export", "web", "--since", since, "--until", until, "--out", "gap.jsonl")
    check = f.attempt("check-export", "gap.jsonl", "--signer", "signer")
    assert check.returncode in (0, 3), check.said
    read = json.loads(f.http(f"/v1/chains/web/verdicts?since={since}&until={until}")[1])
    return check.returncode == 0, f"expected INCOMPLETE; a read has lost={read.get('lost')}, and the check {check.told}"


main(scene)
