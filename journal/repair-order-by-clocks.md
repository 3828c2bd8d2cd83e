# An older repair could close a gap under clock skew

Found by a review of the code; an independent tester of topology changes saw one node close its gap that way.

A repair from a node whose clock was 10 minutes ahead closed the gap of a later `removenode` on another node. No wrong restore was shown.

## Cause

The repair's start came from its coordinator's clock, and the event's time from a CMS member's. Participants were only counted.

## Fix

Both times now come from the node itself: when it was asked to prepare the repair, and when it wrote the entry to its own log.
The participants must be today's replicas. Repairs of earlier processes have no local time, so the scan of the history is deleted:
either the plugin saw them, or that process left a gap anyway. A history row that a lagging replica lacks is read again for a minute.

## Cost

At the installation, a repair counts for 3 days instead of 30. One that ends in the last second before a stop must be repeated.

## Tests

`InheritedGapIT`, which gives a repair the start time that a skewed coordinator would write.
