# The upgrade from 0.3.0 forgot all but eight deploys

Found by a model tester.

## How it showed

A branch from before a fix was deployed without a flag, if eight deploys of other code had followed the fix on 0.3.0.

## Cause

The conversion recalled eight deploys, whatever they had changed.

## Fix

It recalls every deploy in effect whose JAR is retained. Each history still keeps its last 64 fingerprints.

## Cost

The conversion analyzes each of those JARs once, and the application's rollouts wait for it.

## Test

The scenario `upgrade-after-many-deploys.txt`.
