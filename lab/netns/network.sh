#!/usr/bin/env bash
# Builds or removes one of the manual's two networks, as namespaces named PREFIX-*. Needs root.
# Usage: lab/netns/network.sh watched|up|real|switch|down [PREFIX].
#
# `watched` is for taps in the kernel. Its functions are routers on one bridge, and each sends to the next:
#
#   client ---+               +--- firewall
#             +--- edge --- taps --- ips
#   server ---+               +--- router1, router2
#
# `up` is for inline taps, and `real` adds the functions of real.sh to it:
#
#   client ---+                                          +--- firewall
#             +--- edge ==== VXLAN ==== taps ==== VXLAN =+
#   server ---+
set -euo pipefail

here=$(dirname "$(realpath "$0")")
prefix=${2:-cw}
names=(client server edge taps firewall)
more_names=(ips bridge bridge2)
routers=(router1 router2)
edge_mac=02:00:00:00:00:01
firewall_mac=02:00:00:00:00:02

inside() { ip netns exec "$prefix-$1" "${@:2}"; }

# wire A ADDRESS B ADDRESS MTU: each end is named after the namespace that it leads to.
wire() {
  ip link add name "to-$3" netns "$prefix-$1" mtu "$5" type veth peer name "to-$1" netns "$prefix-$3" mtu "$5"
  inside "$1" ip address add "$2" dev "to-$3"
  inside "$3" ip address add "$4" dev "to-$1"
  inside "$1" ip link set "to-$3" up
  inside "$3" ip link set "to-$1" up
}

# tunnel NAMESPACE TAP PORT OWN_MAC NEXT_MAC: a router's way into the chain. 169.254.0.1 stands for whatever
# is next on it.
tunnel() {
  inside "$1" sysctl -qw net.ipv4.ip_forward=1
  inside "$1" ip link add name chain address "$4" mtu 1450 type vxlan id 100 remote "$2" dstport "$3" nolearning
  inside "$1" ip link set chain up
  inside "$1" ip neighbour add 169.254.0.1 lladdr "$5" dev chain
  inside "$1" nft -f "$here/any-address.nft"
}

add() {
  for name in "$@"; do
    ip netns add "$prefix-$name"
    # A function whose redirects or IPv6 discovery leave the chain is injecting packets.
    inside "$name" sysctl -qwe net.ipv4.conf.{all,default}.{send_redirects,rp_filter}=0 \
      net.ipv6.conf.default.disable_ipv6=1
    inside "$name" ip link set lo up
  done
}

# The edge steers both directions into the chain, by table 100, and routes what comes out of it as usual.
tenant() {
  add "${names[@]}"
  wire client 192.0.2.2/24 edge 192.0.2.1/24 1450
  wire server 198.51.100.2/24 edge 198.51.100.1/24 1450
  inside client ip route add default via 192.0.2.1
  inside server ip route add default via 198.51.100.1
  for host in {10..29}; do inside server ip address add "198.51.100.$host/24" dev to-edge; done
  inside edge ip rule add iif to-client table 100
  inside edge ip rule add iif to-server table 100
}

