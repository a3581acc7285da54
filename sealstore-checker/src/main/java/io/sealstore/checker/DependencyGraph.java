package io.sealstore.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** A directed graph in primitive arrays, with a search for a cycle in linear time. */
final class DependencyGraph {
  /** Why the source of an edge precedes its target in every valid serial order. */
  enum Dependency {
    WRITE_WRITE,
    WRITE_READ,
    READ_WRITE,
    REAL_TIME,
    SESSION
  }

  record Edge(int source, int target, Dependency dependency) {}

  private enum Visit {
    ON_PATH,
    FINISHED
  }

  private static final int NONE = -1;

  /** The edges of a vertex form a linked list through {@link #nextEdges}. */
  private final int[] firstEdges;

  private int[] nextEdges = new int[16];
  private int[] targets = new int[16];
  private Dependency[] dependencies = new Dependency[16];
  private int edgeCount;

  DependencyGraph(int vertexCount) {
    firstEdges = new int[vertexCount];
    Arrays.fill(firstEdges, NONE);
  }

  void addEdge(int source, int target, Dependency dependency) {
    if (edgeCount == targets.length) {
      nextEdges = Arrays.copyOf(nextEdges, 2 * edgeCount);
      targets = Arrays.copyOf(targets, 2 * edgeCount);
      dependencies = Arrays.copyOf(dependencies, 2 * edgeCount);
    }
    nextEdges[edgeCount] = firstEdges[source];
    targets[edgeCount] = target;
    dependencies[edgeCount] = dependency;
    firstEdges[source] = edgeCount++;
  }

  /** Returns the edges of a cycle that is the shortest through one of its vertices, or none. */
  List<Edge> findCycle() {
    int vertex = findCycleVertex();
    return vertex == NONE ? List.of() : findShortestCycle(vertex);
  }

  /** Searches depth first with an explicit stack, because a path can have millions of vertices. */
  private int findCycleVertex() {
    var visits = new Visit[firstEdges.length];
    int[] pendingEdges = firstEdges.clone();
    int[] path = new int[firstEdges.length];
    for (int root = 0; root < firstEdges.length; root++) {
      int depth = visits[root] == null ? 0 : NONE;
      path[0] = root;
      while (depth != NONE) {
        int vertex = path[depth];
        int edge = pendingEdges[vertex];
        visits[vertex] = edge == NONE ? Visit.FINISHED : Visit.ON_PATH;
        if (edge == NONE) {
          depth--;
          continue;
        }
        pendingEdges[vertex] = nextEdges[edge];
        if (visits[targets[edge]] == Visit.ON_PATH) {
          return targets[edge];
        } else if (visits[targets[edge]] == null) {
          path[++depth] = targets[edge];
        }
      }
    }
    return NONE;
  }

  private List<Edge> findShortestCycle(int start) {
    var incomingEdges = new Edge[firstEdges.length];
    Queue<Integer> queue = new ArrayDeque<>(List.of(start));
    while (incomingEdges[start] == null) {
      int vertex = queue.remove();
      for (int edge = firstEdges[vertex]; edge != NONE; edge = nextEdges[edge]) {
        if (incomingEdges[targets[edge]] == null) {
          incomingEdges[targets[edge]] = new Edge(vertex, targets[edge], dependencies[edge]);
          queue.add(targets[edge]);
        }
      }
    }
    List<Edge> cycle = new ArrayList<>(List.of(incomingEdges[start]));
    while (cycle.getLast().source() != start) {
      cycle.add(incomingEdges[cycle.getLast().source()]);
    }
    return cycle.reversed();
  }
}
