# A table of bindings

## Problem

A generation named a current release and suppliers, and the planner derived both from history and fingerprints. Its eight classes had about 2,200 lines. Ten known issues lost a fix or ran withdrawn code, and each patch of one reopened another, because the inputs do not say whether a ramp's handler should get a hotfix, or whether a JAR omits a converter on purpose.

## Options

| Option | Result |
|---|---|
| More conditions | Rejected. The fixes of `rollback --to` alternated between two opposite bugs |
| Rebind only what has another fingerprint | Rejected. A fingerprint that misses a class discards a fix |
| Mark faulty fingerprints, and never run them again | Rejected. A refactoring escapes the mark, and some records have no other reader |
| A table that flags and schemas decide, with fingerprints that only refuse | Chosen |

## Details that counterexamples replaced

| First design | Counterexample | Now |
|---|---|---|
| After a rollback, the entries of a version that the target lacks stay | The rollback of a faulty payment handler left it paying that version's streams, which 0.3.0 did not | They take the target's handler if the schemas fit. `--keep` leaves them |
| Every key has a range of logic versions | A projection would load each record's logic version, and mix two projectors in one row | Only handlers do. A ramp's change of a converter or projector is a pending entry, so their hotfix needs no flag |
| A lock is a boolean | A second hotfix on the same branch met the first one's lock | It is the lowest JAR version that it applies to |
| Each entry stores its previous release | One level is too few when a JAR is bound twice under one shadow, and 0.3.0's generations have none | A reversal restores from the parent generation's table |
| Stale code is recognized from a list of fingerprints in order of deploy | A forced revert on a ramp reordered the list for all versions. A JAR with the hotfix's handler, but without the ramp's change, counted as later | A graph of which code replaced which. Known code must descend from the bound code |
| Every replacement shows descent | After `--bind` and its rollback, the replaced change was lost without a flag | A replacement across a lock or from a higher version shows none |
| A handler is checked only for the requests that it reads | A ramp with a new request schema ended without the hotfix | Locks and descent cover the whole handler |
| A hotfix skips a ramp with the same fingerprint | The ramp had it from a takeover, whose reversal removed it | Under a shadow it asks |
| A projector's history and lock belong to its projection version | Raising or lowering the version escaped both | They span the versions |
| A rollback keeps an entry whose earlier release is retired | The handler that it was meant to withdraw kept running | It is refused until `--bind` decides |
| A rollback restores a suspended entry | It broke the converter chain of the version that it left running | The runnable entry stays |
| A withdrawn entry is replaced without a check | `rollback --to --keep` withdrew a converter with its fix, and a stale branch brought the defect back. The model's first generation always had the converter | It has a history and a stale check, unless the JAR has the code that the rollback left active. `WithdrawnConverterModelTest` enumerates it |
| An omitted list upcaster is refused | | Not needed: a bound upcaster can deliver a batch |

A projector is bound for each event schema. One record can therefore have several projectors, and a hotfix reaches the old events of a ramp's records. The alternative, one projector for each record, cannot be written as a table.

A kept effect result used to run again when its handler's fingerprint changed, so a refactoring could repeat a payment. Only `retry-task --discard-result` does that now.

## Evidence

`BindingModelTest` runs the real planner, with code as sets of fixes. It covers deploys, ramps, outdated JARs, takeovers, reversals, patches, retirement, parking and `rollback --to`, for handlers, converters and projectors, each also with fingerprints that depend on the logic version, and with a schema change. It follows both flags of every refusal. It found the rows on the list of fingerprints and on descent. The others came from reading the design, from runs with processes, and from the transfer simulator.

Three commands give about 60,000 accepted transitions in ten configurations. Random walks of eight commands check every successor at each step, and found most of the counterexamples.

With 1,040 logic versions and 50 handlers, the table has 2,180 bytes. On a loaded machine, planning took 1.2 to 1.7 s for a deploy and 0.4 to 0.6 s for a rollback. With one sorted map of all cells it took 2.1 to 3.2 s and 1.0 to 1.3 s.

The model assumes that new code includes the fixes of all versions up to its own, except hotfixes. Without that assumption no planner can be exact, as the next section shows.

## A stale branch that was never deployed

Its handler has a new fingerprint, so the history of whole fingerprints cannot place it.

| Option | Result |
|---|---|
| A commit ID or a parent release in the JAR | Rejected. The cluster has no repository to order commits, and a build that asks the cluster for its parent names the fix although it lacks it |
| Require a flag for every change of a handler | Rejected. Ordinary deploys would always pass it |
| Look for the fix's instructions in the new method | Rejected. A refactoring of the fixed method looks like its loss |
| A history of each method and resource | Chosen. A branch that has not touched the fixed method has exactly its replaced code |

The first history hashed each declared method, and left out what the compiler numbers or generates. It [missed seven kinds of fixes](bugs/stale-branch-drops-fix-outside-methods.md).

| Option for code that only one side has | Result |
|---|---|
| Absence is a value like any other | Rejected by reasoning. Inlining an extracted method, or removing an added class or constant, would count as a revert |
| Absence counts if the deploy changed nothing else | Rejected by reasoning. A later removal of the whole class would still count |
| Hash the code that a call runs, and never compare what one side lacks | Chosen. Code that takes effect without a changed caller is an override, an initializer or a setting, and each of those has a value while it is undeclared |

