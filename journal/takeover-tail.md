# The long tail of a takeover

## Problem

On 400 one-core machines, half of the nodes had prepared their partitions after 27 s and 90% after 46 s, but the takeover took 157 s. The last node was three times slower than
the others, and needed 149 s for 450,000 records. An earlier run took 264 s, and steps waited up to 18.7 s.
