"""N2041. chains.md: a plain point "takes every frame, so no other chain can have that interface and direction on that
tap". Promise 9: a tenant reads only its own chains.

Trigger: after the backup, an interface passes from acme to bolt. After the restore the operator lists acme's chains
and applies the list, as the runbook's "Change a chain" does. --control: bolt got another interface."""

# Open: N2041
# Shows: by timing
import json
import time

from harness import CONTROL, Sender, kernel_chain, main, make_wire, wait


def restore(f):
    f.stop()
    f.run("restore", "monday.cwb", "--settings", f.settings, "--bundles", "restored")
    f.install(f.root / "restored")
    f.start()
    assert wait(lambda: "apply or remove each" in str(f.status().get("problems")), 40), f.status()


def scene(f):
    make_wire("a"), make_wire("b")
    wire = "b" if CONTROL else "a"
    f.tenants, f.chains = ["acme", "bolt"], kernel_chain("a", flows="connection")
    f.boot()
    f.run("backup", "monday.cwb")
    f.run("chain", "remove", "web")
    shop = kernel_chain(wire, tenant="bolt", name="shop", vni=200)
    assert wait(lambda: f.apply(shop, "--wait", check=False).returncode == 0, 40, 0.5)
    restore(f)
    assert wait(lambda: "bolt/shop" in str(f.status().get("problems")), 10)
    done = f.apply(f.run("chain", "list", "--tenant", "acme", "--toml").stdout, check=False)
    Sender(wire, source=77).stop(after=6)  # Only bolt's host 198.18.0.77 ever sends.
    time.sleep(5)
    named = [v for v in f.verdicts(token=f.token("acme")) if "198.18.0.77" in json.dumps(v)]
    still = "bolt/shop" in str(f.status().get("problems"))
    return named, (
        f"expected acme to read nothing of bolt's; apply gave {done.told}, {len(named)} of acme's verdicts give "
        f"bolt's addresses, and status {'still' if still else 'no longer'} names bolt's lost chain"
    )


main(scene)
