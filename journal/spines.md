# Spines and ribs

## The question for separate machines

The wind tunnel has no processors, relays or stolen time. Do the ten busiest instruments hold at their true heat on 64 machines, where the prototypes failed?
If they do: does all of `harlow.toml` hold on 200?
