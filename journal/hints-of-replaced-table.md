# `--replace` with a node down stopped the delivery of its hints

## Symptom

An independent tester replaced a table while a node was down. The node then got 1,588 of 2,000 hinted rows of another table.

## Cause

A defect of Cassandra 6.0-alpha2 that any `DROP TABLE` triggers. `HintMessage.Serializer` discards a hint after an
`UnknownTableException`, but `PartitionUpdate` wraps that in a `CoordinatorBehindException`. The receiver answers with a
failure, and the sender repeats that page of hints forever.

## Fix

The plugin wraps the serializer of `HINT_REQ`, and returns the message that Cassandra itself uses for a dropped table.
Closing the plugin restores the original. The sender retries every 10 s, so hints arrive even if the plugin is loaded late.

Deleting the node's hints, or only naming a repair in `status`, was rejected: the other tables' writes would not arrive.

## Cost

Two copies of each received hint in memory, and a dependency on the private field `Verb.serializer`.

## Test

`ReplicaStateAfterRestoreIT.hintsOfAReplacedTableDoNotBlockThoseOfOtherTables`.
