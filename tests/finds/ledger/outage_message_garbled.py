"""H1123. With the ledgers down, commands say "this gateway any ledger node", and that they cannot reach a gateway
that answered.

Promise (docs/operations.md): each command "exits 2 with the cause on an error".

Trigger: every ledger node is stopped. With --control the gateway is stopped instead. """

# Open: H1123
# Shows: by timing
from harness import CONTROL, LEDGERS, main


def scene(f):
    f.boot()
    f.stop(*(["gateway"] if CONTROL else LEDGERS))
    done = f.operator("status", check=False)
    return (
        done.returncode != 2 or not done.said or "gateway any ledger" in done.said,
        f"expected a whole sentence with the cause; got {done.said!r}",
    )


main(scene)
