#!/usr/bin/env bash
# An autoscaler adds an instance on another server behind ECMP, and later takes the first away.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

chain_with() {
  { head_of_chain && one_tagger && one_exit && the_firewall && one_function ips s3 3 && function_of dpi "$@"; } | apply
}

grow() {
  chain_with dpi:s4:4 dpi2:s5:5
  steer ips 4 5
  sleep 8
}

shrink() {
  steer ips 5
  await "the last packets through s4" has_verdict_after "$(clock)" '.packets > 0'
  chain_with dpi2:s5:5
  sleep 5
}

build_provider witness:s5
guest dpi2 s5 5 1
chain_with dpi:s4:4
start_traffic
honest "an instance joins" grow
honest "an instance leaves" shrink
honest "it joins again" grow
caught s3 "iifname ips ether daddr set $(mac 1)" "reroute dpi"
