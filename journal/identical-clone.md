# An identical clone can act as the owner

**Found by** a review of the documented limits. Not fixed, because no fix is possible.

A block-level clone with the same IP and MAC addresses, from images that are newer than the recorded disk marks, can expire backups while the
original is down. Every input of its processes equals that of the original after a power failure at the time of the image: the disks, the
addresses, the credentials and the repository. So any rule that refuses the clone also refuses the original after a power failure, and would stop
backups until an operator adopts the repository.

[The agents' catalog marks](rollback-without-manager.md) do not help: the clone's are old but valid, like those of an agent that was down.
More frequent disk marks would only shorten the time in which a usable image can be taken.

Once the original runs again, its manager notices the clone's backup and stops both (`CloneIT`). An operator gives a clone read-only credentials.

No test can expect the refusal: `CloneIT.copyAtTheSameAddressIsRefusedButARestartIsNot` requires that the same inputs are accepted.
