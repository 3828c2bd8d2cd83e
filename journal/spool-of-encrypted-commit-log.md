# The spool held an encrypted commit log as plaintext

Found by an independent tester of the interfaces. If Cassandra encrypted its commit log and the repository had no key
file, a store outage put plaintext rows in the agent's spool.

Cause: the plugin decrypts the records, and the spool has only the repository's encryption.

Fix: the plugin says whether the commit log is encrypted, and an agent without a key then spools nothing. The cost is a
gap once the retained segments reach their limit. Both plugin and agent must be upgraded. The plugin's temporary
memtable images are plaintext, like Cassandra's SSTables.

Test: `SpoolEncryptionTest`.
