# Crowds that are foreseen

**The question, which only separate machines can answer.** The wind tunnel has no processors or relays, and has misled us before. With the rules below, do 64 machines carry their share
and the ten busiest instruments within their limits? If so, do 200 carry all of `harlow.toml`?
