"""A seeded audit of what `gust` says about shows: fetches, lists, status, files and rewinds."""
