# A copy of a node put its old witnesses back into the record

**How it showed.** Seed 179851596000001711 broke S4. A snapshot was taken while a node changed its witnesses, with a visit to the record under way. The original finished the change. The copy then made that visit again.
It was for the same beat, so it was not outrun, and it wrote the old witnesses. A proof of the node's end, or a fence, then went by a quorum that need not meet the original's.

**Fix.** Within one beat, only the visit that ends a change names other witnesses (L5). Every copy that has that beat ends the change in the same way.

**Cost.** None.

**Test.** `Lease.L5_CopyFromTheMidst*`.
