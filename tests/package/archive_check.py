"""The archive watches a chain in the kernel from an empty root, and then from another distribution's."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE / "tests/bugs/kernel"), str(SOURCE / "tests/push")]
from net import Job, chain, main, network, sh, start, tally, trickle  # noqa: E402
from receivers import Webhook, make_certificate  # noqa: E402
from testbed.reading import findings, seconds  # noqa: E402
from testbed.script import PROGRAM, wait_for  # noqa: E402

ROOT = Path("/dev/shm")  # It is mounted over, so that no clean-up can reach into its /proc and /sys.
FIRST, NEXT = "srv/any: folder;", "srv/next"
UNITS_CAPABILITIES = "+bpf,+net_admin,+perfmon,+sys_chroot"
INSIDE = [
    *f"env -i {shutil.which('setpriv')} --reuid 4242 --regid 4242 --clear-groups".split(),
    *f"--inh-caps {UNITS_CAPABILITIES} --ambient-caps {UNITS_CAPABILITIES} --no-new-privs".split(),
    *[shutil.which("chroot"), str(ROOT), "/opt/chainwitness/bin/chainwitness"],
]
SETTINGS = """data_dir = "."
groups = 1
replicas = 1
node = [{ role = "ledger" }, { role = "gateway" }, { role = "verifier" }, { role = "tagger" }, { role = "witness" },
        { role = "exit" }]
[[tenant]]
name = "acme"
"""
FOREIGN_OPENSSL = """config_diagnostics = 1
openssl_conf = start
[start]
providers = providers
[providers]
fips = fips
[fips]
activate = 1
"""


def run(*words, check=True):
    done = subprocess.run([*INSIDE, *words], capture_output=True, text=True, timeout=60)
    assert not check or done.returncode == 0, f"{words}: {done.stdout} {done.stderr}"
    return done


def put(path, text):
    (ROOT / path).parent.mkdir(parents=True, exist_ok=True)
    (ROOT / path).write_text(text)


def install(archive, folder):
    (ROOT / folder).mkdir(parents=True)
    subprocess.run(["tar", "-xf", archive, "--strip-components=1", "-C", ROOT / folder], check=True)
    (ROOT / "opt/new").symlink_to("/" + folder)
    (ROOT / "opt/new").rename(ROOT / "opt/chainwitness")


def check_papers(folder):
    listed = (folder / "share/licences/README").read_text()
    for library in (folder / "lib").glob("*.so*"):
        owners = sh(f"dpkg-query --search '*/x86_64-linux-gnu/{library.name}'")
        package = owners.split(":")[0]
        assert f"\n{package} " in listed and (folder / "share/licences" / package).stat().st_size, library
    for unit in "chainwitness.service", "chainwitness@.service":
        paths = re.findall(r"/(?:opt|usr)/\S+", (folder / "share/systemd" / unit).read_text())
        assert paths and all((folder / path.removeprefix("/opt/chainwitness/")).is_file() for path in paths), paths


def become_another_distribution(authority):
    """Its libraries and modules end any process that loads them, and its authorities are where Red Hat's are."""
    Path("fatal.c").write_text("__attribute__((constructor)) static void end(void) { __builtin_trap(); }")
    sh("gcc -shared -fPIC fatal.c -o fatal.so")
    for folder in "lib64", "usr/lib", "usr/lib/x86_64-linux-gnu":
        (ROOT / folder).mkdir(parents=True)
        for name in "libc.so.6", "libssl.so.3", "libnss_myhostname.so.2", "ld-linux-x86-64.so.2":
            shutil.copy("fatal.so", ROOT / folder / name)
    put("etc/nsswitch.conf", "".join(f"{name}: myhostname files\n" for name in ("hosts", "passwd", "services")))
    put("etc/hosts", "127.0.0.1 receiver.example\n")
    put("usr/lib/ssl/openssl.cnf", FOREIGN_OPENSSL)
    put("etc/pki/tls/certs/ca-bundle.crt", Path(authority).read_text())


