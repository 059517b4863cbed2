# Where a round trip through the relays goes

**The question, which only separate machines can answer.** On 32 loaded machines a bare echo takes 2 to 3 ms, and a step of the floor 16.
How does that divide among the links, the ticks and the nodes, and is another shape or schedule than the two-hop grid quicker?
On one machine a link takes microseconds and a packet costs next to nothing, so neither shows.
