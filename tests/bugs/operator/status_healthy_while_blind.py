"""A chain's exit is to watch an interface that does not exist. With --control it exists."""

# Fixed: F24

import subprocess
import time

from fleet import CONTROL, EDGE, chain, main


def scene(f):
    subprocess.run("ip link add in0 type veth peer name in1".split(), check=True)
    if CONTROL:
        subprocess.run("ip link add out0 type veth peer name out1".split(), check=True)
    f.chains = chain().replace('egress = "127.0.0.1:9000"', 'tagger_at = ["in0:rx"]\nexit_at = ["out0:rx"]')
    f.install(f.init())
    f.start()
    f.healthy(15)
    time.sleep(8)
    code, why = f.get("/healthz", EDGE, 7301)
    status = f.operator("status", "--check", check=False)
    print(status.stdout)
    return (
        code != 200 and status.returncode == 0,
        (
            f"the exit's /healthz: {code} {why.strip()}; `status --check` exits {status.returncode}:"
            f" {status.stdout.splitlines()[2]}"
        ),
    )


main(scene)