That rule [missed a fix whose member had another name](bugs/stale-branch-drops-fix-of-unmatched-member.md) in the bound code.

| Option for a member that the bound code lacks | Result |
|---|---|
| Refuse it whenever a deploy has replaced its code | Rejected by reasoning. A toggle that returned `false`, then `true`, and was deleted could not be used again |
| The same, if the bound code also has a member that the JAR lacks | Chosen. A renaming or a move always leaves one |
| Count a member's removal as its replacement | Rejected by reasoning. It would cover a fix that renames what it corrects, but refuse the removal of an added field or record component, which restores a constructor's name. A narrower form [failed too](#deleted-methods) |
| One member for an initializer's statements that assign no field | Rejected by reasoning. Removing an added map with the block that fills it would count as a revert |
| A statement belongs to the field that is its receiver | Chosen, and [extended](#initializers): a loop or a call such as `addFee(1)` has none |

The SDK's interfaces first counted as a class's declaration, which refused a projection that went from JDBC to keyed rows and back.
The first rule refused only a method that the bound one had replaced, and recorded neither reverts nor hotfixes. It [lost three kinds of fixes](bugs/stale-method-after-rollback-or-hotfix.md). Now a known method must have succeeded the bound one, and not the reverse. Only a replacement that passed this check or had a flag can make a known method a successor: a withdrawn entry or a ramp's pending projector would record a revert that nobody chose. The recall of earlier releases' deploys does record reverts, except with a lower logic version, whose JAR merely lacks a ramp's changes.
Recording a change that comes with a new projection version refused the ordinary repair of that version in `BlockedRebuildTest`, and not recording it lost such a fix. An exemption for a JAR that only restores what a new version replaced admitted the same JAR from a stale branch. That repair is now a revert like any other, and needs `--bind`.
The history costs up to 256 more successions, about 5 kB, for each handler, converter and projector.

The rest has no fix. Let a fix replace method `m0` by `m1`, and let the next JAR have `m2`. One author wrote `m2` from `m0`, and lacks the fix. Another wrote the same `m2` from `m1`, because the fix is no longer needed or is made elsewhere. The cluster gets the same JARs and commands in both cases, so it either admits the first or refuses the second. The second is every ordinary change of a method that has changed before.

### Initializers

Each extension of the check had refused an ordinary deploy, so `StaleEditModelTest` came first. Its linear histories never return to a body, and must need no flag. Beside them, a branch without a fix must be refused. A refusal needs a member whose fingerprint returns to an earlier value, so the invariant is: **a member's text returns only if its own source does.**

| Owner of a statement that assigns no field | Result |
|---|---|
| The next assignment | The first rule. It [refused the removal of a field with its loop](bugs/removed-initializer-loop-refused.md) |
| Nobody | Rejected by reasoning. It misses a fix in a local map that is then copied into the field, if the fix adds a field |
| One member for each statement | Rejected by reasoning. `index = 0` recurs in unrelated loops |
| Its block, which belongs to the fields that it or its callees may write | Chosen. The other fields and the callees are in the member's name, so that a block which moves between members is no change. Blocks that write no field are grouped by their calls, and their count is in the name |

That still [refused three ordinary edits](bugs/linear-history-refused-as-stale.md). A member's name now also has the parameter slots that it reads, and the number of calls that may only read its field. Omitting the slots from the text, or those calls from the member, was rejected by reasoning: texts that differed would become equal, and be new refusals. A block that writes no field is no member if it reads a parameter or calls `this` or `super`.

Two pairs of histories have the same JARs, so one of each is judged wrongly:

- A deploy adds `YEN` and `RATES.put("yen", YEN)`, and the next JAR has neither. That is a branch without the rate, or its deliberate removal. It restores the content of `RATES`, so it counts as a revert, like the removal of a line that was added to a method.
- A deploy adds a field and a block that writes no other field, and the next JAR has neither. That is the ordinary removal of a field, and needs no flag, although the block could have been a fix.

### Deleted methods

A fix that renames its method, or changes its signature, [changed no common member](bugs/stale-branch-drops-fix-without-common-member.md).

| A JAR has a method that the bound code lacks | Result |
|---|---|
| Refuse it if it was a member before | Rejected by reasoning. Members are the reachable methods, so a handler could not call a utility again |
| Refuse it if a deploy has deleted it from the JAR | Rejected by reasoning. A helper could not be restored for new code |
| The same, if the JAR also lacks a successor of a method that this deploy added, and no such method has the same code | Built, and removed. It [refused](bugs/linear-history-refused-as-stale.md) a getter that was written again, a class that was renamed back, and a parameter that was added and removed |
| The same, except for accessors and moved code | Rejected by reasoning. The removal of an added parameter is the same JAR as a branch without a fix that added it |
| Accept it, unless a deploy has replaced its code under that name | Chosen. A fix that renames its method is a known issue |

The history of deleted methods remains, and only tells a restored class from a new one with its name.
A fix that leaves the faulty method in the JAR, and calls another, is also unprotected against a branch that has edited the callers: that branch is the same JAR as a next change that calls the first method again.