def nodes_of(supervisor):
    lists = Path(f"/proc/{supervisor.pid}/task").glob("*/children")
    return {pid for path in lists for pid in path.read_text().split()}


def runs_only(folder, pids):
    """Whether those processes have no code from elsewhere."""
    try:
        maps = [line for pid in pids for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    except OSError:
        return False
    code = [line for line in maps if "x" in line.split()[1] and "/" in line]
    return code and all(f"/{folder}/" in line for line in code)


def verdicts():
    return [json.loads(line) for line in run("observe", "web", "--all", "--json").stdout.splitlines()]


def drop_five(told):
    clean = tally(verdicts()).get("clean", 0)
    wait_for(lambda: Job("client", trickle, 2).result() and tally(verdicts()).get("clean", 0) > clean, 90, "a MAC")
    Job("client", trickle, 0.1, 50, 6000).result()
    wait_for(lambda: findings(verdicts()) == {"drop at fw": told}, 30, f"{told} drops, and no other finding")


def test():
    os.umask(0o022)
    archive = sh(f"'{SOURCE}/packaging/archive/make.sh' '{Path(PROGRAM).parent}' .").strip()
    network()
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "fw")
    sh(f"""mount -t tmpfs -o size=16g,mode=755 none {ROOT}; cd {ROOT}; mkdir -p proc sys dev/net opt
        mount -t proc none proc; mount -t sysfs none sys
        mknod -m 666 dev/null c 1 3; mknod -m 666 dev/net/tun c 10 200""")
    put("chainwitness-data/chainwitness.toml", SETTINGS + chain())
    sh(f"chown -R 4242:4242 {ROOT}/chainwitness-data")
    install(archive, FIRST)
    check_papers(ROOT / FIRST)

    def is_healthy():
        assert up.poll() is None, Path("up.log").read_text()
        return run("status", "--check", check=False).returncode == 0

    with open("up.log", "w") as log:
        up = start([*INSIDE, "up"], stdout=log, stderr=log)
    wait_for(lambda: "is up" in Path("up.log").read_text() or up.poll() is not None, 60, "the nodes to start")
    wait_for(is_healthy, 60, "a healthy cluster")
    drop_five(5)
    first = nodes_of(up)
    assert len(first) == 4 and runs_only(FIRST, first)
    assert {Path(f"/proc/{pid}/comm").read_text() for pid in first} == {"chainwitness\n"}

    # An upgrade moves the link, and reloads.
    certificate = make_certificate("receiver", "DNS:receiver.example")
    become_another_distribution(certificate + ".crt")
    install(archive, NEXT)
    (log,) = (ROOT / "chainwitness-data/logs").glob("taps-*.log")
    reloaded = time.time()
    up.send_signal(signal.SIGUSR2)
    wait_for(lambda: len(now := nodes_of(up)) == 4 and not now & first and runs_only(NEXT, now), 60, "new nodes")
    wait_for(is_healthy, 60, "a healthy cluster")
    print(said := log.read_text())
    assert said.count("goes on with the logs of 1 of its 1 chains") == 3
    shutil.rmtree(ROOT / FIRST)

    hook = Webhook(certificate)
    origin = f"https://receiver.example:{hook.server_address[1]}"
    put("chainwitness-data/any.token", "any")
    asked = run("status", "--gateway", origin, "--token-file", "/chainwitness-data/any.token", check=False)
    assert "answered with status 501" in asked.stderr, asked
    run("push", "allow", "acme", "receiver.example", "127.0.0.1")
    run("push", "add", "hook", origin + "/", "--tenant", "acme")
    drop_five(10)
    wait_for(lambda: any(b'"drop"' in body for _, body in hook.requests), 30, "the incident to be pushed")
    # Only the chain's start, before its first packet, is a gap.
    unknown = [each for each in verdicts() if each.get("contents") == "unknown"]
    assert all(each["packets"] == 0 and seconds(each["last_time"]) < reloaded for each in unknown), unknown
    up.terminate()
    assert up.wait(30) == 0
    return False, f"{os.path.getsize(archive) >> 20} MiB"


main(test)
