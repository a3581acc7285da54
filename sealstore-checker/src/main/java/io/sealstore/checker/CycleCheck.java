package io.sealstore.checker;

import io.sealstore.checker.DependencyGraph.Dependency;
import io.sealstore.checker.DependencyGraph.Edge;
import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks for a cycle of dependencies. It derives them from the contents of lists and from the
 * clients' clock alone, so wrong positions or versions cannot hide an anomaly.
 *
 * <p>Real-time order has a quadratic number of pairs. A chain with one more vertex per completion
 * represents it with a linear number of edges.
 */
final class CycleCheck {
  private final HistoryIndex history;
  private final Violations violations;
  private final List<Operation> vertices;
  private final Map<Integer, Integer> verticesById = new HashMap<>();
  private final DependencyGraph graph;

  CycleCheck(HistoryIndex history, Violations violations) {
    this.history = history;
    this.violations = violations;
    this.vertices =
        history.operations.stream()
            .filter(operation -> operation.status().isSuccess() || isObserved(history, operation))
            .toList();
    vertices.forEach(operation -> verticesById.put(operation.id(), verticesById.size()));
    this.graph = new DependencyGraph(vertices.size() + history.successes.size());
  }

  void checkCycles() {
    addRealTimeEdges();
    Map<Integer, Operation> lastCommitsByClient = new HashMap<>();
    for (Operation operation : vertices) {
      addDataEdges(operation);
      Operation lastCommit = lastCommitsByClient.get(operation.client());
      if (lastCommit != null && operation.type() == OperationType.STALE_READ) {
        addEdge(lastCommit.id(), operation.id(), Dependency.SESSION);
      }
      if (operation.status() == Status.COMMITTED) {
        lastCommitsByClient.put(operation.client(), operation);
      }
    }
    List<Edge> cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      violations.addViolation(Anomaly.DEPENDENCY_CYCLE, formatCycle(cycle));
    }
  }

  private static boolean isObserved(HistoryIndex history, Operation operation) {
    for (int key : operation.appendedKeys()) {
      if (Search.findIndex(history.getLongestList(key), operation.id()) >= 0) {
        return true;
      }
    }
    return false;
  }

  private void addRealTimeEdges() {
    int firstChainVertex = vertices.size();
    for (int index = 0; index < history.successes.size(); index++) {
      int vertex = verticesById.getOrDefault(history.successes.get(index).id(), -1);
      graph.addEdge(vertex, firstChainVertex + index, Dependency.REAL_TIME);
      if (index > 0) {
        graph.addEdge(firstChainVertex + index - 1, firstChainVertex + index, Dependency.REAL_TIME);
      }
    }
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      int predecessorCount = history.countPredecessors(vertices.get(vertex));
      if (predecessorCount > 0 && vertices.get(vertex).type() != OperationType.STALE_READ) {
        graph.addEdge(firstChainVertex + predecessorCount - 1, vertex, Dependency.REAL_TIME);
      }
    }
  }

  private void addDataEdges(Operation operation) {
    for (int key : operation.appendedKeys()) {
      int[] order = history.getLongestList(key);
      int index = Search.findIndex(order, operation.id());
      if (index > 0) {
        addEdge(order[index - 1], operation.id(), Dependency.WRITE_WRITE);
      }
    }
    for (ListRead read : operation.reads()) {
      int[] order = history.getLongestList(read.key());
      int size = read.elements().length;
      if (size > 0) {
        addEdge(read.elements()[size - 1], operation.id(), Dependency.WRITE_READ);
      }
      if (size < order.length && order[size] != operation.id()) {
        addEdge(operation.id(), order[size], Dependency.READ_WRITE);
      }
    }
  }

  /** An element of no operation has no vertex. The other checks report it. */
  private void addEdge(int sourceId, int targetId, Dependency dependency) {
    Integer source = verticesById.get(sourceId);
    Integer target = verticesById.get(targetId);
    if (source != null && target != null) {
      graph.addEdge(source, target, dependency);
    }
  }

  private String formatCycle(List<Edge> cycle) {
    var text = new StringBuilder();
    for (Edge edge : cycle) {
      if (edge.source() < vertices.size()) {
        text.append(vertices.get(edge.source())).append(" -" + edge.dependency() + "-> ");
      }
    }
    return text.append("the first").toString();
  }
}
