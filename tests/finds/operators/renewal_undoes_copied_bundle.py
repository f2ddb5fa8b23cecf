"""H606. install.md, Certificates: "A renewal never undoes a bundle that you have copied and not yet restarted." A
bundle is good for the certificates' whole life ("Start the machine within a week").

Trigger: a verifier's `capacity_pps` is raised. Its bundle is copied when just over half of that life has passed
(the fourth day, of a week), and the verifier is restarted well before the life ends. --control: the bundle is
copied at once, and restarted at the same time."""

# Open: H606
# Shows: by timing
import time

from harness import CONTROL, main, wait

LIFE = 60


def scene(f):
    f.head += f'certificate_life = "{LIFE}s"\n'
    f.boot()
    f.nodes["verifier"]["capacity_pps"] = 2_000_000
    bundles, made = f.init(), time.monotonic()
    time.sleep(0 if CONTROL else 0.52 * LIFE)
    f.install(bundles, "verifier")
    time.sleep(made + 0.8 * LIFE - time.monotonic())
    f.stop("verifier")
    f.start("verifier")
    joined = wait(lambda: f.node("verifier")["record"]["spec"].get("capacity_pps") == 2_000_000, 8)
    return (
        not joined,
        (
            f"expected the verifier to start from its copied bundle; it joined: {joined}; exited: {f.dead()}; "
            f"its log ends: {f.log('verifier').splitlines()[-1][-190:]}"
        ),
    )


main(scene)
