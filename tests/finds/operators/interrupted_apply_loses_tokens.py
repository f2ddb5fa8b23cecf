"""H620. operations.md: "`chain apply` is repeatable ... It prints the tokens of new tenants". The cluster keeps
only their hashes.

Trigger: a file has 50 new tenants and 3,000 chains, and a tap is down, so with --wait each batch takes 6 s. The
operator presses Ctrl-C after the first batch has been answered, and applies the file again. --control: the first
run is left to end."""

# Open: H620
# Shows: by timing
import signal
import subprocess
import time

from harness import CONTROL, NEW, chain, main, table, wait


def scene(f):
    f.boot()
    f.stop("exit")
    file = f.root / "many.toml"
    file.write_text(
        "".join(table("tenant", name=f"t{n}") for n in range(50))
        + "".join(chain(tenant=f"t{n % 50}", name=f"c{n}", vni=1000 + n) for n in range(3000))
    )
    first = subprocess.Popen(
        [NEW, "chain", "apply", "--wait", file],
        cwd=f.root,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    assert wait(lambda: f.status().get("tenants") == 51, 30)
    time.sleep(9)
    if not CONTROL:
        first.send_signal(signal.SIGINT)
    printed = first.communicate(timeout=90)[0] + f.attempt("chain", "apply", file).stdout
    tokens = printed.count(" with token ")
    return tokens != 50, f"expected the tokens of the 50 new tenants from the two runs together; came {tokens}"


main(scene)
