package io.sealstore.checker.history;

import java.util.List;
import java.util.Map;

/**
 * The workload's table in a cluster that was restored from a backup.
 *
 * @param lists the elements of each list that exists, by key
 */
public record RestoredState(Map<Integer, List<Integer>> lists, long counterValue) {}
