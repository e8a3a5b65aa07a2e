# Logic that depends on the JVM, and restores that collide

## Problem

Five ways for a release that passed the scan to give a wrong result, each seen on real processes: a `TreeSet` in the state was re-sorted
(100, 20, 9 instead of 9, 20, 100); `@JsonIgnore` was ignored; C2 dropped an exception's message; a JDK update changed a zone's rules.
Engine version 1 cannot change, so each fix is either a refusal of new releases or a second engine version.

## Options

| Option | Verdict |
|---|---|
| Engine version 2 that keeps a collection's order | A comparator is code, and a snapshot cannot hold it. Only insertion order could be kept. Not built. |
| Fail the step when the state has a custom order | Exact, but it would break deployed releases, and it fails in production instead of at the deploy. |
| Refuse at the deploy, with the scan's points-to analysis | Chosen. A sorted collection that never reaches a state or event is still accepted. |
| A dynamic `ZoneRulesProvider` that records the rules in each step | `ZoneRules` is final, so the whole zone would be stored in every step that used it, and static constants would escape. Not built. |
| Freeze one time-zone database in Pinlog | It would be wrong for future dates within a year. |
| The release nests its rules, read by `TimeZones` | Chosen. They are part of the fingerprint, equal libraries share memory, and `release patch` updates them with a verified takeover. |

`-XX:-OmitStackTraceInFastThrow` fixes the reported message, but not the kind: a `ClassCastException` names the class loader's identity hash,
and other texts changed between JDK versions. The scan therefore refuses to continue with a JDK exception's message, except
`ArithmeticException`'s. A path that only throws is accepted, because a failed step stores nothing. The same review added `Math` intrinsics,
locale data and recovery from `StackOverflowError`. Releases deployed earlier rely on the new worker's sampled replay and on the digests.

That is not enough for a time that only the state holds. With a release deployed under 0.1.0 and the rules 2025a, a query gave 01:30 UTC for a
pickup in Chisinau; after a restart with 2026a it gave 00:30, without an error. The history does not say which rules each step used, so no later
build can recompute it. Freezing the rules at the upgrade would make such a release wrong about later changes of a zone. Parking its streams under
other rules would stop it at every JDK update, although most change none of its zones. Neither was built; the remedy is a takeover on the old JDK.

## Two restores of one backup

Both started at the backup's index plus 2^40, so the first's checkpoints and epochs were valid in the second. Nothing connects the two
clusters. A random offset below 2^53 overlaps with a probability of about 10^-4 for a long-lived cluster; an offset of 512 per millisecond of
wall time never does unless a clock is wrong, and then only if it lands in the used range. A clock behind the backup falls back to random.
