# WHIP dropped a `bundle-only` track, and refused valid offers

- **Found by** a model tester. Firefox without H.264 got status 201, and published audio alone without a message. Offers of High 10, 4:4:4,
  level 6 or two bandwidth lines were refused with a false cause.
- **Cause:** port 0 in an offer counted as a disabled section. str0m's list of profiles, and its parser, limited what Gust accepts.
- **Fix:** each section that would send must be accepted in the answer. Unused lines are removed, and an unknown profile is replaced for str0m and
  restored in the answer. MPEG-TS also refuses more stream types that it used to skip, such as VC-1, AVS and AC-4.
- **Tests:** `a_bundle_only_section_is_carried_or_refused` and `every_profile_and_level_is_accepted_and_repeated`.
