"""H605. settings.md: "`api_certificate`, `api_key`: Gateways: PEM files for clients, such as from a public
authority." install.md, Reaching a cluster: `--ca FILE` names the authority, and the default for `--gateway` is "The
data folder's gateways".

Trigger: the gateway has a certificate of the company's own authority, and a command in the set-up folder names that
with --ca. --control: it also gives the gateway's URL, the same one that the folder lists."""

# Open: H605
# Shows: by timing
from harness import CONTROL, FRONT, main, sh, wait


def scene(f):
    new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -x509 -days 2"
    sh(
        f"cd {f.root} && {new} -subj /CN=company -keyout company.key -out company.crt 2>/dev/null && "
        f"{new} -subj /CN=gateway -CA company.crt -CAkey company.key -addext subjectAltName=IP:{FRONT} "
        "-addext basicConstraints=CA:FALSE -keyout api.key -out api.crt 2>/dev/null"
    )
    f.nodes["gateway"] |= dict(api_certificate=str(f.root / "api.crt"), api_key=str(f.root / "api.key"))
    f.install(f.init())
    f.start()
    by_url = ["--gateway", (f.setup / "gateways").read_text().strip(), "--data-dir", f.setup]
    assert wait(lambda: f.attempt("status", "--check", "--ca", "company.crt", *by_url).returncode == 0, 45)
    done = f.attempt("status", "--ca", "company.crt", *(by_url if CONTROL else []))
    return (
        done.returncode != 0,
        f"expected `status --ca company.crt` to work in the set-up folder; came {done.told[:170]}",
    )


main(scene)
