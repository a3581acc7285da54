package io.sealstore.transaction.store;

import java.util.ArrayList;
import java.util.List;

/**
 * Loads what the insertions of several keys into their {@link OrderedIndex} trees will read into
 * the CPU cache. Each comparison reads a record and depends on the previous one, so the searches
 * run in lockstep, and their cache misses overlap. It changes nothing.
 */
final class TreePrefetcher {
  /** With fewer, repeating the searches costs more than the overlap saves. */
  private static final int MIN_SEARCH_COUNT = 3;

  /** The state of {@link TreeNodes#findFloor} in {@code node}. */
  private static final class Search {
    final KeySlice key;
    long node;
    int low;
    int high;
    int probe;

    Search(long root, KeySlice key) {
      this.node = root;
      this.key = key;
    }
  }

  private final List<Search> searches = new ArrayList<>();
  private final LongList addresses = new LongList();

  /** {@code key} must not change before {@link #prefetchPaths}. */
  void addSearch(long root, KeySlice key) {
    if (root != NativeMemory.NULL) {
      searches.add(new Search(root, key));
    }
  }

  /** Runs and removes the searches. No tree may have changed since they were added. */
  void prefetchPaths() {
    while (searches.size() >= MIN_SEARCH_COUNT) {
      prefetchNodes();
      searchNodes();
      searches.removeIf(search -> TreeNodes.getHeight(search.node) == 0);
      for (Search search : searches) {
        search.node = TreeNodes.getChild(search.node, Math.max(search.low, 0));
      }
    }
    searches.clear();
  }

  private void prefetchNodes() {
    addresses.size = 0;
    for (Search search : searches) {
      addresses.add(search.node);
    }
    addresses.prefetchSlots();
    addresses.size = 0;
    for (Search search : searches) {
      long end = TreeNodes.getEntry(search.node, TreeNodes.getCount(search.node));
      for (long address = search.node; address < end; address += SlabAllocator.READABLE_BYTES) {
        addresses.add(address);
      }
    }
    addresses.prefetchBlocks();
  }

  private void searchNodes() {
    addresses.size = 0;
    for (Search search : searches) {
      search.low = -1;
      search.high = TreeNodes.getCount(search.node);
      search.probe = search.high - 1;
      addresses.add(TreeNodes.getRecord(search.node, search.probe));
    }
    while (addresses.size > 0) {
      addresses.prefetchSlots();
      addresses.size = 0;
      for (Search search : searches) {
        if (search.high - search.low > 1 && advanceSearch(search)) {
          addresses.add(TreeNodes.getRecord(search.node, search.probe));
        }
      }
    }
  }

  /** Returns whether the search needs another probe. */
  private static boolean advanceSearch(Search search) {
    if (search.key.compareSortKey(TreeNodes.getRecord(search.node, search.probe)) >= 0) {
      search.low = search.probe;
    } else {
      search.high = search.probe;
    }
    search.probe = (search.low + search.high) >> 1;
    return search.high - search.low > 1;
  }
}
