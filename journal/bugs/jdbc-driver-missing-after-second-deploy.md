# `DriverManager` found no driver after the second deploy

Found by a model tester.

## How it showed

An unchanged handler failed with "No suitable driver". A driver that the second release added was never found.

## Cause

`DriverManager` runs its `ServiceLoader` once in a process, and the releases of an application share one.

## Fix

A release registers its drivers before a handler opens, and deregisters them at its close, or they would keep its classes loaded. `DriverManager` shows a driver only to a caller that can see its class, so that code runs in a child of the release's class loader.

## Test

`JdbcDriverTest`
