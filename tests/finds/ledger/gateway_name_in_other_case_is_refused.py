"""N2686. An operator's command refuses a sound gateway whose name is spelled in another letter case.

Promise (docs/reference/install.md): `--gateway URL` and `--ca FILE` reach a cluster. Host names know no case.

Trigger: the settings say GW1.test, and the URL gw1.test. With --control both say GW1.test."""

# Open: N2686
# Shows: by timing
import subprocess

from harness import CONTROL, main


def scene(f):
    subprocess.run(["ip", "address", "add", "192.0.2.7", "dev", "lo"], check=True)
    (f.root / "hosts").write_text("127.0.0.1 localhost\n192.0.2.7 gw1.test\n")
    subprocess.run(["mount", "--bind", f.root / "hosts", "/etc/hosts"], check=True)
    f.nodes["second"] = dict(role="gateway", host="GW1.test", port=7700)
    f.boot()
    url = "https://GW1.test:7702" if CONTROL else "https://gw1.test:7702"
    flags = ["--gateway", url, "--ca", "setup/ca.crt", "--token-file", "setup/operator.token"]
    done = f.run("tenant", "list", *flags, check=False)
    return "its proof" in done.said, f"expected the tenants; got: {done.said}"


main(scene)
