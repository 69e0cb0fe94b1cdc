# Recovery under load