# plug NAMESPACE HOST NEXT...: it becomes 10.200.1.HOST on the bridge, and spreads its packets over those.
plug() {
  local next ways=()
  ip link add name "to-$1" netns "$prefix-taps" type veth peer name to-taps netns "$prefix-$1" \
    address "02:00:00:00:01:0$2"
  inside taps tc qdisc add dev "to-$1" clsact
  inside taps ip link set "to-$1" master switch up
  inside taps bridge fdb replace "02:00:00:00:01:0$2" dev "to-$1" master static # Or it would flood, and so reroute.
  inside "$1" sysctl -qw net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1
  inside "$1" ip address add "10.200.1.$2/24" dev to-taps
  inside "$1" ip link set to-taps up
  for next in "${@:3}"; do ways+=(nexthop via "10.200.1.$next"); done
  if (($# > 2)); then inside "$1" ip route add default "${ways[@]}"; fi
}

watched() {
  tenant
  add ips "${routers[@]}"
  inside taps sysctl -qwe net.bridge.bridge-nf-call-iptables=0
  inside taps ip link add name switch address 02:00:00:00:01:01 up type bridge mcast_snooping 0
  inside taps ip address add 10.200.1.1/24 dev switch
  plug edge 2
  plug firewall 3 4
  plug ips 4 5 6
  plug router1 5 2
  plug router2 6 2

  inside edge ip route add default via 10.200.1.3 table 100

  inside firewall nft -f "$here/real-firewall.nft"
  inside firewall sysctl -qw net.ipv4.icmp_ratelimit=0
  inside firewall ip address add 203.0.113.1/32 dev lo
  inside edge ip route add 203.0.113.1 via 10.200.1.3
}

up() {
  tenant
  wire taps 10.200.1.1/24 edge 10.200.1.2/24 1500
  wire taps 10.200.2.1/24 firewall 10.200.2.2/24 1500
  tunnel edge 10.200.1.1 4789 "$edge_mac" "$firewall_mac"
  inside edge ip route add default via 169.254.0.1 dev chain onlink table 100

  # The firewall routes all that it lets through back to its witness.
  tunnel firewall 10.200.2.1 4790 "$firewall_mac" "$edge_mac"
  inside firewall ip route add default via 169.254.0.1 dev chain onlink
  inside firewall nft -f "$here/firewall.nft"
}

# The edge sends on VNI 101 from now on, and still takes what comes back on 100.
switch() {
  inside edge ip link add name chain2 address "$edge_mac" mtu 1450 up \
    type vxlan id 101 remote 10.200.1.1 dstport 4789 nolearning
  inside edge ip neighbour add 169.254.0.1 lladdr "$firewall_mac" dev chain2
  sed 's/"chain"/"chain2"/; s/any_address/any_address2/' "$here/any-address.nft" | inside edge nft -f -
  inside edge ip route replace default via 169.254.0.1 dev chain2 onlink table 100
}

# bridge NAMESPACE LINK: it takes packets on one VXLAN device, and returns them from another.
bridge() {
  wire taps "10.200.$2.1/24" "$1" "10.200.$2.2/24" 1500
  inside "$1" ip route add default via "10.200.$2.1"
  inside "$1" ip link add name both up type bridge mcast_snooping 0
  inside "$1" ip link add name inward mtu 1450 master both up type vxlan id 100 dstport 4791 nolearning
  inside "$1" ip link add name chain mtu 1450 master both up type vxlan id 100 remote 10.200.4.1 dstport 4793 nolearning
}

real() {
  add "${more_names[@]}"

  # Every router answers every probe, and takes its own answers when they come around the chain.
  for name in edge firewall ips; do
    inside "$name" sysctl -qw net.ipv4.icmp_ratelimit=0 net.ipv4.conf.all.accept_local=1
  done

  # The firewall hides the client behind an address of its own, and cuts fragments shorter than they came.
  inside firewall nft delete table inet firewall
  inside firewall nft -f "$here/real-firewall.nft"
  inside firewall ip address add 203.0.113.1/32 dev chain
  inside firewall ip route replace default via 169.254.0.1 dev chain onlink mtu 1300
  inside firewall ip route add 169.254.9.9 dev chain
  inside edge ip route add 203.0.113.1 via 169.254.0.1 dev chain onlink

  wire taps 10.200.3.1/24 ips 10.200.3.2/24 1500
  tunnel ips 10.200.3.1 4792 02:00:00:00:00:03 "$edge_mac"
  inside ips ip route add default via 169.254.0.1 dev chain onlink
  bridge bridge 4
  bridge bridge2 5
}

down() {
  for name in "${names[@]}" "${more_names[@]}" "${routers[@]}"; do
    if [[ -e /run/netns/$prefix-$name ]]; then ip netns delete "$prefix-$name"; fi
  done
}

case ${1:-} in
  watched) watched ;;
  replug) plug router2 6 2 ;; # For watched.sh, which has deleted its link.
  up) up ;;
  switch) switch ;;
  real)
    up
    real
    ;;
  down) down ;;
  *)
    echo "usage: $0 watched|up|real|switch|down [PREFIX]" >&2
    exit 2
    ;;
esac
