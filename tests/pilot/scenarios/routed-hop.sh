#!/usr/bin/env bash
# A server routes the packets to its function, as with OVN or Calico.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
router_on s4 40 4
steer ips 40

{
  head_of_chain && one_tagger && one_exit && the_firewall && one_function ips s3 3
  one_function dpi s4 4 && echo 'routed = true'
} | apply
start_traffic
honest "a routed hop" sleep 8
caught s4 "iifname vx0 $alter" "modify ips>dpi"
