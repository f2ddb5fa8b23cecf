# A cheaper lab

A typical server's taps get their packets one at a time. Such a packet cost the lab 75 to 95 us, twice what it cost ChainWitness, so 20 servers took 7.5 cores. An 8-core machine could not play 25.

All figures here are from three cores of a shared AMD EPYC VM whose other 29 were busy. They are CPU time, from `bench cluster --untapped`.

## Where it went

A packet is sent and received eight times, at 11 us each. Of that, `sendmmsg` took 68% and `recvmmsg` 12%. What the taps need, a frame that crosses a veth with its hooks, was 16%.
So the floor is about 15 us a packet, and the rest was UDP, IP, routing, sockets and a system call for every one or two packets.

## Options

| Option | Estimate from that profile | |
|---|---|---|
| One socket for each thread and stage, and `sendmmsg` | 65 us | Every packet still takes the whole stack. Not built. |
| `AF_PACKET`, with rings | 42 us | A ring sends on one device for each call. Not built. |
| A kernel program that sends a batch, and one that receives | 29 us | **Built** |
| The same, but take each frame off just after the tap's hook | 23 us | Frames would cross no device, so the taps' audit of link counters would not be tested. |
| A longer `--tick` | measured after the change: 19.6 us at 1 ms, against 20.3 | Not worth larger batches |

`Belt` sends one UDP datagram to a device of its own. Its program there overwrites that with each frame of the batch, and sends a clone to the frame's wire. So each frame has a socket's unfinished checksum, as before.
The last filter at the wire's other end copies it to its thread's ring, with the time. The checker sees the same bytes after the same hooks, and a full ring is counted for each stage, as a full socket is.

## Gain

| Load | Before, us a packet | After |
|---|---|---|
| 25,200 packets/s on 6 servers, three alternating runs | 92, 73, 72 | 45, 40, 38 |
| 63,000 on 15, under `perf` | more than three cores | 34 |
| 84,000 on 20 | more than three cores | 20 |

Three threads wake every 100 to 400 us whatever the load, which is why a small one gains less. At 25,200 the path's jitter fell from 2.4 to 6.5 ms to 0.4 to 0.5.

**It flatters the product a little.** A batch's frames pass the taps' programs back to back, so those run with warmer caches. In one pair of runs at 12,600 packets/s, the witnesses' programs took 0.079 cores against 0.088, and the exits' 0.015 in both.
Less jitter also meant fewer holds: 23% of packets against 43%. A comparison with an older commit should allow for that.

## Not gained

Trains still go by socket, at 12 to 13 us a packet, so 2 million packets/s still take the lab 24 cores. Two thirds of that is again the stack, with ten packets in a message. A program cannot make a merged frame from a clone of any size, and longer trains would make the product's work easier.
Packets for another machine, and all of an inline cluster's, go by socket too.
