# The order of eviction

Readers evict the least recently used partitions first.
