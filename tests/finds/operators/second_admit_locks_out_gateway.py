"""H1120. Letting a removed node back puts its server's running nodes out, the only gateway too, if that server was
ever expelled.

Promise (docs/install.md): "The cluster refuses an expulsion that would cost a group its majority, or leave no
gateway." Of `admit` it says that older certificates "stay refused"; this one was not refused before.

Trigger: the gateway's server was once expelled and admitted. Later a verifier on it is removed, and let back with
`server admit`. With --control the server was never expelled. """

# Open: H1120
# Shows: by timing
import time

from harness import CONTROL, FRONT, FRONT2, main


def scene(f):
    f.nodes |= {"gateway-2": dict(role="gateway", host=FRONT2), "extra": dict(role="verifier", host=FRONT)}
    f.boot()
    if not CONTROL:
        f.attempt("server", "expel", FRONT)
        f.stop("gateway", "extra")
        f.run("server", "admit", FRONT, f.settings)
        f.install(f.init(), "gateway")
        f.start("gateway", "extra")
        assert f.healthy()
    f.stop("gateway-2")
    f.attempt("node", "remove", "gateway-2")
    del f.nodes["gateway-2"]
    f.stop("extra")
    f.attempt("node", "remove", "extra")
    assert f.healthy()
    done = f.attempt("server", "admit", FRONT, f.settings)
    time.sleep(10)
    code, _ = f.http("/v1/chains/web/verdicts", token=f.token("acme"))
    return (
        code != 200,
        (
            f"expected a refusal, or the only gateway to serve on; admit gave exit {done.returncode}, and a tenant's"
            f" read gets {code}"
        ),
    )


main(scene)
