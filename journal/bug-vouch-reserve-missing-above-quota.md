# A relay above its quota has no reserve for vouches

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** after `limits.disk_mb` was lowered below the usage, or another file took the free space, `gust key vouch` exited 1 and a fetch of the revoked show exited 3.
- **Cause:** the reserve is a part of the quota, and such a store has none left.
- **Open:** no fix was tried. The failure is reported and the segments stay, so the vouch can be repeated once there is space. A budget of their own would let
  statements exceed the hard quota, and let a stolen key use up the margin of the file system that revocations need.
- **Test:** `known_issue_store_above_its_quota_has_no_reserve_for_statements`.
