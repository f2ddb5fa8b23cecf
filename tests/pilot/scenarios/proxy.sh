#!/usr/bin/env bash
# dpi ends iperf3's connections and opens its own. Its licence does not cover the UDP that it is only meant to route.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
proxy_in dpi
inside fw ip route add "$(address 4)" via "$(address 3)"
{
  head_of_chain && one_tagger && one_exit && the_firewall && one_function ips s3 3
  one_function dpi s4 4 && proxy_rights
} | apply
start_traffic
honest "through the proxy" sleep 8
expect "the proxy sends" "$(verdicts 'any(.policy_sends > 0)')" true

inside dpi nft "add chain ip proxy forward { type filter hook forward priority filter; }
  add rule ip proxy forward udp dport 6090 $alter"
inside client bash -c "echo secret >/dev/udp/$server/6090"
is_the_deed "modify dpi"
