# Reinstalling the first replica founded a rival

## How it showed

The operator's folder still has `founding.permit`, so the guide's steps ran `registry found` again. The new founding then
told the operator to wipe the two replicas that held the registry.

## Cause

`found` asks nobody, and a replica that met another founding blamed the other.

## Fix

A founding of several replicas logs nothing until all have answered. So a replica whose founding has logged nothing, and that
meets another, sets its own aside and copies the others. Where both have entries, the message says how to compare them and
blames neither.

## Test

`a_replica_that_is_founded_again_gives_way_to_the_registry`, in `tests/registry/old_voters.rs`.

## What failed, and what is left

Having `found` ask the others would not do: at a first start they need not be up, so silence proves nothing.

Found by: the audit of 0.3.0.
