"""H720. With the company's issuing authority, and not its root, in `--receiver-ca`, a destination is accepted and
never gets an incident.

Promise (push.md): "The receiver's certificate must name its host, and come from `--receiver-ca`". `sign-in set
--provider-ca` takes the same file. Trigger: the authority that signed the receiver's certificate is itself signed
by a root. Control: it is its own root. """

# Open: H720
# Shows: by timing
import subprocess
import time

from harness import CONTROL, Provider, Webhook, harm, main


def body(cluster):
    token = cluster.tenant_with_traffic()
    cluster.certificate()
    if not CONTROL:
        subprocess.run(
            (
                "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=root -keyout root.key -out root.pem &&"
                " openssl req -x509 -key ca.key -days 2 -subj /CN=authority -CA root.pem -CAkey root.key -out ca.pem &&"
                " cat ca.pem >> leaf.pem"
            ),
            shell=True,
            check=True,
            capture_output=True,
            cwd=cluster.folder.name,
        )
    Provider(cluster).set_for(token, "read:groups=network")
    hook = Webhook(cluster)
    code, _, error = cluster.cli(token, "push", "add", "pager", hook.url, "--receiver-ca", cluster.certificate())
    if code != 0 and "root" in error:
        return False, f"expected a push or a refusal that asks for the root; got {error}"
    assert code == 0, error
    harm()
    time.sleep(15)
    return (
        not hook.got,
        (
            f"expected the incident; {len(hook.got)} came, and `push list` says"
            f" '{cluster.must(token, 'push', 'list').splitlines()[1].split('  ')[-1]}'"
        ),
    )


main(body)
