# Signposts

## Machines

**The question, which only separate machines can answer.** Scouts send more messages, which cost nothing in the tunnel. On 64 machines, do the ten busiest instruments and the share gain by them, or lose?
