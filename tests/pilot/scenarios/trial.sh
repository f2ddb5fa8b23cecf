#!/usr/bin/env bash
# A chain is staged with five mistakes. `chain check` names each, and its tenant sees none of that.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
router_on s4 40 4
steer ips 40
inside fw nft 'add rule ip fw forward icmp type echo-request drop'
cw tenant rotate-token acme --json | jq -r '.tokens[0].token' >acme.token
as_tenant() { cw "$@" --token-file acme.token; }
problems() { { cw chain check web --for 1s --json || :; } | jq -c '[.problems[] | [.kind, .where, .lines[]]]'; }
has_problems() { problems | tee /dev/stderr | grep -xF "$1"; }
mend() { sed "$@" chain.toml >mended.toml && apply <mended.toml; }

{
  head_of_chain && echo 'staged = true' && one_tagger && one_exit
  one_function fw s2 22
  one_function ips s3 3 | sed 's/ips:tx/ips:RX/; s/ips:rx/ips:tx/; s/RX/rx/'
  one_function dpi s4 4 | sed 's/dpi:rx/dip:rx/'
} | apply
ask client
start client ping -nq -i 0.05 "$server"
await "the wrong points" has_problems "$(jq -cn --arg fw "$(mac 2)" --arg ips "$(mac 3)" '[
  ["wrong_address", "fw", "enters = [\"fw:tx mac \($fw)\"]"],
  ["swapped_directions", "ips", "enters = [\"ips:tx mac \($ips)\"]", "leaves = [\"ips:rx\"]"],
  ["missing_interface", "dpi", "leaves = [\"dpi:rx\"]"]]')"
mend "s/$(mac 22)/$(mac 2)/; s/ips:rx mac/ips:TX mac/; s/ips:tx/ips:rx/; s/TX/tx/; s/dip:/dpi:/"
await "the routed link" has_problems '[["routed_link","dpi","routed = true"]]'
mend '/dpi:rx/a routed = true'
await "the lacking permission" has_problems '[["lacking_permission","fw","may_drop = true"]]'
mend '/fw:rx/a may_drop = true'
await "a check that passes" cw chain check web --for 1s

read_verdicts
expect "the operator's verdicts" "$(verdicts 'any(.verdict == "tampered")')" true
as_tenant observe web --all 2>refusal && die "the tenant read a staged chain"
grep -q "no chain named 'web'" refusal || die "$(cat refusal)"

sed /staged/d chain.toml >live.toml
expect "the difference" "$(cw chain apply --dry-run live.toml | grep '^[-+]')" '- staged = true'
expect "after a dry run" "$(cw chain list --json | jq '.chains[0].spec.staged')" true
apply <live.toml
await "a sound block" has_verdict_after "$(clock) + 2" '.verdict == "clean" or .contents == "intact"'
honest "once it is live" sleep 3
expect "the tenant's incidents" "$(as_tenant incidents --json | jq -s 'map(select(.type == "tampering")) | length')" 0
caught s4 "iifname vx0 $alter" "modify ips>dpi"
