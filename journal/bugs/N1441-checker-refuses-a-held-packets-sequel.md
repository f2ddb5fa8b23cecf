# N1441: the lab's checker calls a held packet's sequel `told_twice`

Status: open

Class: WRONG

**Found by.** A developer (a model), with `bench cluster --rate 16800 --chains 27 --servers 4 --repeats 0.01` on starved cores. Five of six runs had 2 to 58. A reviewer (a model) agreed to the class.

**Cause.** Inferred from one case. A link holds a packet past its limit, which is a `drop`, and its late arrival is shown as a sequel, often with `modify` first. `seat_second_halves` allows a sequel only to a modification or a reroute.

**Fix.** None yet. A hold that ended should have a second half.

**Test.** None yet.

**Review.** A model that wrote none of it [found](../test-reviews.md) that a hold alone does not explain a `modify` sequel. So the class is WRONG until this is traced.
