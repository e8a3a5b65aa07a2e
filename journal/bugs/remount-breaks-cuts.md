# A remount of the location broke every later cut

Found by a model tester of assumptions about file systems.

**Symptom.** The location was an empty mount point for 6 s. Every later cut named missing files, and the shipper went on to delete the valid cuts.

**Cause.** The nodes missed the command's probe, and so relayed their pieces. The command wrote those into the mount point.

**Fix.** The command checks its own probe before and after each operation on a directory. A node can still write between its check and the unmount, so the shipper also confirms a cut's files before it publishes the cut. A partition whose chain lacks a file is copied again, from a marker that continues the old one. Returning to the published chain instead fails once two later markers have removed its marker.

**Cost and limits.** Two `stat` calls for each operation on a directory, and listings for at most 2% of the shipper's time. The shipper finds silent corruption by reading one file per cut, at up to 256 KiB/s, so a pass over 1 TB takes 44 days. An ordinary increment still reads no earlier file.

**Test.** `ShipperTest.writesNothingIntoAnEmptyMountPoint` and `copiesAPartitionAgainIfItsFilesAreMissing`, and `MissingFileFinderTest`.
