# What a restart costs on one core

## Problem

On [400 one-core machines](time-budget.md), a zone was ready 84 s after its restart. In the realistic schedule, [steps took 17.5 s](slow-machines.md#what-stands-in-the-way) when restarted nodes took their partitions back.
